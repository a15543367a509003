#pragma once

#include <Eigen/Core>

#include "core/points.h"

namespace voxcast {

// What the stage shows at one time.
struct StageCloud {
  PointCloud points;
  float voxel_size_m = 0;  // The edge of a point whose size_log2 is 0.
};

// An upright perspective camera, in stage coordinates. The default is the first view of the page.
struct CameraView {
  Eigen::Vector3f position_m{0, 1.5F, 4.9F}, target_m{0, 0.85F, 0};
  float field_of_view_deg = 40;  // Vertical.
  bool operator==(const CameraView&) const = default;
};

}  // namespace voxcast
