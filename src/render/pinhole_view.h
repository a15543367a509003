#pragma once

#include <cmath>
#include <numbers>

#include <Eigen/Geometry>

#include "render/stage_picture.h"

namespace voxcast {

// A CameraView for a picture of a given size.
struct PinholeView {
  PinholeView(const CameraView& view, int width, int height)
      : position_m(view.position_m),
        center_px(static_cast<float>(width) / 2, static_cast<float>(height) / 2),
        focal_length_px(center_px.y() /
                        std::tan(view.field_of_view_deg * std::numbers::pi_v<float> / 360)) {
    // The small offset keeps the axes defined for a camera at its target, or straight above it.
    const Eigen::Vector3f forward =
        (view.target_m - view.position_m - 1e-5F * Eigen::Vector3f::UnitZ()).normalized();
    const Eigen::Vector3f right = forward.cross(Eigen::Vector3f::UnitY()).normalized();
    stage_to_camera << right.transpose(), forward.cross(right).transpose(), forward.transpose();
  }

  Eigen::Vector3f position_m;
  Eigen::Vector2f center_px;
  float focal_length_px;
  Eigen::Matrix3f stage_to_camera;  // To x right, y down and z forward.
};

}  // namespace voxcast
