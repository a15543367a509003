#include "calibration/camera_validation.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include <fmt/format.h>
#include <Eigen/LU>

namespace voxcast {
namespace {

constexpr float min_field_of_view_deg = 1, max_field_of_view_deg = 160;
constexpr float max_focal_ratio = 4;
// The 16-bit depths then reach 0.65 to 655 m.
constexpr float min_depth_unit_m = 0.00001F, max_depth_unit_m = 0.01F;
// Allows a rotation that was written with two decimals.
constexpr float max_orthonormality_error = 0.03F;
constexpr float max_stage_distance_m = 100, max_color_distance_m = 1;
constexpr float max_color_angle_deg = 60;

constexpr float degrees_per_radian = 180 / std::numbers::pi_v<float>;

// Also fails for NaN.
Status check_range(std::string_view name, float value, float min_value, float max_value,
                   std::string_view unit) {
  if (value >= min_value && value <= max_value) return {};
  return make_error(ErrorCode::InvalidInput, fmt::format("{} is {:g}, expected {:g} to {:g} {}",
                                                         name, value, min_value, max_value, unit));
}

Status validate_rigid_transform(const std::array<float, 12>& values, std::string_view name,
                                float max_distance_m) {
  const Eigen::Matrix<float, 3, 4, Eigen::RowMajor> matrix(values.data());
  const Eigen::Matrix3f rotation = matrix.leftCols<3>();
  const auto make_rotation_error = [&](std::string_view cause) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("{} is [{:g}], {}", name, fmt::join(values, ", "), cause));
  };
  if (!((rotation.transpose() * rotation - Eigen::Matrix3f::Identity()).array().abs() <=
        max_orthonormality_error)
           .all())
    return make_rotation_error("expected three rows of a rotation, each followed by a translation");
  if (rotation.determinant() < 0)
    return make_rotation_error("which mirrors the image; both coordinate systems are right-handed");
  return check_range(fmt::format("the length of the translation of {}", name), matrix.col(3).norm(),
                     0, max_distance_m, "meters");
}

}  // namespace

Status validate_intrinsics(const CameraCalibration& camera, std::string_view prefix) {
  const auto qualify_name = [&](std::string_view name) { return std::string(prefix).append(name); };
  VOXCAST_RETURN_IF_ERROR(
      check_range(qualify_name("width"), camera.width, 1, UINT16_MAX, "pixels"));
  VOXCAST_RETURN_IF_ERROR(
      check_range(qualify_name("height"), camera.height, 1, UINT16_MAX, "pixels"));
  const float size = std::max(camera.width, camera.height);
  const auto get_focal_length = [&](float field_of_view_deg) {
    return size / 2 / std::tan(field_of_view_deg / 2 / degrees_per_radian);
  };
  VOXCAST_RETURN_IF_ERROR(check_range(qualify_name("focal_x"), camera.focal_x,
                                      get_focal_length(max_field_of_view_deg),
                                      get_focal_length(min_field_of_view_deg), "pixels"));
  VOXCAST_RETURN_IF_ERROR(check_range(qualify_name("focal_y"), camera.focal_y,
                                      camera.focal_x / max_focal_ratio,
                                      camera.focal_x * max_focal_ratio, "pixels"));
  // The center of a cropped image can lie outside it, by up to 45 degrees.
  VOXCAST_RETURN_IF_ERROR(check_range(qualify_name("center_x"), camera.center_x, -camera.focal_x,
                                      camera.width + camera.focal_x, "pixels"));
  return check_range(qualify_name("center_y"), camera.center_y, -camera.focal_y,
                     camera.height + camera.focal_y, "pixels");
}

Status validate_depth_unit(float depth_unit_m) {
  return check_range("depth_unit_m", depth_unit_m, min_depth_unit_m, max_depth_unit_m, "meters");
}

Status validate_stage_pose(const std::array<float, 12>& matrix, std::string_view name) {
  return validate_rigid_transform(matrix, name, max_stage_distance_m);
}

Status validate_color_pose(const std::array<float, 12>& depth_to_color) {
  VOXCAST_RETURN_IF_ERROR(
      validate_rigid_transform(depth_to_color, "depth_to_color", max_color_distance_m));
  const float axis_cosine = std::clamp(depth_to_color[10], -1.0F, 1.0F);
  return check_range("the angle between the optical axes of depth_to_color",
                     std::acos(axis_cosine) * degrees_per_radian, 0, max_color_angle_deg,
                     "degrees");
}

Status validate_camera(const CameraCalibration& camera) {
  VOXCAST_RETURN_IF_ERROR(validate_intrinsics(camera, ""));
  VOXCAST_RETURN_IF_ERROR(validate_depth_unit(camera.depth_unit_m));
  return validate_stage_pose(camera.camera_to_stage, "camera_to_stage");
}

}  // namespace voxcast
