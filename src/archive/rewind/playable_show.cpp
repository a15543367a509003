#include "archive/rewind/playable_show.h"

#include <algorithm>
#include <utility>

#include "archive/tiled_frame.h"

namespace voxcast {
namespace {

static_assert(get_segment_start(1) == get_interval_start(1));

// Returns the start of show, whose first interval may also hold the end of the previous show.
ClusterTime find_show_start_time(const StageTimeline& timeline, const Show& show) {
  ClusterTime start_time = get_interval_start(show.first_interval_index);
  for (const TimelinePeriod& period : timeline.periods) {
    if ((period.state == StageState::Rehearsal || period.state == StageState::Ended) &&
        get_interval_index(period.start_time) == show.first_interval_index &&
        period.end_time <= get_interval_start(show.first_interval_index + 1))
      start_time = period.end_time;
  }
  return start_time;
}

// Returns the recorded time of show without what is, or may be, off air.
std::vector<TimeRange> list_playable_ranges(const StageHistory& history,
                                            const std::vector<IntervalRange>& recorded_ranges,
                                            const Show& show) {
  const StageTimeline& timeline = history.get_timeline();
  TimeSet times;
  for (const IntervalRange& recorded : recorded_ranges) {
    times += make_time_span(get_interval_start(recorded.first_interval_index),
                            get_interval_start(recorded.last_interval_index + 1));
  }
  times &= make_time_span(find_show_start_time(timeline, show),
                          get_interval_start(show.last_interval_index + 1));
  times -= timeline.off_air_time;
  times -= timeline.unconfirmed_time;
  for (const auto& [start_time, end_time] : timeline.legacy.open_off_air_periods)
    times -= make_time_span(start_time, end_time);
  std::vector<TimeRange> ranges;
  for (const auto& span : times)
    ranges.push_back({ClusterTime(Duration(span.lower())), ClusterTime(Duration(span.upper()))});
  return ranges;
}

}  // namespace

std::optional<IntervalIndex> find_latest_show_boundary(const StageTimeline& timeline) {
  bool has_later_hold = false;
  for (auto period = timeline.periods.rbegin(); period != timeline.periods.rend(); ++period) {
    if (period->state == StageState::Rehearsal ||
        (period->state == StageState::Ended && has_later_hold))
      break;
    has_later_hold |= period->state == StageState::Hold;
    if (period->state != StageState::Live) continue;
    const auto next = timeline.boundary_indexes.upper_bound(get_interval_index(period->start_time));
    return next == timeline.boundary_indexes.begin() ? 0 : *std::prev(next);
  }
  return std::nullopt;
}

ShowTimeline make_latest_timeline(const StageHistory& history,
                                  const std::vector<IntervalRange>& recorded_ranges,
                                  const std::vector<IntervalRange>& deleted_ranges) {
  const std::optional<IntervalIndex> boundary = find_latest_show_boundary(history.get_timeline());
  if (!boundary) return {};
  const StageState state = history.get_timeline().periods.back().state;
  ShowTimeline timeline{.is_growing = state == StageState::Live || state == StageState::Hold};
  std::vector<Show> shows = history.derive_shows(recorded_ranges);
  std::erase_if(shows, [&](const Show& show) {
    return show.last_interval_index < *boundary || !history.has_live_time(show);
  });
  if (shows.empty()) return timeline;
  Show show = shows.back();
  for (const IntervalRange& deleted : deleted_ranges)
    show.first_interval_index =
        std::max(show.first_interval_index, deleted.last_interval_index + 1);
  if (show.first_interval_index <= show.last_interval_index)
    timeline.ranges = list_playable_ranges(history, recorded_ranges, show);
  return timeline;
}

PackedSegment pack_on_air_media(Segment segment, const std::vector<TimeRange>& on_air_ranges) {
  const auto is_on_air = [&](ClusterTime time) {
    return !segment.is_off_air(time) && std::ranges::any_of(on_air_ranges, [&](TimeRange range) {
      return range.contains_time(time);
    });
  };
  std::vector<RecordedFrame> frames;
  for (TiledFrame& frame : join_tiles(segment)) {
    if (!is_on_air(get_capture_time(frame.layers)) || frames.size() == max_segment_frame_count)
      continue;
    // A tile's own capture time may differ a little, also into the adjacent segment.
    std::erase_if(frame.tiles, [&](const ArchivedFrame& tile) {
      return segment.is_off_air(get_capture_time(tile));
    });
    frames.push_back({std::move(frame.layers), std::move(frame.tiles)});
  }
  std::erase_if(segment.audio_packets,
                [&](const AudioPacket& packet) { return !is_on_air(packet.capture_time); });
  return pack_segment(frames, std::move(segment.audio_packets));
}

}  // namespace voxcast
