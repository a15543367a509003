#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "core/identity.h"
#include "core/result.h"
#include "core/time.h"

namespace voxcast {

inline constexpr Duration segment_duration = 1s;

// Interval N holds the captures in [N, N + 1) * segment_duration. Cluster time is never negative.
using IntervalIndex = std::uint64_t;
inline constexpr IntervalIndex max_interval_index =
    ClusterTime::max().time_since_epoch() / segment_duration - 1;

constexpr IntervalIndex get_interval_index(ClusterTime time) {
  return static_cast<IntervalIndex>(time.time_since_epoch() / segment_duration);
}

constexpr ClusterTime get_interval_start(IntervalIndex index) {
  return ClusterTime(static_cast<Duration::rep>(index) * segment_duration);
}

struct SegmentKey {
  StageName stage;
  IntervalIndex interval_index = 0;
  auto operator<=>(const SegmentKey&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.stage, self.interval_index); }
};

// Names one segment. The manifest holds only this, which keeps etcd small.
struct SegmentId {
  SegmentKey key;
  std::uint64_t hash = 0;  // XXH3 of the segment file.
  bool operator==(const SegmentId&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.key, self.hash); }
};

struct FrameRecord {
  ClusterTime capture_time;
  // From compute_frame_hash(). With tiles, the XXH3 of that hash and those of the tiles.
  std::uint64_t hash = 0;
  // With tiles, the two counts differ by the most layers that any part of the stage lacks, and
  // layer_count is 1 if a part has no tile.
  std::uint8_t layer_count = 0;
  std::uint8_t full_layer_count = 0;
  bool operator==(const FrameRecord&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.capture_time, self.hash, self.layer_count, self.full_layer_count);
  }
};

struct TileRecord {
  ClusterTime capture_time;
  std::uint64_t stream_id = 0;
  std::uint8_t layer_count = 0;
  auto get_key() const { return std::pair(capture_time, stream_id); }
  static auto get_fields(auto& self) {
    return std::tie(self.capture_time, self.stream_id, self.layer_count);
  }
};

// Describes one segment. Commit records and archive reports hold this.
struct SegmentRecord {
  SegmentKey key;
  std::uint64_t hash = 0;
  std::uint64_t size = 0;
  std::vector<FrameRecord> frames;
  SegmentId get_id() const { return {key, hash}; }
  std::size_t count_layers() const;
  bool operator==(const SegmentRecord&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.key, self.hash, self.size, self.frames);
  }
};

// Orders two recordings of one interval: by frames, then layers, then bytes.
inline auto get_completeness(const SegmentRecord& record) {
  return std::tuple(record.frames.size(), record.count_layers(), record.size, record.hash);
}

// The serialized form has a version and a checksum.
std::string serialize_record(const SegmentRecord& record);
Result<SegmentRecord> parse_record(std::string_view contents);

}  // namespace voxcast
