#pragma once

#include <filesystem>
#include <map>

#include "core/bytes.h"
#include "core/result.h"
#include "runtime/file_descriptor.h"

namespace voxcast {

// Makes inputs readable any number of times. It copies pipes to an unnamed temporary file.
class InputSpool {
 public:
  // Reads path to its end unless it is a regular file, or was added before.
  Status add_input(const std::filesystem::path& path);
  // Thread-safe.
  Result<Bytes> read_input(const std::filesystem::path& path) const;
  // Returns at least the first min_size bytes, as far as the input has them.
  Result<Bytes> read_start(const std::filesystem::path& path, std::size_t min_size) const;

 private:
  struct Range {
    std::size_t offset, size;
  };

  FileDescriptor file_;
  std::size_t size_ = 0;
  std::map<std::filesystem::path, Range> ranges_;
};

}  // namespace voxcast
