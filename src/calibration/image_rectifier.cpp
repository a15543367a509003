#include "calibration/image_rectifier.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <string>

#include "calibration/camera_geometry.h"
#include "calibration/camera_validation.h"

namespace voxcast {
namespace {

constexpr int max_image_size = 8192;
// The tangent of 76 degrees from the optical axis. The size of a pinhole image diverges toward 90.
constexpr float max_rectified_slope = 4;
// The limit of the rectified pixel count over the raw one. Undistortion repeats pixels at the
// edges.
constexpr double max_pixel_ratio = 1.9;
constexpr int block_size = 256;
// A sample is hidden from the color camera if another one in its direction is this much nearer.
constexpr float min_occlusion_distance_m = 0.05F;
// In depth pixels. A smaller cell could fall between the samples of the nearer surface.
constexpr float occlusion_cell_size = 1.5F;

struct Pixel {
  int column, row;
};

inline float compute_radial_factor(const LensCalibration& lens, float r2) {
  const auto [k1, k2, p1, p2, k3, k4, k5, k6] = lens.distortion;
  return (1 + r2 * (k1 + r2 * (k2 + r2 * k3))) / (1 + r2 * (k4 + r2 * (k5 + r2 * k6)));
}

// A lens model holds only for the directions that the lens sees, and may fold others back into the
// image. Returns the squared slope at which it leaves the image or turns back. That must show at
// two angles, since a fitted model may have a spike where a pole almost cancels a zero.
float find_max_squared_slope(const LensCalibration& lens) {
  constexpr int step_count = 720;
  constexpr float tangential_margin = 1.25F;
  const auto get_extent = [](float size, float center, float focal_length) {
    return (std::max(std::abs(center), std::abs(size - center)) + 1) / focal_length;
  };
  const float max_radius =
      tangential_margin * std::hypot(get_extent(lens.width, lens.center_x, lens.focal_x),
                                     get_extent(lens.height, lens.center_y, lens.focal_y));
  const auto get_slope = [](int step) {
    return std::tan(std::numbers::pi_v<float> / 2 * static_cast<float>(step) / step_count);
  };
  const auto get_radius = [&](int step) {
    return get_slope(step) * compute_radial_factor(lens, get_slope(step) * get_slope(step));
  };
  int step = 0;
  for (; step + 3 < step_count; ++step) {
    const float radius = get_radius(step), next = get_radius(step + 1), last = get_radius(step + 2);
    if (std::min(radius, next) > max_radius || (next < radius && last < next)) break;
  }
  return get_slope(step) * get_slope(step);
}

// Returns the pixel that shows position; its column is -1 if there is none. It has no branch, so
// that loops over it are vectorized.
inline Pixel project_position(const LensCalibration& lens, float max_squared_slope,
                              Position3 position) {
  const float p1 = lens.distortion[2], p2 = lens.distortion[3];
  const float x = position[0] / position[2], y = position[1] / position[2], r2 = x * x + y * y;
  const float factor = compute_radial_factor(lens, r2);
  const float column =
      lens.center_x + 0.5F + lens.focal_x * (x * factor + 2 * p1 * x * y + p2 * (r2 + 2 * x * x));
  const float row =
      lens.center_y + 0.5F + lens.focal_y * (y * factor + 2 * p2 * x * y + p1 * (r2 + 2 * y * y));
  const bool is_inside = (position[2] > 0) & (r2 <= max_squared_slope) & (column >= 0) &
                         (column < lens.width) & (row >= 0) & (row < lens.height);
  return {static_cast<int>(is_inside ? column : -1), static_cast<int>(is_inside ? row : -1)};
}

CameraCalibration make_pinhole(const LensCalibration& lens) {
  return {CameraModel::Pinhole, lens.width,    lens.height,  lens.focal_x,
          lens.focal_y,         lens.center_x, lens.center_y};
}

// Returns the pinhole camera that has the lens's pixels and every other direction that it sees, at
// the same focal length unless that takes over max_pixel_count pixels.
CameraCalibration fit_pinhole(const LensCalibration& lens, float max_squared_slope,
                              double max_pixel_count) {
  constexpr int direction_count = 1440, bisection_count = 20;
  constexpr float angle_step = 2 * std::numbers::pi_v<float> / direction_count;
  // The slopes of the outermost pixels' centers.
  float min_x = -lens.center_x / lens.focal_x, max_x = min_x + (lens.width - 1) / lens.focal_x;
  float min_y = -lens.center_y / lens.focal_y, max_y = min_y + (lens.height - 1) / lens.focal_y;
  double pixel_count = 0;
  for (int direction = 0; direction < direction_count; ++direction) {
    const float x = std::cos(direction * angle_step), y = std::sin(direction * angle_step);
    float slope = 0;
    for (int count = 1; count <= bisection_count; ++count) {
      const float next = slope + std::ldexp(max_rectified_slope, -count);
      if (project_position(lens, max_squared_slope, {next * x, next * y, 1}).column >= 0)
        slope = next;
    }
    min_x = std::min(min_x, slope * x), max_x = std::max(max_x, slope * x);
    min_y = std::min(min_y, slope * y), max_y = std::max(max_y, slope * y);
    pixel_count += angle_step / 2 * slope * slope * lens.focal_x * lens.focal_y;
  }
  CameraCalibration pinhole = make_pinhole(lens);
  if (lens.distortion == LensCalibration().distortion) return pinhole;
  const float max_size = std::max((max_x - min_x) * lens.focal_x, (max_y - min_y) * lens.focal_y);
  const float scale =
      std::min<float>({1, static_cast<float>(std::sqrt(max_pixel_count / pixel_count)),
                       2 * max_image_size / max_size});
  pinhole.focal_x *= scale;
  pinhole.focal_y *= scale;
  // Whole pixels are added, so at scale 1 the lens's own pixels keep their directions.
  pinhole.center_x += std::round(-min_x * pinhole.focal_x - lens.center_x);
  pinhole.center_y += std::round(-min_y * pinhole.focal_y - lens.center_y);
  pinhole.width = std::lround(pinhole.center_x + max_x * pinhole.focal_x) + 1;
  pinhole.height = std::lround(pinhole.center_y + max_y * pinhole.focal_y) + 1;
  return pinhole;
}

Status validate_lens(const LensCalibration& lens, const std::string& prefix) {
  if (std::min(lens.width, lens.height) == 0 ||
      std::max(lens.width, lens.height) > max_image_size) {
    return make_error(ErrorCode::InvalidInput, prefix + "width " + std::to_string(lens.width) +
                                                   " and height " + std::to_string(lens.height) +
                                                   " must be from 1 to " +
                                                   std::to_string(max_image_size));
  }
  if (!std::ranges::all_of(lens.distortion, [](float value) { return std::isfinite(value); })) {
    return make_error(ErrorCode::InvalidInput, prefix + "distortion has a non-finite value");
  }
  return validate_intrinsics(make_pinhole(lens), prefix);
}

}  // namespace

Result<ImageRectifier> ImageRectifier::create(const RawCalibration& calibration) {
  VOXCAST_RETURN_IF_ERROR(validate_lens(calibration.depth, "depth."));
  VOXCAST_RETURN_IF_ERROR(validate_lens(calibration.color, "color."));
  VOXCAST_RETURN_IF_ERROR(validate_depth_unit(calibration.depth_unit_m));
  VOXCAST_RETURN_IF_ERROR(validate_stage_pose(calibration.depth_to_stage, "depth_to_stage"));
  VOXCAST_RETURN_IF_ERROR(validate_color_pose(calibration.depth_to_color));
  ImageRectifier rectifier;
  rectifier.calibration_ = calibration;
  const LensCalibration& lens = calibration.depth;
  const float max_squared_slope = find_max_squared_slope(lens);
  // Rectification must not take an image from below max_rig_image_sample_count to above it.
  const double raw_pixel_count = static_cast<double>(lens.width) * lens.height;
  const double max_pixel_count =
      std::min(max_pixel_ratio * raw_pixel_count,
               std::max(raw_pixel_count, 0.98 * max_rig_image_sample_count));
  CameraCalibration& pinhole = rectifier.pinhole_;
  pinhole = fit_pinhole(lens, max_squared_slope, max_pixel_count);
  pinhole.depth_unit_m = calibration.depth_unit_m;
  pinhole.camera_to_stage = calibration.depth_to_stage;
  for (int row = 0; row < pinhole.height; ++row) {
    for (int column = 0; column < pinhole.width; ++column) {
      const Pixel pixel = project_position(lens, max_squared_slope,
                                           {(column - pinhole.center_x) / pinhole.focal_x,
                                            (row - pinhole.center_y) / pinhole.focal_y, 1});
      rectifier.depth_indices_.push_back(pixel.column < 0 ? -1
                                                          : pixel.row * lens.width + pixel.column);
    }
  }
  const LensCalibration& color_lens = calibration.color;
  rectifier.max_squared_color_slope_ = find_max_squared_slope(color_lens);
  const int cell_size = std::clamp<float>(
      std::ceil(occlusion_cell_size * color_lens.focal_x / pinhole.focal_x), 1, max_image_size);
  for (int coordinate = 0; coordinate <= std::max(color_lens.width, color_lens.height);
       ++coordinate)
    rectifier.cell_coordinates_.push_back(coordinate / cell_size);
  return rectifier;
}

Result<RigImage> ImageRectifier::rectify_images(std::span<const std::uint16_t> depths,
                                                std::span<const Color> colors) {
  samples_.clear();
  min_depths_m_.assign(get_cell_index(calibration_.color.width, calibration_.color.height) + 1,
                       std::numeric_limits<float>::infinity());
  for (int row = 0; row < pinhole_.height; ++row) {
    for (int column = 0; column < pinhole_.width; column += block_size)
      project_block(column, row, depths, colors);
    if (samples_.size() > max_rig_image_sample_count) {
      return make_error(ErrorCode::LimitExceeded, "depths has more than " +
                                                      std::to_string(max_rig_image_sample_count) +
                                                      " valid pixels in view of the color camera");
    }
  }
  RigImage image{pinhole_};
  image.depths.reserve(samples_.size());
  image.colors.reserve(samples_.size());
  for (const Sample& sample : samples_) {
    if (sample.color_depth_m < min_depths_m_[sample.cell_index] + min_occlusion_distance_m)
      image.append_sample(sample.column, sample.row, sample.depth, sample.color);
  }
  return image;
}

// Adds the samples of block_size undistorted pixels to samples_ and min_depths_m_.
void ImageRectifier::project_block(int first_column, int row, std::span<const std::uint16_t> depths,
                                   std::span<const Color> colors) {
  const RawCalibration& cameras = calibration_;
  std::array<int, block_size> columns, valid_depths;
  int count = 0;
  const int end_column = std::min<int>(first_column + block_size, pinhole_.width);
  for (int column = first_column; column < end_column; ++column) {
    const int depth_index = depth_indices_[row * pinhole_.width + column];
    const int depth = depth_index < 0 ? 0 : depths[depth_index];
    columns[count] = column;
    valid_depths[count] = depth;
    count += depth != 0;
  }

  std::array<int, block_size> color_columns, color_rows;
  std::array<float, block_size> color_depths_m;
  const float slope_step = 1 / pinhole_.focal_x;
  const float slope_y = (row - pinhole_.center_y) / pinhole_.focal_y;
  for (int index = 0; index < count; ++index) {
    const PixelRay ray{columns[index], row, (columns[index] - pinhole_.center_x) * slope_step,
                       slope_y};
    const Position3 position = transform_position(
        cameras.depth_to_color, ray.get_position(valid_depths[index] * cameras.depth_unit_m));
    const Pixel pixel = project_position(cameras.color, max_squared_color_slope_, position);
    color_columns[index] = pixel.column;
    color_rows[index] = pixel.row;
    color_depths_m[index] = position[2];
  }

  for (int index = 0; index < count; ++index) {
    const Pixel pixel{color_columns[index], color_rows[index]};
    if (pixel.column < 0) continue;
    const int cell_index = get_cell_index(pixel.column, pixel.row);
    min_depths_m_[cell_index] = std::min(min_depths_m_[cell_index], color_depths_m[index]);
    samples_.emplace_back(cell_index, color_depths_m[index], columns[index], row,
                          valid_depths[index],
                          colors[pixel.row * cameras.color.width + pixel.column]);
  }
}

}  // namespace voxcast
