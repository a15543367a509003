#pragma once

#include <filesystem>
#include <string>

#include "core/bytes.h"
#include "core/result.h"
#include "runtime/file_descriptor.h"

namespace voxcast {

// Both read until the end of the file, which may be a pipe. A missing file gives NotFound.
Result<Bytes> read_file(const std::filesystem::path& path);
Result<std::string> read_text_file(const std::filesystem::path& path);

// Makes the creation, renaming and removal of the directory's entries durable.
Status sync_directory(const std::filesystem::path& directory);

struct OutputFileOptions {
  bool is_private = false;  // Mode 0600, for keys. Otherwise a replaced file keeps its mode.
  bool is_durable = true;   // commit() calls fsync on the file and its directory.
  // The temporary file gets its name only in commit(), so a killed process leaves nothing. That
  // needs a file system with O_TMPFILE, and is ignored on others.
  bool is_unnamed = false;
};

// Writes a temporary file beside the target and renames it in commit(), so the target is either
// unchanged or complete. A symbolic link is followed. A device or a pipe is written directly.
class OutputFile {
 public:
  static Result<OutputFile> create(const std::filesystem::path& path,
                                   OutputFileOptions options = {});
  OutputFile(OutputFile&& other) noexcept;
  OutputFile& operator=(OutputFile&&) = delete;
  // Removes the temporary file unless commit() renamed it.
  ~OutputFile();

  // Unbuffered. After a failure, every later call fails with the same error.
  Status write(ByteSpan bytes);
  // Replaces bytes that were written. Does nothing to a device or a pipe.
  Status overwrite(std::size_t offset, ByteSpan bytes);
  // Call once, after the last write.
  Status commit();

 private:
  OutputFile() = default;
  Status link_temporary_file();

  std::filesystem::path target_path_;
  std::filesystem::path temporary_path_;  // Empty after the rename, and for a device or a pipe.
  FileDescriptor descriptor_;
  bool is_durable_ = true, is_unnamed_ = false;
  Status status_;
};

// Removes the temporary files that killed writers have left in directory, as far as it can. No
// OutputFile may be open there.
void remove_temporary_files(const std::filesystem::path& directory);

// Creates, writes and commits an OutputFile.
Status write_file(const std::filesystem::path& path, ByteSpan contents,
                  OutputFileOptions options = {});

}  // namespace voxcast
