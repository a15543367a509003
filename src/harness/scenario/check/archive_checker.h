#pragma once

#include <map>
#include <vector>

#include "archive/stage_history.h"
#include "harness/scenario/check/live_stream_hashes.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

// A frame counts as archived if it is reported no later than this after the end of the timeline.
inline constexpr Duration archive_report_grace_period = 2s;

// Checks promise P4: remembers every archive report and compares replays with it.
class ArchiveChecker {
 public:
  // A second, different report for the same interval is a mismatch.
  void add_report(RunTime now, const SegmentRecord& record);

  // Later replays must also agree with these.
  void set_live_hashes(LiveStreamHashes hashes) { live_hashes_ = std::move(hashes); }

  // Compares what a replay returned for a reported interval. segment is null if the archive
  // answered that it does not have it.
  void check_replay(const SegmentKey& key, const Segment* segment, bool is_final_replay);

  // With these events, make_frame_records() sets whether an export includes each frame of stage.
  void set_stage_events(const StageName& stage, const std::vector<ShowEvent>& events);

  std::vector<SegmentKey> list_reported_keys() const;
  // Returns the first reported interval of the same stage after key.
  std::optional<SegmentKey> find_next_reported_key(const SegmentKey& key) const;

  // Returns one entry for each of the stage's captures, and one for each mismatched frame that
  // matches no capture. A reported frame that the final replay did not return is a mismatch.
  std::vector<ArchivedFrameRecord> make_frame_records(const StageName& stage,
                                                      std::span<const CaptureRecord> captures,
                                                      RunTime timeline_end) const;

  // Returns the times between reported frames with detail everywhere, where the frames between them
  // have only the base layer in some part of the stage. They are in order of occurrence.
  std::vector<Duration> list_detail_gaps(const StageName& stage) const;

  // The simulator leaves this out of the memory of its nodes.
  std::size_t get_memory_size() const;

 private:
  struct ReportedSegment {
    SegmentRecord record;
    RunTime report_time;
    std::vector<bool> is_frame_mismatched;
    bool is_in_final_replay = false;
    Segment marks{};  // Of the final replay, with an empty audio packet for each frame.
  };

  std::map<SegmentKey, ReportedSegment> segments_;
  std::map<StageName, StageHistory> histories_;
  LiveStreamHashes live_hashes_;
};

}  // namespace voxcast
