#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "client/recorded/buffered_segment.h"
#include "delivery/viewer_report.h"

namespace voxcast {

// What a viewer can use of one frame.
struct DetailLimits {
  double size = 0;  // With the base layer.
  double decode_cost = std::numeric_limits<double>::infinity();
  std::uint32_t max_point_count = 0;  // 0: no limit.
  std::optional<HeadPose> head_pose = {};
};

// Chooses the detail of each segment as a relay does that of a live frame: one level for all
// slices, or a rung for each slice if there is a head pose or the stage has tiles.
class SequenceSelector {
 public:
  // Returns one choice for each run.
  std::vector<RunChoice> choose_sequences(const SegmentHead& head, const DetailLimits& limits);

 private:
  RunChoice choose_level(const PackedRun& run, const DetailLimits& limits);

  double level_ = 0;  // Of the last run without tiles.
};

}  // namespace voxcast
