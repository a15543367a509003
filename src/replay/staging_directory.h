#pragma once

#include <filesystem>

#include "core/result.h"

namespace voxcast {

// A hidden directory whose files move into an output directory only when all are complete.
class StagingDirectory {
 public:
  explicit StagingDirectory(std::filesystem::path output_directory);
  StagingDirectory(const StagingDirectory&) = delete;
  // Removes what was not moved, and the output directory if it was created and is empty.
  ~StagingDirectory();

  Status create_directories();
  const std::filesystem::path& get_path() const { return path_; }
  Status move_files() const;

 private:
  std::filesystem::path output_directory_;
  std::filesystem::path path_;
  bool has_created_output_ = false;
};

}  // namespace voxcast
