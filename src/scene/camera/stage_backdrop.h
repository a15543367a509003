#pragma once

#include "scene/camera/depth_sensor.h"

namespace voxcast::scene {

// Appends samples of a textured floor and rear wall, in the pixels that samples leave free. Rows
// are omitted evenly to stay near max_sample_count. Cameras behind the wall see through it.
void sample_backdrop(const RigCamera& camera, const std::array<double, 3>& volume_m,
                     double max_sample_count, std::vector<IdealSample>& samples);

}  // namespace voxcast::scene
