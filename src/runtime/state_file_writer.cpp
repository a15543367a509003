#include "runtime/state_file_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "runtime/file_descriptor.h"
#include "runtime/state_file.h"

namespace voxcast {
namespace {

// The reserve's size beyond that of the contents, which may grow while the disk is full.
constexpr off_t reserve_margin = off_t{256} * 1024;
constexpr off_t min_reserve_size = 4096;

// Takes less than size if the disk has no more.
void allocate_reserve(const std::filesystem::path& path, off_t size) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  while (size >= min_reserve_size && posix_fallocate(file.get(), 0, size) == ENOSPC)
    size -= size / 4;
}

Status write_with_reserve(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path reserve_path = path.string() + ".reserve";
  Status status = write_state_file(path, contents);
  if (!status && unlink(reserve_path.c_str()) == 0) status = write_state_file(path, contents);
  allocate_reserve(reserve_path, std::ssize(contents) + reserve_margin);
  return status;
}

}  // namespace

void StateFileWriter::save_file(const std::filesystem::path& path, std::string contents,
                                bool uses_reserve) {
  {
    const std::lock_guard lock(mutex_);
    PendingFile& file = pending_files_[path];
    file.contents = std::move(contents);
    file.uses_reserve = uses_reserve;
  }
  retry_failed_writes();
}

void StateFileWriter::retry_failed_writes() {
  std::unique_lock lock(mutex_);
  if (pending_files_.empty() || std::exchange(is_job_queued_, true)) return;
  lock.unlock();
  worker_.post_job([this] { write_pending_files(); });
}

void StateFileWriter::write_pending_files() {
  std::unique_lock lock(mutex_);
  is_job_queued_ = false;
  for (auto& [path, file] : std::exchange(pending_files_, {})) {
    lock.unlock();
    const Status status = file.uses_reserve ? write_with_reserve(path, file.contents)
                                            : write_state_file(path, file.contents);
    if (!status && !std::exchange(file.has_failed, true)) handle_error_(status.error());
    lock.lock();
    // Later contents may have arrived during the write.
    if (!status) pending_files_.try_emplace(path, std::move(file));
  }
}

}  // namespace voxcast
