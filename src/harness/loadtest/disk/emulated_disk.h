#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "core/result.h"

namespace voxcast {

// Gives one node's data directory, on the real file system, the faults of a disk.
class EmulatedDisk {
 public:
  // directory is empty or absent, and its parent exists.
  static Result<std::unique_ptr<EmulatedDisk>> create(const std::filesystem::path& directory);
  virtual ~EmulatedDisk() = default;

  // Calls start_process on another thread, which lives as long as the disk, and waits for it. The
  // faults apply to the processes that it starts, and to their descendants.
  virtual Status attach_process(const std::function<Status()>& start_process) = 0;
  // While stalled, writes and fsync block. While full, writes fail with ENOSPC.
  virtual void set_conditions(bool is_stalled, bool is_full) = 0;
  // Call when the attached processes have exited. Fails if any write could not be recorded.
  virtual Status discard_unsynced_writes() = 0;
  // Call after replacing the directory, so that a power loss does not restore the old files.
  virtual Status commit_entries() = 0;
};

}  // namespace voxcast
