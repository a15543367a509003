#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <istream>

#include "core/result.h"

namespace voxcast {

// The last entry of a Raft log. Raft's elections use the same order.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  auto operator<=>(const LogPosition&) const = default;
};

// Returns the end of the readable part of an etcd member's write-ahead log. etcd itself answers no
// request before it has had a quorum.
LogPosition read_log_position(const std::filesystem::path& wal_directory);
// Returns the position after one file of the log, given the position before it.
LogPosition read_log_file(std::istream& file, LogPosition position);

// Returns the member's current Raft term, which can exceed that of its last entry.
std::uint64_t read_current_term(const std::filesystem::path& wal_directory);

// Appends a record that commits the log's last entry, since --force-new-cluster drops the entries
// beyond the recorded commit index, which may lag a confirmed write. etcd must not be running.
// Changes nothing if that entry is committed, or if the log does not end with an intact record.
Status commit_last_entry(const std::filesystem::path& wal_directory);

// Returns 0 if there is no log. The ID changes with each bootstrap, and not with a recovery.
std::uint64_t read_cluster_id(const std::filesystem::path& wal_directory);

// Fails with Corrupt if the files that read_log_position() reads have a wrong CRC.
Status verify_log(const std::filesystem::path& wal_directory);
bool has_valid_checksums(std::istream& file);

}  // namespace voxcast
