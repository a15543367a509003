#include "archive/storage/file_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include <fmt/core.h>

#include "runtime/directory.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

// Enough concurrent fsyncs for several stages and a repair.
constexpr int worker_count = 8;
constexpr std::size_t max_remembered_directory_count = 256;

Error make_file_system_error(std::string_view operation, const std::filesystem::path& path,
                             std::error_code error) {
  return make_error(ErrorCode::Io,
                    fmt::format("cannot {} {}: {}", operation, path.string(), error.message()));
}

// Removes the temporary files from before start_time: a crash has interrupted their writes.
Result<std::vector<std::string>> list_names(const std::filesystem::path& directory,
                                            std::filesystem::file_time_type start_time) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code ignored_error;
    if (entry->path().extension() == ".tmp" && entry->last_write_time(ignored_error) < start_time &&
        std::filesystem::remove(entry->path(), ignored_error))
      continue;
    names.push_back(entry->path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return make_file_system_error("list", directory, error);
  std::ranges::sort(names);
  return names;
}

}  // namespace

FileDisk::FileDisk(EventLoop& loop, std::filesystem::path root, std::uint64_t reserved_size)
    : loop_(loop), root_(std::move(root)), reserved_size_(reserved_size), workers_(worker_count) {
  update_free_size();
}

template <typename Outcome, typename Job>
void FileDisk::run_job(Callback<Outcome> callback, Job job) {
  workers_.post_job([this, callback = std::move(callback), job = std::move(job)]() mutable {
    loop_.post([callback = std::move(callback), outcome = job()](TimePoint now) mutable {
      callback(now, std::move(outcome));
    });
  });
}

// Each write uses a new temporary file, so a failed fsync is never repeated on the same pages.
void FileDisk::write_file(std::string path, SharedContents contents, Callback<Status> callback) {
  run_job(std::move(callback), [=, this]() -> Status {
    VOXCAST_RETURN_IF_ERROR(prepare_write(root_ / path, contents->size()));
    return voxcast::write_file(root_ / path, as_byte_span(*contents));
  });
}

void FileDisk::append_file(std::string path, SharedContents contents, Callback<Status> callback) {
  run_job(std::move(callback), [=, this]() -> Status {
    VOXCAST_RETURN_IF_ERROR(prepare_write(root_ / path, contents->size()));
    std::ofstream file(root_ / path, std::ios::binary | std::ios::app);
    if (file << *contents << std::flush) return {};
    return make_errno_error("append to " + (root_ / path).string());
  });
}

void FileDisk::sync_file(std::string path, Callback<Status> callback) {
  run_job(std::move(callback), [full_path = root_ / path]() -> Status {
    const FileDescriptor file(open(full_path.c_str(), O_WRONLY | O_CLOEXEC));
    if (!file.is_open() || fdatasync(file.get()) != 0)
      return make_errno_error("sync " + full_path.string());
    return sync_directory(full_path.parent_path());
  });
}

void FileDisk::read_file(std::string path, Callback<Result<SharedContents>> callback) {
  run_job(std::move(callback), [=, this]() -> Result<SharedContents> {
    Result<std::string> contents = read_text_file(root_ / path);
    VOXCAST_RETURN_IF_ERROR(contents);
    return std::make_shared<const std::string>(std::move(*contents));
  });
}

void FileDisk::read_file_size(std::string path, Callback<Result<std::size_t>> callback) {
  run_job(std::move(callback), [=, this]() -> Result<std::size_t> {
    std::error_code error;
    const std::size_t size = std::filesystem::file_size(root_ / path, error);
    if (error) return make_file_system_error("read the size of", root_ / path, error);
    return size;
  });
}

void FileDisk::list_directory(std::string path,
                              Callback<Result<std::vector<std::string>>> callback) {
  run_job(std::move(callback), [=, this] {
    if (path.empty()) update_free_size();
    // The root is shared with the node's other files.
    return list_names(root_ / path,
                      path.empty() ? std::filesystem::file_time_type::min() : start_time_);
  });
}

void FileDisk::remove_file(std::string path, Callback<Status> callback) {
  run_job(std::move(callback), [=, this]() -> Status {
    std::error_code error;
    std::filesystem::remove(root_ / path, error);
    if (error) return make_file_system_error("remove", root_ / path, error);
    return {};
  });
}

Status FileDisk::prepare_write(const std::filesystem::path& path, std::size_t size) {
  update_free_size();
  if (path.parent_path() != root_ && free_size_ < reserved_size_ + size) {
    return make_error(ErrorCode::Io,
                      fmt::format("disk full: {} has {} bytes free, of which {} are reserved",
                                  root_.string(), free_size_.load(), reserved_size_));
  }
  return prepare_directory(path.parent_path());
}

// That a directory exists does not show that it is durable: another thread or an earlier run may
// have created it without reaching the fsync.
Status FileDisk::prepare_directory(const std::filesystem::path& directory) {
  const std::scoped_lock lock(directory_mutex_);
  std::error_code error;
  if (durable_directories_.contains(directory) && std::filesystem::exists(directory, error))
    return {};
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(directory));
  for (std::filesystem::path child = directory; child != root_; child = child.parent_path()) {
    VOXCAST_RETURN_IF_ERROR(sync_directory(child.parent_path()));
  }
  if (durable_directories_.size() == max_remembered_directory_count) durable_directories_.clear();
  durable_directories_.insert(directory);
  return {};
}

void FileDisk::update_free_size() {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(root_, error);
  if (!error) free_size_ = space.available;
}

}  // namespace voxcast
