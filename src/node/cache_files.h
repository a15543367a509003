#pragma once

#include <spdlog/spdlog.h>

#include "control/migration/legacy_snapshot.h"
#include "runtime/state_file.h"

// The files in a node's data directory. A node without them starts from the configuration and from
// its peers.
namespace voxcast {

// A damaged membership.json may still parse, and must not count as one without a checksum.
bool has_state_file_member(std::string_view text);

// Returns the value and its file.
template <typename Value>
std::optional<std::pair<Value, StateFile>> load_cache_file(
    const std::filesystem::path& path, Result<Value> (*parse_value)(std::string_view)) {
  const Result<StateFile> file = read_state_file(path, [&](std::string_view text) {
    return !has_state_file_member(text) && parse_value(text).has_value();
  });
  Result<Value> value = file ? parse_value(file->contents) : file.error();
  if (value) return std::pair(std::move(*value), *file);
  if (value.error().code != ErrorCode::NotFound)
    spdlog::warn("starting without {}: {}", path.filename().string(), value.error().message);
  return std::nullopt;
}

// These are for the files in which releases up to 0.2.0 kept the membership.
std::optional<LegacySnapshot> load_legacy_membership(const std::filesystem::path& data_directory);
void remove_legacy_membership(const std::filesystem::path& data_directory);

}  // namespace voxcast
