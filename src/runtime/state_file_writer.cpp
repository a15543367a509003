#include "runtime/state_file_writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

#include "runtime/file.h"
#include "runtime/file_descriptor.h"
#include "runtime/state_file.h"

namespace voxcast {
namespace {

// The reserve's size beyond that of the contents, which may grow while the disk is full.
constexpr off_t reserve_margin = off_t{256} * 1024;
constexpr off_t min_reserve_size = 4096;

// Allocates blocks beyond the end of the file: fewer than size needs if the disk has no more.
// Returns false if the file system cannot do that.
bool allocate_blocks(const FileDescriptor& file, off_t size) {
  for (; size >= min_reserve_size; size -= size / 4) {
    if (fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, size) == 0) break;
    if (errno != ENOSPC && errno != EDQUOT) return false;
  }
  return true;
}

// Both files get the blocks, since replace_with_reserve() exchanges them.
void allocate_reserve(const std::filesystem::path& path, const std::filesystem::path& reserve_path,
                      off_t size) {
  const FileDescriptor reserve(open(reserve_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  if (allocate_blocks(reserve, size)) {
    allocate_blocks(FileDescriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC)), size);
    return;
  }
  while (size >= min_reserve_size && posix_fallocate(reserve.get(), 0, size) == ENOSPC)
    size -= size / 4;
}

// Overwrites the reserve and exchanges it with path. That frees no block, so another program that
// is filling the disk cannot take one. Returns false on a failure.
bool replace_with_reserve(const std::filesystem::path& path,
                          const std::filesystem::path& reserve_path, std::string contents) {
  const FileDescriptor reserve(open(reserve_path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  struct stat attributes{};
  // Another hard link may be a backup. After a power loss, the reserve must not have path's name.
  if (fstat(reserve.get(), &attributes) != 0 || attributes.st_nlink != 1 ||
      !sync_directory(path.parent_path()))
    return false;
  // Truncation would free the blocks.
  const off_t padding_size = attributes.st_size - std::ssize(format_state_file(contents));
  const std::string text =
      format_state_file(contents.append(std::max<off_t>(padding_size, 0), ' '));
  return write(reserve.get(), text.data(), text.size()) == std::ssize(text) &&
         fsync(reserve.get()) == 0 &&
         renameat2(AT_FDCWD, reserve_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) == 0 &&
         sync_directory(path.parent_path());
}

off_t get_allocated_size(const std::filesystem::path& path) {
  struct stat attributes{};
  // A file system that compresses reports fewer blocks than the file's size.
  return stat(path.c_str(), &attributes) == 0
             ? std::max(attributes.st_size, attributes.st_blocks * S_BLKSIZE)
             : 0;
}

Status write_with_reserve(const std::filesystem::path& path, const std::string& contents,
                          std::size_t growth_size) {
  const std::filesystem::path reserve_path = path.string() + ".reserve";
  std::error_code error;
  const std::size_t available_size = std::filesystem::space(path.parent_path(), error).available;
  const off_t size = std::ssize(contents);
  const off_t base_size = size + reserve_margin;
  const off_t reserve_size =
      base_size + static_cast<off_t>(std::min(growth_size, available_size / 4));
  // A new file frees the blocks of the old one, which a nearly full disk may not return.
  const bool is_nearly_full = available_size < 2 * base_size + 4 * growth_size;
  Status status;
  if (!is_nearly_full || !replace_with_reserve(path, reserve_path, contents))
    status = write_state_file(path, contents);
  if (!status && replace_with_reserve(path, reserve_path, contents)) status = {};
  // For a file system that copies on write or cannot exchange files.
  if (!status && get_allocated_size(reserve_path) > size && unlink(reserve_path.c_str()) == 0)
    status = write_state_file(path, contents);
  allocate_reserve(path, reserve_path, reserve_size);
  return status;
}

}  // namespace

void StateFileWriter::save_file(const std::filesystem::path& path, std::string contents,
                                bool uses_reserve, std::size_t growth_size) {
  {
    const std::lock_guard lock(mutex_);
    PendingFile& file = pending_files_[path];
    file.contents = std::move(contents);
    file.uses_reserve = uses_reserve;
    file.growth_size = growth_size;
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
    const Status status = file.uses_reserve
                              ? write_with_reserve(path, file.contents, file.growth_size)
                              : write_state_file(path, file.contents);
    if (!status && !std::exchange(file.has_failed, true)) handle_error_(status.error());
    lock.lock();
    // Later contents may have arrived during the write.
    if (!status) pending_files_.try_emplace(path, std::move(file));
  }
}

}  // namespace voxcast
