#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <vector>

#include "core/bytes.h"
#include "runtime/file_descriptor.h"

namespace voxcast {

// Rolls a real directory tree back to what a power loss would leave. As on ext4, a file's data is
// durable after an fsync of that file, and every creation, rename and removal is durable after the
// next fsync of anything.
class UndoLog {
 public:
  // directory is empty or absent. link_directory is an empty directory on the same file system.
  UndoLog(std::filesystem::path directory, std::filesystem::path link_directory)
      : directory_(std::move(directory)), link_directory_(std::move(link_directory)) {}

  // Call before the bytes [begin, end) of the file at path are overwritten, added or removed.
  Status record_write(const std::filesystem::path& path, off_t begin, off_t end);
  // Call for an fsync of the file or directory at path.
  Status record_sync(const std::filesystem::path& path);
  // Makes the current names durable.
  Status commit_entries();
  Status discard_unsynced_writes();

 private:
  struct UnsyncedFile {
    FileDescriptor descriptor;
    off_t durable_size = 0;
    std::vector<std::pair<off_t, Bytes>> overwritten_ranges;
  };
  struct DurableEntry {
    ino_t inode = 0;
    std::filesystem::path link_path;  // A hard link that outlives a removal. Empty for a directory.
  };

  Status restore_data();
  Status restore_entries();

  std::filesystem::path directory_;
  std::filesystem::path link_directory_;
  std::uint64_t link_count_ = 0;
  std::map<ino_t, UnsyncedFile> unsynced_files_;
  std::map<std::string, DurableEntry> durable_entries_;  // By path.
};

}  // namespace voxcast
