#pragma once

#include <spdlog/spdlog.h>

#include "control/membership_view.h"
#include "runtime/state_file.h"
#include "runtime/state_file_writer.h"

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

CachedMembership load_membership(const std::filesystem::path& data_directory,
                                 Membership initial_membership);
void save_membership(StateFileWriter& writer, const std::filesystem::path& data_directory,
                     const MembershipSnapshot& cache);

}  // namespace voxcast
