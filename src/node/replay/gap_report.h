#pragma once

#include <optional>

#include "archive/show.h"

namespace voxcast {

std::uint64_t count_intervals(const std::vector<IntervalRange>& gaps);
// Such as "7 s missing (5 s at 20:15:03, 2 s at 20:31:40 UTC)". It names only the first few gaps.
std::string describe_gaps(const std::vector<IntervalRange>& gaps);

// Counts the frames that are absent from a sequence, whose frame rate may change. The frame
// interval at each frame is the median of the distances before or after it, whichever is larger.
class MissingFrameCounter {
 public:
  void add_frame(ClusterTime capture_time);
  // The time up to the next frame does not count.
  void interrupt_sequence() { previous_time_.reset(); }
  std::uint64_t count_missing_frames() const;

 private:
  std::optional<ClusterTime> previous_time_;
  std::vector<Duration> distances_;
};

}  // namespace voxcast
