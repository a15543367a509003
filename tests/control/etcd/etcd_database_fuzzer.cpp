#include <tuple>

#include "control/etcd/etcd_database.h"
#include "runtime/file.h"

// Random bytes never have a valid meta page, so the input also replaces the pages of a real file.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::ignore = voxcast::verify_database({data, size});
  static const voxcast::Bytes fixture =
      *voxcast::read_file("tests/control/etcd/fixtures/checksummed.db");
  voxcast::Bytes contents = fixture;
  for (std::size_t index = 0; index + 3 <= size; index += 3)
    contents[(data[index] * 256U + data[index + 1]) % contents.size()] = data[index + 2];
  std::ignore = voxcast::verify_database(contents);
  return 0;
}
