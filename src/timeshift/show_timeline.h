#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "core/bytes.h"
#include "core/result.h"
#include "core/time.h"

namespace voxcast {

// Segment N holds the captures in [N, N + 1) seconds, like the archive's interval N.
using SegmentIndex = std::uint64_t;

constexpr SegmentIndex get_segment_index(ClusterTime time) {
  return static_cast<SegmentIndex>(time.time_since_epoch() / 1s);
}
constexpr ClusterTime get_segment_start(SegmentIndex index) {
  return ClusterTime(static_cast<Duration::rep>(index) * Duration(1s));
}

// The captures in [start_time, end_time).
struct TimeRange {
  ClusterTime start_time;
  ClusterTime end_time;
  bool contains_time(ClusterTime time) const { return start_time <= time && time < end_time; }
  auto operator<=>(const TimeRange&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.start_time, self.end_time); }
};

// What a viewer may play of one show: its recorded, on-air time.
struct ShowTimeline {
  std::vector<TimeRange> ranges;  // In order, neither empty nor overlapping.
  bool is_growing = false;        // The show has not ended.
  bool operator==(const ShowTimeline&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.ranges, self.is_growing); }

  // range follows the others, and joins the last if they touch.
  void add_range(const TimeRange& range);
  // These two require a range.
  ClusterTime get_start_time() const { return ranges.front().start_time; }
  ClusterTime get_end_time() const { return ranges.back().end_time; }
  // Returns the first playable time from time on.
  std::optional<ClusterTime> find_playable_time(ClusterTime time) const;
  // Returns the parts of ranges within the segment.
  std::vector<TimeRange> list_segment_ranges(SegmentIndex index) const;
};

std::string serialize_timeline(const ShowTimeline& timeline);
Result<ShowTimeline> parse_timeline(ByteSpan bytes);

}  // namespace voxcast
