#include "calibration/image_rectifier.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "calibration/camera_geometry.h"

namespace voxcast {
namespace {

constexpr int max_image_size = 8192;
// A sample is hidden from the color camera if another one in its direction is this much nearer.
constexpr float min_occlusion_distance_m = 0.05F;
// In depth pixels. A smaller cell could fall between the samples of the nearer surface.
constexpr float occlusion_cell_size = 1.5F;

// Returns the row-major index of the pixel that shows position, or -1.
int project_position(const LensCalibration& lens, Position3 position) {
  const auto [k1, k2, p1, p2, k3, k4, k5, k6] = lens.distortion;
  const float x = position[0] / position[2], y = position[1] / position[2], r2 = x * x + y * y;
  const float factor =
      (1 + r2 * (k1 + r2 * (k2 + r2 * k3))) / (1 + r2 * (k4 + r2 * (k5 + r2 * k6)));
  const float column =
      lens.center_x + 0.5F + lens.focal_x * (x * factor + 2 * p1 * x * y + p2 * (r2 + 2 * x * x));
  const float row =
      lens.center_y + 0.5F + lens.focal_y * (y * factor + 2 * p2 * x * y + p1 * (r2 + 2 * y * y));
  const bool is_inside =
      position[2] > 0 && column >= 0 && column < lens.width && row >= 0 && row < lens.height;
  return is_inside ? static_cast<int>(row) * lens.width + static_cast<int>(column) : -1;
}

CameraCalibration make_pinhole(const LensCalibration& lens, float depth_unit_m,
                               const std::array<float, 12>& matrix) {
  return {CameraModel::Pinhole, lens.width,    lens.height,  lens.focal_x, lens.focal_y,
          lens.center_x,        lens.center_y, depth_unit_m, matrix};
}

Status validate_lens(const LensCalibration& lens, float depth_unit_m,
                     const std::array<float, 12>& matrix) {
  if (std::min(lens.width, lens.height) == 0 ||
      std::max(lens.width, lens.height) > max_image_size) {
    return make_error(ErrorCode::InvalidInput, "width " + std::to_string(lens.width) +
                                                   " and height " + std::to_string(lens.height) +
                                                   " must be from 1 to " +
                                                   std::to_string(max_image_size));
  }
  if (!std::ranges::all_of(lens.distortion, [](float value) { return std::isfinite(value); })) {
    return make_error(ErrorCode::InvalidInput, "distortion has a non-finite value");
  }
  return validate_calibration(make_pinhole(lens, depth_unit_m, matrix));
}

}  // namespace

Result<ImageRectifier> ImageRectifier::create(const RawCalibration& calibration) {
  VOXCAST_RETURN_IF_ERROR(
      validate_lens(calibration.depth, calibration.depth_unit_m, calibration.depth_to_stage));
  VOXCAST_RETURN_IF_ERROR(
      validate_lens(calibration.color, calibration.depth_unit_m, calibration.depth_to_color));
  ImageRectifier rectifier;
  rectifier.calibration_ = calibration;
  const LensCalibration& lens = calibration.depth;
  for (int row = 0; row < lens.height; ++row) {
    for (int column = 0; column < lens.width; ++column) {
      rectifier.depth_indices_.push_back(project_position(
          lens,
          {(column - lens.center_x) / lens.focal_x, (row - lens.center_y) / lens.focal_y, 1}));
    }
  }
  return rectifier;
}

Result<RigImage> ImageRectifier::rectify_images(std::span<const std::uint16_t> depths,
                                                std::span<const Color> colors) const {
  std::vector<std::uint16_t> undistorted_depths(depth_indices_.size());
  std::ranges::transform(depth_indices_, undistorted_depths.begin(),
                         [&](int index) { return index < 0 ? 0 : depths[index]; });
  const Result<RigImage> image = make_rig_image(
      make_pinhole(calibration_.depth, calibration_.depth_unit_m, calibration_.depth_to_stage),
      undistorted_depths, std::vector<Color>(depth_indices_.size()));
  VOXCAST_RETURN_IF_ERROR(image);

  struct Projection {
    int color_index, cell_index;
    float depth_m;
  };
  const LensCalibration& lens = calibration_.color;
  const int cell_size =
      std::clamp<float>(std::ceil(occlusion_cell_size * lens.focal_x / calibration_.depth.focal_x),
                        1, max_image_size);
  const int cells_per_row = lens.width / cell_size + 1;
  std::vector<float> min_depths_m(cells_per_row * (lens.height / cell_size + 1),
                                  std::numeric_limits<float>::infinity());
  std::vector<Projection> projections(image->depths.size());
  visit_sample_rays(*image, [&](std::size_t index, PixelRay ray) {
    const Position3 position =
        transform_position(calibration_.depth_to_color,
                           ray.get_position(image->depths[index] * calibration_.depth_unit_m));
    Projection& projection =
        projections[index] = {project_position(lens, position), 0, position[2]};
    if (projection.color_index < 0) return;
    projection.cell_index = projection.color_index / lens.width / cell_size * cells_per_row +
                            projection.color_index % lens.width / cell_size;
    min_depths_m[projection.cell_index] =
        std::min(min_depths_m[projection.cell_index], position[2]);
  });
  RigImage result{image->calibration};
  visit_sample_rays(*image, [&](std::size_t index, PixelRay ray) {
    const auto [color_index, cell_index, depth_m] = projections[index];
    if (color_index >= 0 && depth_m < min_depths_m[cell_index] + min_occlusion_distance_m) {
      result.append_sample(ray.column, ray.row, image->depths[index], colors[color_index]);
    }
  });
  return result;
}

}  // namespace voxcast
