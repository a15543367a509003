#pragma once

#include "core/time.h"

namespace voxcast {

// Decides whether a frame's base layer and detail travel as one block, which halves the cost of
// sending a small frame. The base layer then loses its priority at a full bottleneck, so there must
// have been no sign of one for a while.
class BlockMergePolicy {
 public:
  // Call once per frame, with the mean payload bytes of a frame at the viewer's level.
  void add_frame(TimePoint now, double frame_size, bool is_congested);

  bool should_merge_blocks(TimePoint now) const {
    return now >= (is_cpu_bound && has_mergeable_size_ ? congestion_end_time_ : merge_time_);
  }

  bool merges_large_frames = false;
  // The relay's CPU is scarce and its egress is not, so a stream needs no history to be merged.
  bool is_cpu_bound = false;

 private:
  TimePoint merge_time_ = no_timeout;
  TimePoint congestion_end_time_ = TimePoint::min();
  bool has_mergeable_size_ = false;
};

}  // namespace voxcast
