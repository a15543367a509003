#include <cstdlib>

#include "control/revocations.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  const auto ids = parse_ticket_ids({reinterpret_cast<const char*>(data), size});
  if (ids && *parse_ticket_ids(format_ticket_ids(*ids)) != *ids) std::abort();
  return 0;
}
