#include "calibration/markers/marker_detector.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include <apriltag.h>
#include <tag16h5.h>
#include <Eigen/Dense>

#include "calibration/markers/marker_alignment.h"
#include "calibration/median.h"

namespace voxcast {
namespace {

using Eigen::Vector2d;
using Eigen::Vector3d;

constexpr int min_image_size = 16;
constexpr int min_hole_neighbor_count = 5;
constexpr int depth_grid_size = 24;
constexpr std::size_t min_depth_sample_count = 100;  // Of the grid's.
// The depths are read up to this multiple of the black square's size. Time-of-flight cameras often
// have none on black, so that includes some of the white margin.
constexpr double depth_grid_extent = 1.15;
constexpr double max_relative_depth_noise = 0.015;
constexpr double min_side_m = 0.05, max_side_m = 1, max_side_ratio = 1.2;

// The bounding box of an image's samples, with a value for every pixel.
struct DenseImage {
  explicit DenseImage(const RigImage& image) {
    int end_column = 0, end_row = 0;
    for (const PixelRun run : image.runs) {
      first_column = std::min<int>(first_column, run.first_column);
      first_row = std::min<int>(first_row, run.row);
      end_column = std::max(end_column, run.first_column + run.pixel_count);
      end_row = std::max(end_row, run.row + 1);
    }
    width = std::max(end_column - first_column, 0);
    height = std::max(end_row - first_row, 0);
    lumas.resize(static_cast<std::size_t>(width) * height);
    depths.resize(lumas.size());
    visit_sample_rays(image, [&](std::size_t index, PixelRay ray) {
      const std::size_t pixel_index = get_index(ray.column - first_column, ray.row - first_row);
      const Color color = image.colors[index];
      lumas[pixel_index] = (color.red + 2 * color.green + color.blue + 2) / 4;
      depths[pixel_index] = image.depths[index];
    });
    fill_small_holes();
  }

  std::size_t get_index(int column, int row) const {
    return static_cast<std::size_t>(row) * width + column;
  }

  // A pixel without a depth has no color. Large holes stay black, which is their usual cause.
  void fill_small_holes() {
    for (int row = 1; row + 1 < height; ++row) {
      for (int column = 1; column + 1 < width; ++column) {
        if (depths[get_index(column, row)] != 0) continue;
        int sum = 0, count = 0;
        for (int neighbor = 0; neighbor < 9; ++neighbor) {
          const std::size_t index = get_index(column + neighbor % 3 - 1, row + neighbor / 3 - 1);
          if (depths[index] == 0) continue;
          sum += lumas[index];
          ++count;
        }
        if (count >= min_hole_neighbor_count) lumas[get_index(column, row)] = sum / count;
      }
    }
  }

