#include "runtime/state_file_writer.h"

#include <utility>

#include "runtime/state_file.h"

namespace voxcast {

void StateFileWriter::save_file(const std::filesystem::path& path, std::string contents) {
  {
    const std::lock_guard lock(mutex_);
    pending_files_[path].contents = std::move(contents);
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
    const Status status = write_state_file(path, file.contents);
    if (!status && !std::exchange(file.has_failed, true)) handle_error_(status.error());
    lock.lock();
    // Later contents may have arrived during the write.
    if (!status) pending_files_.try_emplace(path, std::move(file));
  }
}

}  // namespace voxcast
