#include "calibration/background_model.h"

#include <algorithm>
#include <cmath>

#include "calibration/median.h"

namespace voxcast {
namespace {

// Four standard deviations of Gaussian noise, in median absolute deviations.
constexpr float margin_deviation_factor = 6;
constexpr float min_margin_m = 0.004F;  // Covers a sensor's drift with its temperature.

struct PixelStatistics {
  std::uint16_t column, row;
  int median, deviation;
};

std::vector<PixelStatistics> compute_pixel_statistics(std::span<const RigImage> images) {
  const std::size_t width = images.front().calibration.width,
                    height = images.front().calibration.height;
  std::vector<std::uint16_t> depths(width * height * images.size());  // By pixel, then by image.
  for (std::size_t image_index = 0; image_index < images.size(); ++image_index) {
    visit_sample_rays(images[image_index], [&](std::size_t index, PixelRay ray) {
      depths[(ray.row * width + ray.column) * images.size() + image_index] =
          images[image_index].depths[index];
    });
  }
  std::vector<PixelStatistics> pixels;
  std::vector<int> values;
  for (std::size_t pixel = 0; pixel < width * height; ++pixel) {
    values.clear();
    std::ranges::remove_copy(std::span(depths).subspan(pixel * images.size(), images.size()),
                             std::back_inserter(values), 0);
    // A pixel that rarely has a reading has only outliers.
    if (4 * values.size() < images.size()) continue;
    const int median = select_median(values);
    for (int& value : values) value = std::abs(value - median);
    pixels.emplace_back(pixel % width, pixel / width, median, select_median(values));
  }
  return pixels;
}

}  // namespace

BackgroundModel BackgroundModel::from_empty_stage(std::span<const RigImage> images) {
  const std::vector<PixelStatistics> pixels = compute_pixel_statistics(images);
  // A few images often underestimate one pixel's noise.
  std::vector<int> deviations;
  for (const PixelStatistics& pixel : pixels) deviations.push_back(pixel.deviation);
  const int min_deviation = select_median(deviations);

  RigImage limits{images.front().calibration};
  for (const PixelStatistics& pixel : pixels) {
    const float margin = min_margin_m / limits.calibration.depth_unit_m +
                         margin_deviation_factor * std::max(pixel.deviation, min_deviation);
    if (pixel.median > margin + 1)
      limits.append_sample(pixel.column, pixel.row, pixel.median - margin, {});
  }
  return BackgroundModel(std::move(limits));
}

BackgroundModel::BackgroundModel(RigImage limits) : limits_(std::move(limits)) {
  const CameraCalibration& camera = limits_.calibration;
  const std::size_t stride = camera.width + 2;
  inverse_limits_.resize(stride * (camera.height + 2));
  visit_sample_rays(limits_, [&](std::size_t index, PixelRay ray) {
    inverse_limits_[(ray.row + 1) * stride + ray.column + 1] =
        1 / (limits_.depths[index] * camera.depth_unit_m);
  });
}

RigImage BackgroundModel::remove_background(const RigImage& image) const {
  return filter_samples(
      image, [&](PixelRay ray, float depth_m) { return depth_m * get_inverse_limit(ray) < 1; });
}

float BackgroundModel::get_inverse_limit(PixelRay ray) const {
  const CameraCalibration& camera = limits_.calibration;
  const float x = camera.center_x + ray.slope_x * camera.focal_x + 1,
              y = camera.center_y + ray.slope_y * camera.focal_y + 1;
  if (!(x >= 0 && x < camera.width + 1 && y >= 0 && y < camera.height + 1)) return 0;
  const int column = static_cast<int>(x), row = static_cast<int>(y);
  const std::size_t stride = camera.width + 2;
  const float *upper = &inverse_limits_[row * stride + column], *lower = upper + stride;
  if (upper[0] * upper[1] * lower[0] * lower[1] == 0)
    return std::max({upper[0], upper[1], lower[0], lower[1]});
  const auto interpolate = [](float first, float second, float weight) {
    return first + (second - first) * weight;
  };
  return interpolate(interpolate(upper[0], upper[1], x - column),
                     interpolate(lower[0], lower[1], x - column), y - row);
}

RigImage crop_to_volume(const RigImage& image, const std::array<double, 3>& volume_m,
                        float min_height_m) {
  return filter_samples(image, [&](PixelRay ray, float depth_m) {
    const auto [x, y, z] =
        transform_position(image.calibration.camera_to_stage, ray.get_position(depth_m));
    return 2 * std::abs(x) <= volume_m[0] && 2 * std::abs(z) <= volume_m[1] && y >= min_height_m &&
           y <= volume_m[2];
  });
}

}  // namespace voxcast
