#pragma once

#include <vector>

#include <Eigen/Geometry>

namespace voxcast {

struct BundleCamera {
  double focal_length_px = 1;
  bool is_placed = false;  // It shares enough points with the first camera, directly or not.
  Eigen::Isometry3d camera_to_world = Eigen::Isometry3d::Identity();
  // The true depth is the measured one times 1 + depth_scale_error, plus depth_offset_m.
  double depth_offset_m = 0, depth_scale_error = 0;
  double time_offset_s = 0;  // Of its exposures after their timestamps.

  // Of the points that another camera shares. The residuals are medians.
  int shared_point_count = 0;
  double residual_m = 0, residual_px = 0;
  // Standard deviations relative to the cameras as a whole.
  double position_deviation_m = 0, rotation_deviation_rad = 0;

  Eigen::Vector3d correct_depth(const Eigen::Vector3d& position) const {
    return position * (1 + depth_scale_error + depth_offset_m / position.z());
  }
};

// In the camera's coordinates.
struct BundleObservation {
  int camera_index;
  Eigen::Vector3d position_m, velocity_m_per_s;
};

struct BundlePoint {
  std::vector<BundleObservation> observations;
  bool is_placed = false;
  Eigen::Vector3d position_m = Eigen::Vector3d::Zero();
};

// Places cameras and points without a first guess, starting with the camera first_camera_index,
// and minimizes their errors in direction and depth. The mean depth scale of the cameras is the
// unit.
void adjust_bundle(std::vector<BundleCamera>& cameras, std::vector<BundlePoint>& points,
                   int first_camera_index);

}  // namespace voxcast
