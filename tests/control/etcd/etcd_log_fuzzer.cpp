#include <sstream>

#include "control/etcd/etcd_log.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::istringstream file(std::string(data, data + size));
  voxcast::read_log_file(file, {});
  std::istringstream copy(file.str());
  voxcast::has_valid_checksums(copy);
  return 0;
}
