#include "timeshift/show_timeline.h"

#include <algorithm>

#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

// The last byte is the version of this file and of the packed segments.
constexpr std::string_view timeline_signature = "VXTL\x01";

}  // namespace

void ShowTimeline::add_range(const TimeRange& range) {
  if (ranges.empty() || get_end_time() < range.start_time) ranges.push_back(range);
  ranges.back().end_time = range.end_time;
}

std::optional<ClusterTime> ShowTimeline::find_playable_time(ClusterTime time) const {
  const auto range = std::ranges::upper_bound(ranges, time, {}, &TimeRange::end_time);
  if (range == ranges.end()) return std::nullopt;
  return std::max(time, range->start_time);
}

std::vector<TimeRange> ShowTimeline::list_segment_ranges(SegmentIndex index) const {
  if (ranges.empty() || index > get_segment_index(get_end_time())) return {};
  const ClusterTime start_time = get_segment_start(index), end_time = get_segment_start(index + 1);
  std::vector<TimeRange> parts;
  for (auto range = std::ranges::upper_bound(ranges, start_time, {}, &TimeRange::end_time);
       range != ranges.end() && range->start_time < end_time; ++range)
    parts.push_back({std::max(range->start_time, start_time), std::min(range->end_time, end_time)});
  return parts;
}

std::string serialize_timeline(const ShowTimeline& timeline) {
  return std::string(timeline_signature) + serialize_fields(timeline);
}

Result<ShowTimeline> parse_timeline(ByteSpan bytes) {
  const Error error =
      make_error(ErrorCode::Corrupt, "the recording's timeline of " + std::to_string(bytes.size()) +
                                         " bytes is malformed or from a later release");
  const std::string_view text = as_string_view(bytes);
  if (!text.starts_with(timeline_signature)) return error;
  auto timeline = parse_fields<ShowTimeline>(std::string(text.substr(timeline_signature.size())));
  if (!timeline) return error;
  ClusterTime previous_time{};
  for (const TimeRange& range : timeline->ranges) {
    if (range.start_time < previous_time || range.end_time <= range.start_time) return error;
    previous_time = range.end_time;
  }
  return timeline;
}

}  // namespace voxcast
