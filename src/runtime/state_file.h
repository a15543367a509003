#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "core/result.h"

// Small files that a node writes and reads back after a restart. A file is
// {"checksum":"XXH3 of CONTENTS","contents":CONTENTS}, which is JSON if CONTENTS is.
namespace voxcast {

std::string format_state_file(std::string_view contents);
// Returns the contents, which point into text. Fails with Corrupt after any change of text.
Result<std::string_view> parse_state_file(std::string_view text);

// Atomic and durable.
Status write_state_file(const std::filesystem::path& path, std::string_view contents);

struct StateFile {
  std::string contents;
  bool has_checksum = true;
  // Release 0.2.0 wrote further JSON members before "contents", which the checksum covers too.
  bool has_outer_members = false;
};

// A missing file gives NotFound. A damaged file is passed to quarantine_path() and gives Corrupt.
// A file without a valid checksum is returned whole if is_legacy_format accepts its text.
Result<StateFile> read_state_file(
    const std::filesystem::path& path,
    const std::function<bool(std::string_view text)>& is_legacy_format = {});

// Renames a file or directory to PATH.damaged-N, with the first unused N, and returns that path.
Result<std::filesystem::path> quarantine_path(const std::filesystem::path& path);

}  // namespace voxcast
