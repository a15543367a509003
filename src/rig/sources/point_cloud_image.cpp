#include "rig/sources/point_cloud_image.h"

#include <algorithm>

namespace voxcast {
namespace {

// The pixel and depth of the stage's origin.
constexpr int origin_index = 32768;

// An orthographic camera whose columns, rows and depths are the stage's voxels along x, y and z.
CameraCalibration make_grid_calibration(float voxel_size_m) {
  return {.model = CameraModel::Orthographic,
          .width = UINT16_MAX,
          .height = UINT16_MAX,
          .focal_x = 1 / voxel_size_m,
          .focal_y = 1 / voxel_size_m,
          .center_x = origin_index,
          .center_y = origin_index,
          .depth_unit_m = voxel_size_m,
          .camera_to_stage = {1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, -origin_index * voxel_size_m}};
}

}  // namespace

RigImage make_point_cloud_image(std::span<const Point> points, double voxel_size_m,
                                const StagePlacement& placement) {
  // A clamped point lies outside the volume, where fusion drops and counts it.
  const double voxels_per_meter = 1 / voxel_size_m;
  const auto quantize = [&](int axis, const Point& point) {
    const double index =
        placement.transform_position(axis, {point.x, point.y, point.z}) * voxels_per_meter;
    return static_cast<std::uint16_t>(
        std::clamp(index + origin_index + 0.5, 1.0, UINT16_MAX - 1.0));
  };
  RigImage image{make_grid_calibration(static_cast<float>(voxel_size_m))};
  for (const Point& point : points) {
    image.append_sample(quantize(0, point), quantize(1, point), quantize(2, point), point.color);
  }
  return image;
}

}  // namespace voxcast
