#pragma once

#include <optional>

#include "archive/show.h"

namespace voxcast {

// Such as "7 s missing (5 s at 20:15:03, 2 s at 20:31:40 UTC)". It names only the first few gaps.
std::string describe_gaps(const std::vector<IntervalRange>& gaps);
// Such as "dropouts (2 s at 20:15:03 UTC)". See MediaLoss.
std::string describe_dropouts(const std::vector<IntervalRange>& dropouts);
// Such as "a tile in 9 frames (2 s at 20:15:03 UTC)".
std::string describe_missing_tiles(std::uint64_t frame_count,
                                   const std::vector<IntervalRange>& ranges);

// The captures that are absent between two consecutive ones.
struct MissingRun {
  ClusterTime previous_time;
  ClusterTime next_time;
  Duration interval;  // The usual distance.
  std::uint64_t count = 0;
};

// Counts the frames that are absent from a sequence, whose frame rate may change. The frame
// interval at each frame is the median of the distances before or after it, whichever is larger.
class MissingFrameCounter {
 public:
  void add_frame(ClusterTime capture_time);
  std::vector<MissingRun> list_missing_runs() const;

 private:
  std::optional<ClusterTime> first_time_;
  ClusterTime last_time_;
  std::vector<Duration> distances_;
};

}  // namespace voxcast
