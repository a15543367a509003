#include "node/log_file.h"

#include <cstdlib>

// A record outlasts any bytes after it.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  const std::string bytes(as_string_view({data, size}));
  if (parse_log_file(bytes).size > size) std::abort();
  const CommandBatch batch{{1, 1}, {{.payload = bytes}}, "signature"};
  if (parse_log_file(format_log_record(batch) + bytes).batches.at(0) != batch) std::abort();
  return 0;
}
