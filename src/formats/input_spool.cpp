#include "formats/input_spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "runtime/file.h"

namespace voxcast {

Status InputSpool::add_input(const std::filesystem::path& path) {
  std::error_code ignored;
  if (is_regular_file(path, ignored) || ranges_.contains(path)) return {};
  const Result<Bytes> contents = read_file(path);
  VOXCAST_RETURN_IF_ERROR(contents);
  const std::filesystem::path directory = std::filesystem::temp_directory_path(ignored);
  const std::string operation = "copy " + path.string() + " to " + directory.string();
  if (!file_.is_open()) {
    std::string name = directory / "voxcast-XXXXXX";
    file_ = FileDescriptor(mkostemp(name.data(), O_CLOEXEC));
    if (!file_.is_open() || unlink(name.c_str()) != 0) return make_errno_error(operation);
  }
  ranges_[path] = {size_, contents->size()};
  for (ByteSpan remaining = *contents; !remaining.empty();) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(file_.get(), remaining.data(), remaining.size()));
    if (size < 0) return make_errno_error(operation);
    remaining = remaining.subspan(size);
    size_ += size;
  }
  return {};
}

Result<Bytes> InputSpool::read_input(const std::filesystem::path& path) const {
  const auto range = ranges_.find(path);
  if (range == ranges_.end()) return read_file(path);
  Bytes contents(range->second.size);
  for (std::size_t offset = 0; offset < contents.size();) {
    const ssize_t size = TEMP_FAILURE_RETRY(pread(
        file_.get(), &contents[offset], contents.size() - offset, range->second.offset + offset));
    if (size <= 0) return make_errno_error("read the copy of " + path.string());
    offset += size;
  }
  return contents;
}

Result<Bytes> InputSpool::read_start(const std::filesystem::path& path,
                                     std::size_t min_size) const {
  if (ranges_.contains(path)) return read_input(path);
  std::ifstream input(path, std::ios::binary);
  if (!input) return make_errno_error("read " + path.string());
  Bytes contents(min_size);
  input.read(reinterpret_cast<char*>(contents.data()), std::ssize(contents));
  contents.resize(input.gcount());
  return contents;
}

}  // namespace voxcast
