#pragma once

#include "archive/segment.h"
#include "cluster/membership.h"

namespace voxcast {

// Raises stage.frame_rate_hz and stage.volume_m, and lowers stage.voxel_size_m, as far as a
// rebroadcast needs to keep every frame and point of segment. Frames do not store the height of
// their volume, so it becomes the maximum.
void extend_settings_to_segment(const Segment& segment, StageRecord& stage);

}  // namespace voxcast
