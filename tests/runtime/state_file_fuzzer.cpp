#include <cstdint>
#include <cstdlib>

#include "runtime/state_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  const auto contents = voxcast::parse_state_file(text);
  if (contents && voxcast::format_state_file(*contents) != text) std::abort();
  return 0;
}
