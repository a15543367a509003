#include "replay/staging_directory.h"

#include <cstdlib>

#include "runtime/file_descriptor.h"

namespace voxcast {

StagingDirectory::StagingDirectory(std::filesystem::path output_directory)
    : output_directory_(output_directory.empty() ? "." : std::move(output_directory)) {}

StagingDirectory::~StagingDirectory() {
  std::error_code ignored_error;
  if (!path_.empty()) std::filesystem::remove_all(path_, ignored_error);
  if (has_created_output_) std::filesystem::remove(output_directory_, ignored_error);
}

Status StagingDirectory::create_directories() {
  std::error_code error;
  has_created_output_ = std::filesystem::create_directories(output_directory_, error);
  if (error) return make_error(ErrorCode::Io, output_directory_.string() + ": " + error.message());
  std::string path = output_directory_ / ".voxcast-XXXXXX";
  if (mkdtemp(path.data()) == nullptr)
    return make_errno_error("write " + output_directory_.string());
  path_ = path;
  return {};
}

Status StagingDirectory::move_files() const {
  try {
    for (const auto& entry : std::filesystem::directory_iterator(path_))
      std::filesystem::rename(entry.path(), output_directory_ / entry.path().filename());
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::Io, error.what());
  }
  return {};
}

}  // namespace voxcast
