#include "harness/scenario/record/run_record.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto record = voxcast::parse_run_record({data, size});
  if (record && !voxcast::parse_run_record(voxcast::serialize_run_record(*record))) std::abort();
  return 0;
}