  int first_column = UINT16_MAX, first_row = UINT16_MAX, width = 0, height = 0;
  std::vector<std::uint8_t> lumas;
  std::vector<std::uint16_t> depths;
};

// AprilTag puts a pixel's center at half-integer coordinates.
Vector3d get_ray(const DenseImage& image, const CameraCalibration& camera, double x, double y) {
  return {(x - 0.5 + image.first_column - camera.center_x) / camera.focal_x,
          (y - 0.5 + image.first_row - camera.center_y) / camera.focal_y, 1};
}

// Returns the plane p of the marker, on which a ray r has the depth 1 / p.dot(r).
std::optional<Vector3d> fit_marker_plane(const DenseImage& image, const CameraCalibration& camera,
                                         const Eigen::Matrix3d& homography) {
  struct Sample {
    Vector3d ray;
    double inverse_depth;
  };
  std::vector<Sample> samples;
  const auto get_coordinate = [](int index) {
    return depth_grid_extent * (2.0 * index / (depth_grid_size - 1) - 1);
  };
  for (int index = 0; index < depth_grid_size * depth_grid_size; ++index) {
    const Vector2d pixel = (homography * Vector3d(get_coordinate(index % depth_grid_size),
                                                  get_coordinate(index / depth_grid_size), 1))
                               .hnormalized();
    if (!(pixel.x() >= 0 && pixel.x() < image.width && pixel.y() >= 0 && pixel.y() < image.height))
      continue;
    const int column = static_cast<int>(pixel.x()), row = static_cast<int>(pixel.y());
    if (const std::uint16_t depth = image.depths[image.get_index(column, row)]) {
      samples.push_back({get_ray(image, camera, column + 0.5, row + 0.5),
                         1 / (depth * static_cast<double>(camera.depth_unit_m))});
    }
  }
  for (int pass = 0; samples.size() >= min_depth_sample_count; ++pass) {
    Eigen::Matrix3d products = Eigen::Matrix3d::Zero();
    Vector3d sums = Vector3d::Zero();
    for (const auto& [ray, inverse_depth] : samples) {
      products += ray * ray.transpose();
      sums += ray * inverse_depth;
    }
    const Vector3d plane = products.ldlt().solve(sums);
    const auto get_error = [&](const Sample& sample) {
      return std::abs(plane.dot(sample.ray) / sample.inverse_depth - 1);
    };
    std::vector<double> errors(samples.size());
    std::ranges::transform(samples, errors.begin(), get_error);
    const double median_error = select_median(errors);
    if (pass == 2)
      return median_error < max_relative_depth_noise ? std::optional(plane) : std::nullopt;
    std::erase_if(
        samples, [&](const Sample& sample) { return get_error(sample) > 5 * median_error + 1e-3; });
  }
  return std::nullopt;
}

std::optional<Position3> measure_marker(const DenseImage& image, const CameraCalibration& camera,
                                        const apriltag_detection_t& detection) {
  const std::optional<Eigen::Matrix3d> homography =
      align_marker(image.lumas, image.width, detection.id,
                   Eigen::Matrix<double, 3, 3, Eigen::RowMajor>(&detection.H->data[0]));
  if (!homography) return std::nullopt;
  const std::optional<Vector3d> plane = fit_marker_plane(image, camera, *homography);
  if (!plane) return std::nullopt;
  const auto get_position = [&](const double* pixel) -> Vector3d {
    const Vector3d ray = get_ray(image, camera, pixel[0], pixel[1]);
    return ray / plane->dot(ray);
  };
  std::array<double, 4> sides_m{};
  for (int corner = 0; corner < 4; ++corner) {
    sides_m[corner] =
        (get_position(detection.p[corner]) - get_position(detection.p[(corner + 1) % 4])).norm();
  }
  const auto [min_m, max_m] = std::ranges::minmax(sides_m);
  if (!(min_m >= min_side_m && max_m <= std::min(max_side_m, max_side_ratio * min_m)))
    return std::nullopt;
  // Blur and exposure move the corners outward or inward, but not the center.
  const Eigen::Vector3f center =
      get_position(Vector2d(homography->col(2).hnormalized()).data()).cast<float>();
  return Position3{center.x(), center.y(), center.z()};
}

}  // namespace

struct MarkerDetector::Library {
  std::unique_ptr<apriltag_family_t, decltype(&tag16h5_destroy)> family{tag16h5_create(),
                                                                        tag16h5_destroy};
  std::unique_ptr<apriltag_detector_t, decltype(&apriltag_detector_destroy)> detector{
      apriltag_detector_create(), apriltag_detector_destroy};
};

MarkerDetector::MarkerDetector() : library_(std::make_unique<Library>()) {
  // Error correction is off, since it gives too many false positives with 16-bit codes.
  apriltag_detector_add_family_bits(library_->detector.get(), library_->family.get(), 0);
  library_->detector->quad_decimate = 1;
  library_->detector->refine_edges = false;
  // Sensor noise on plain surfaces would form many candidates.
  library_->detector->qtp.min_white_black_diff = 25;
}

MarkerDetector::~MarkerDetector() = default;

MarkerPositions MarkerDetector::detect_markers(const RigImage& image) {
  MarkerPositions positions;
  if (image.calibration.model != CameraModel::Pinhole) return positions;
  DenseImage dense(image);
  if (std::min(dense.width, dense.height) < min_image_size ||
      std::max(dense.width, dense.height) > INT16_MAX)
    return positions;
  image_u8_t lumas{dense.width, dense.height, dense.width, dense.lumas.data()};
  const std::unique_ptr<zarray_t, decltype(&apriltag_detections_destroy)> detections(
      apriltag_detector_detect(library_->detector.get(), &lumas), apriltag_detections_destroy);
  std::array<int, marker_count> counts{};
  for (int index = 0; index < zarray_size(detections.get()); ++index) {
    apriltag_detection_t* detection = nullptr;
    zarray_get(detections.get(), index, static_cast<void*>(&detection));
    if (detection->id >= marker_count) continue;
    if (const auto position = measure_marker(dense, image.calibration, *detection))
      positions[detection->id] = ++counts[detection->id] == 1 ? position : std::nullopt;
  }
  return positions;
}

}  // namespace voxcast
