#include "replay/playback_history.h"

namespace voxcast {
namespace {

// Shorter than the step of a timebase that restarts, which a command with an estimated time
// implies.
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
    // A supplement may have later captures of the interval.
    end_time = get_interval_start(id.key.interval_index + 1);
    return {};
  });
  if (!status && status.error().code != ErrorCode::NotFound) return status.error();
  return end_time;
}

}  // namespace

Result<StageHistory> fetch_playback_history(ArchiveReader& reader, const ReplayRange& range) {
  Result<StageHistory> history = reader.fetch_history(range.stage);
  VOXCAST_RETURN_IF_ERROR(history);
  for (const auto& [start_time, max_end_time] : history->list_open_off_air_periods()) {
    if (start_time >= range.end_time || max_end_time <= range.start_time) continue;
    const Result<ClusterTime> end_time = find_end_of_on_air_marks(
        reader, {range.stage, start_time, std::min(max_end_time, range.end_time)});
    VOXCAST_RETURN_IF_ERROR(end_time);
    history->add_off_air_time(start_time, std::min(*end_time, max_end_time));
  }
  return history;
}

}  // namespace voxcast
