#include "runtime/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <random>
#include "runtime/resource_meter.h"

namespace voxcast {
namespace {

constexpr std::size_t min_read_size = 4096;
constexpr const char* temporary_prefix = ".voxcast-";
constexpr const char* temporary_suffix = ".tmp";

template <typename Buffer>
Result<Buffer> read_into_buffer(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat file_status{};
  if (!file.is_open() || fstat(file.get(), &file_status) != 0) {
    return make_errno_error("read " + path.string());
  }
  Buffer contents;
  // The extra byte lets the read that finds the end of the file proceed without a reallocation.
  contents.resize(std::max(min_read_size, static_cast<std::size_t>(file_status.st_size) + 1));
  std::size_t size = 0;
  while (true) {
    if (size == contents.size()) contents.resize(2 * size);
    const ssize_t read_size =
        TEMP_FAILURE_RETRY(read(file.get(), contents.data() + size, contents.size() - size));
    if (read_size < 0) return make_errno_error("read " + path.string());
    if (read_size == 0) break;
    size += read_size;
  }
  contents.resize(size);
  return contents;
}

std::string make_temporary_name() {
  std::random_device random;
  return temporary_prefix + std::to_string(random()) + std::to_string(random()) + temporary_suffix;
}

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor.get());
}

}  // namespace

Result<Bytes> read_file(const std::filesystem::path& path) { return read_into_buffer<Bytes>(path); }

Result<std::string> read_text_file(const std::filesystem::path& path) {
  return read_into_buffer<std::string>(path);
}

Status sync_directory(const std::filesystem::path& directory) {
  const std::string name = directory.empty() ? "." : directory.string();
  const FileDescriptor descriptor(open(name.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open() || sync_file(descriptor.get()) != 0) {
    return make_errno_error("sync directory " + name);
  }
  return {};
}

Result<OutputFile> OutputFile::create(const std::filesystem::path& path,
                                      OutputFileOptions options) {
  OutputFile file;
  file.target_path_ = path;
  file.is_durable_ = options.is_durable;
  struct stat target_status{};
  const bool target_exists = stat(path.c_str(), &target_status) == 0;
  if (target_exists && !S_ISREG(target_status.st_mode)) {
    file.descriptor_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC));
    if (!file.descriptor_.is_open()) return make_errno_error("write " + path.string());
    return file;
  }

  if (target_exists) {
    std::error_code error;
    file.target_path_ = std::filesystem::canonical(path, error);
    if (error) return make_errno_error("resolve " + path.string());
  }
  const auto temporary_path = file.target_path_.parent_path() / make_temporary_name();
  const mode_t mode = options.is_private ? 0600 : 0666;
  if (options.is_unnamed) {
    file.descriptor_ = FileDescriptor(
        open((temporary_path.parent_path() / ".").c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, mode));
    file.is_unnamed_ = access(get_descriptor_path(file.descriptor_).c_str(), F_OK) == 0;
  }
  if (!file.is_unnamed_) {
    file.descriptor_ =
        FileDescriptor(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
    if (!file.descriptor_.is_open()) return make_errno_error("write " + path.string());
  }
  file.temporary_path_ = temporary_path;
  if (target_exists && !options.is_private &&
      fchmod(file.descriptor_.get(), target_status.st_mode & 0777) != 0) {
    return make_errno_error("set the mode of " + path.string());
  }
  return file;
}

OutputFile::OutputFile(OutputFile&& other) noexcept
    : target_path_(std::move(other.target_path_)),
      temporary_path_(std::exchange(other.temporary_path_, {})),
      descriptor_(std::move(other.descriptor_)),
      is_durable_(other.is_durable_),
      is_unnamed_(other.is_unnamed_),
      status_(std::move(other.status_)) {}

OutputFile::~OutputFile() {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

Status OutputFile::write(ByteSpan bytes) {
  while (status_ && !bytes.empty()) {
    const ssize_t written_size =
        TEMP_FAILURE_RETRY(::write(descriptor_.get(), bytes.data(), bytes.size()));
    if (written_size < 0) {
      status_ = make_errno_error("write " + target_path_.string());
    } else {
      bytes = bytes.subspan(written_size);
    }
  }
  return status_;
}

Status OutputFile::overwrite(std::size_t offset, ByteSpan bytes) {
  if (!status_ || temporary_path_.empty()) return status_;
  const ssize_t written_size = TEMP_FAILURE_RETRY(
      pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
  if (written_size != std::ssize(bytes))
    status_ = make_errno_error("write " + target_path_.string());
  return status_;
}

// Syncs first, so that the name exists only briefly.
Status OutputFile::link_temporary_file() {
  if ((is_durable_ && sync_file(descriptor_.get()) != 0) ||
      linkat(AT_FDCWD, get_descriptor_path(descriptor_).c_str(), AT_FDCWD, temporary_path_.c_str(),
             AT_SYMLINK_FOLLOW) != 0) {
    return make_errno_error("write " + target_path_.string());
  }
  return {};
}

Status OutputFile::commit() {
  if (status_ && is_unnamed_) status_ = link_temporary_file();
  if (!status_ || temporary_path_.empty()) return status_;
  // The error is kept: the kernel reports a failed writeback once, so a second fsync would succeed.
  if (is_durable_ && sync_file(descriptor_.get()) != 0) {
    return status_ = make_errno_error("sync " + target_path_.string());
  }
  if (close(descriptor_.release()) != 0 ||
      rename(temporary_path_.c_str(), target_path_.c_str()) != 0) {
    return status_ = make_errno_error("write " + target_path_.string());
  }
  temporary_path_.clear();
  if (is_durable_) status_ = sync_directory(target_path_.parent_path());
  return status_;
}

void remove_temporary_files(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(temporary_prefix) && name.ends_with(temporary_suffix))
      unlink(entry->path().c_str());
  }
}

Status write_file(const std::filesystem::path& path, ByteSpan contents, OutputFileOptions options) {
  auto file = OutputFile::create(path, options);
  VOXCAST_RETURN_IF_ERROR(file);
  VOXCAST_RETURN_IF_ERROR(file->write(contents));
  return file->commit();
}

}  // namespace voxcast
