#include "replay/migration/legacy_recording.h"

#include "archive/migration/legacy_history.h"

namespace voxcast {
namespace {

// A command has an estimated time only if the timebase restarted, and the step of such a restart
// exceeds this.
constexpr Duration max_recording_pause = 2s;

// Returns the time up to which the recording of range is continuous and marked as on air.
Result<ClusterTime> find_end_of_on_air_marks(ArchiveReader& reader, const ReplayRange& range) {
  ClusterTime end_time = range.start_time;
  const Error stop = make_error(ErrorCode::NotFound, "the on-air marks have ended");
  const Status status = reader.visit_segments(range, [&](const SegmentId& id) -> Status {
    if (get_interval_start(id.key.interval_index) > end_time + max_recording_pause) return stop;
    const auto segment = reader.find_segment(id);
    VOXCAST_RETURN_IF_ERROR(segment);
    for (const ClusterTime time :
         *segment ? (*segment)->off_air_times : std::vector<ClusterTime>()) {
      if (time < range.start_time) continue;
      end_time = time;
      return stop;
    }
    // The whole interval counts, since a supplement may have later captures of it.
    end_time = get_interval_start(id.key.interval_index + 1);
    return {};
  });
  if (!status && status.error().code != ErrorCode::NotFound) return status.error();
  return end_time;
}

Status check_recording_after_end(ArchiveReader& reader, StageTimeline& timeline) {
  const std::optional<IntervalRange> range = find_undated_range(timeline);
  if (!range) return {};
  const auto gaps = reader.list_gaps(*range);
  VOXCAST_RETURN_IF_ERROR(gaps);
  CoverageIndex recorded_intervals;
  recorded_intervals.add_range(*range);
  for (const IntervalRange& gap : *gaps) recorded_intervals.remove_range(gap);
  check_undated_end(timeline, recorded_intervals.list_ranges());
  // Encoders may record these intervals after a correctly dated end too, but as off air.
  for (const IntervalIndex offset : {1, 2}) {
    const SegmentKey key{timeline.stage, range->first_interval_index + offset};
    if (const auto segment = reader.try_read_interval(key)) check_undated_end(timeline, *segment);
  }
  return {};
}

}  // namespace

Status check_legacy_recording(ArchiveReader& reader, StageTimeline& timeline,
                              const ReplayRange* played_range) {
  VOXCAST_RETURN_IF_ERROR(check_recording_after_end(reader, timeline));
  if (played_range == nullptr) return {};
  const ReplayRange& range = *played_range;
  for (const auto& [start_time, max_end_time] : timeline.legacy.open_off_air_periods) {
    if (start_time >= range.end_time || max_end_time <= range.start_time) continue;
    const Result<ClusterTime> end_time = find_end_of_on_air_marks(
        reader, {range.stage, start_time, std::min(max_end_time, range.end_time)});
    VOXCAST_RETURN_IF_ERROR(end_time);
    const TimeSet added_time =
        TimeSet(make_time_span(start_time, std::min(*end_time, max_end_time))) -
        timeline.off_air_time;
    timeline.off_air_time += added_time;
    timeline.unconfirmed_time += added_time;
  }
  return {};
}

}  // namespace voxcast
