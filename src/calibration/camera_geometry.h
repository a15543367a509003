#pragma once

#include <array>

#include "core/rig_image.h"

namespace voxcast {

using Position3 = std::array<float, 3>;

// matrix is row-major, with three rows of four columns.
inline Position3 transform_position(const std::array<float, 12>& matrix, Position3 position) {
  Position3 result;
  for (int row = 0; row < 3; ++row) {
    const float* weights = &matrix[4 * row];
    result[row] =
        weights[0] * position[0] + weights[1] * position[1] + weights[2] * position[2] + weights[3];
  }
  return result;
}

// A pixel's ray has the direction (slope_x, slope_y, 1) in the coordinates of its pinhole camera.
struct PixelRay {
  int column, row;
  float slope_x, slope_y;

  Position3 get_position(float depth_m) const {
    return {slope_x * depth_m, slope_y * depth_m, depth_m};
  }
};

// Calls visit(sample_index, PixelRay) for each sample of a pinhole image, in order.
void visit_sample_rays(const RigImage& image, auto visit) {
  const CameraCalibration camera = image.calibration;
  const float slope_step = 1 / camera.focal_x;
  std::size_t first_index = 0;
  for (const PixelRun run : image.runs) {
    const float slope_y = (run.row - camera.center_y) / camera.focal_y;
    for (int offset = 0; offset < run.pixel_count; ++offset) {
      const int column = run.first_column + offset;
      visit(first_index + offset,
            PixelRay{column, run.row, (column - camera.center_x) * slope_step, slope_y});
    }
    first_index += run.pixel_count;
  }
}

// Returns the samples for which is_kept(PixelRay, depth_m) is true.
RigImage filter_samples(const RigImage& image, auto is_kept) {
  RigImage result{image.calibration};
  visit_sample_rays(image, [&](std::size_t index, PixelRay ray) {
    if (is_kept(ray, image.depths[index] * image.calibration.depth_unit_m)) {
      result.append_sample(ray.column, ray.row, image.depths[index], image.colors[index]);
    }
  });
  return result;
}

}  // namespace voxcast
