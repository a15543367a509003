#pragma once

#include "archive/time_set.h"
#include "replay/archive_reader.h"
#include "replay/gap_report.h"

namespace voxcast {

// What a recording lacks. The counts include the media of gaps.
struct MediaLoss {
  std::uint64_t missing_frame_count = 0;
  std::uint64_t partial_frame_count = 0;  // Stored without all of their layers.
  std::uint64_t missing_audio_packet_count = 0;
  // The intervals in which half or more of the frames of one second are missing.
  std::vector<IntervalRange> dropouts;
  // Of the partial frames, those in which a part of the stage has no tile; and their intervals.
  std::uint64_t missing_tile_frame_count = 0;
  std::vector<IntervalRange> missing_tile_ranges;

  void add_loss(const MediaLoss& other);
};

// Finds the MediaLoss of one range. It expects frames, and sound if there is any, from the first
// frame or audio packet on, except while the stage was ended or starting and, unless
// includes_off_air, off air.
class MediaLossCounter {
 public:
  // Reads the segments next to range, which show a loss at its start or end.
  MediaLossCounter(ArchiveReader& reader, const ReplayRange& range, const StageHistory& history,
                   bool includes_off_air);

  // Takes the segments of the range in order, after StageHistory::correct_off_air_times().
  void add_segment(const Segment& segment);
  // Call it once, after the last segment.
  MediaLoss compute_loss();

 private:
  bool is_omitted(const Segment& segment, ClusterTime capture_time) const {
    return !includes_off_air_ && segment.is_off_air(capture_time);
  }
  bool is_frame_omitted(ClusterTime capture_time) const {
    return std::ranges::binary_search(omitted_frame_times_, capture_time);
  }
  void add_missing_tile(const SegmentKey& key);
  // Counts the audio packets that were expected between the two times.
  void add_silence(ClusterTime previous_time, ClusterTime next_time, bool is_previous_omitted,
                   bool is_next_omitted);
  // Expects frames from the start of the sound, if that precedes them by over max_startup_duration.
  void add_late_start(ClusterTime first_frame_time);
  // Returns the part of run in which media was expected.
  TimeSet find_expected_time(const MissingRun& run, bool is_previous_omitted,
                             bool is_next_omitted) const;

  const ReplayRange& range_;
  const StageHistory& history_;
  bool includes_off_air_;
  std::optional<Segment> next_segment_;
  bool precedes_gap_ = false;
  MissingFrameCounter frames_;
  std::vector<ClusterTime> omitted_frame_times_;
  std::optional<ClusterTime> first_frame_time_;
  std::optional<ClusterTime> last_frame_time_;
  std::optional<ClusterTime> first_audio_time_;
  std::optional<ClusterTime> first_included_audio_time_;  // Of the first that is not omitted.
  std::optional<ClusterTime> last_audio_time_;
  bool is_last_audio_omitted_ = false;
  MediaLoss loss_;
};

}  // namespace voxcast
