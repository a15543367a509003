#include "harness/scenario/quality/capture_reference.h"

#include <algorithm>
#include <cmath>

#include "core/random.h"

namespace voxcast {
namespace {

constexpr float particle_recall_distance_m = 0.010F;
// A decoded point that is farther from a sample does not represent it. This is half the diagonal of
// a 70 mm voxel, the largest that has base quality.
constexpr float max_represented_distance_m = 0.061F;

class DirectedError {
 public:
  void add_pair(const Point& sample, const Point& decoded, float squared_distance) {
    const double luma_difference = compute_luma(sample.color) - compute_luma(decoded.color);
    squared_luma_sum_ += luma_difference * luma_difference;
    squared_distance_sum_ += squared_distance;
    ++pair_count_;
  }

  FrameQuality get_quality() const {
    const double divisor = std::max(pair_count_, 1);
    return {.geometry_error_mm = 1000 * std::sqrt(squared_distance_sum_ / divisor),
            .luma_psnr_db = to_luma_psnr_db(squared_luma_sum_ / divisor)};
  }

 private:
  double squared_distance_sum_ = 0;
  double squared_luma_sum_ = 0;
  int pair_count_ = 0;
};

}  // namespace

double compute_luma(Color color) {
  return 0.2126 * color.red + 0.7152 * color.green + 0.0722 * color.blue;
}

PointCloud select_queries(std::span<const Point> points, std::size_t max_query_count) {
  if (points.size() <= max_query_count) return {points.begin(), points.end()};
  Random random(points.size());
  PointCloud queries(max_query_count);
  for (std::size_t index = 0; index < max_query_count; ++index) {
    queries[index] =
        points[(index * points.size() + random.draw_index(points.size())) / max_query_count];
  }
  return queries;
}

bool is_inside_volume(const Point& point, const std::array<double, 3>& volume_m) {
  const auto [width, depth, height] = volume_m;
  return std::abs(point.x) <= width / 2 && std::abs(point.z) <= depth / 2 && point.y >= 0 &&
         point.y <= height;
}

double to_luma_psnr_db(double mean_squared_error) {
  if (mean_squared_error <= 0) return max_luma_psnr_db;
  return std::min(max_luma_psnr_db, 10 * std::log10(peak_luma * peak_luma / mean_squared_error));
}

double to_luma_squared_error(double psnr_db) {
  return peak_luma * peak_luma * std::pow(10, -psnr_db / 10);
}

void LabeledSamples::add_image(const LabeledImage& image, const std::array<double, 3>& volume_m) {
  PointCloud image_points;
  unproject_rig_image(image.image, image_points);
  for (std::size_t index = 0; index < image_points.size(); ++index) {
    const Point& point = image_points[index];
    if (is_inside_volume(point, volume_m)) {
      points.push_back(point);
      labels.push_back(image.labels[index]);
    }
  }
}

CaptureReference::CaptureReference(LabeledSamples samples, std::size_t max_query_count)
    : samples_(std::move(samples)), max_query_count_(max_query_count), index_(samples_.points) {
  PointCloud surface;
  surface.reserve(samples_.points.size());
  for (std::size_t index = 0; index < samples_.points.size(); ++index) {
    if (samples_.labels[index] == SampleLabel::Surface) surface.push_back(samples_.points[index]);
  }
  surface_queries_ = select_queries(surface, max_query_count_);
}

FrameQuality CaptureReference::measure_quality(std::span<const Point> decoded) const {
  if (decoded.empty() ? !surface_queries_.empty() : samples_.points.empty()) {
    return unmatched_frame_quality;
  }
  DirectedError from_samples;
  const PointIndex decoded_index(decoded);
  for (const Point& sample : surface_queries_) {
    const NearestPoint nearest = decoded_index.find_nearest(sample);
    from_samples.add_pair(sample, decoded[nearest.index], nearest.squared_distance);
  }
  DirectedError from_decoded;
  for (const Point& point : select_queries(decoded, max_query_count_)) {
    const NearestPoint nearest = index_.find_nearest(point);
    if (samples_.labels[nearest.index] != SampleLabel::Surface &&
        std::sqrt(nearest.squared_distance) <= max_represented_distance_m) {
      continue;
    }
    from_decoded.add_pair(samples_.points[nearest.index], point, nearest.squared_distance);
  }
  const FrameQuality first = from_samples.get_quality();
  const FrameQuality second = from_decoded.get_quality();
  return {.geometry_error_mm = std::max(first.geometry_error_mm, second.geometry_error_mm),
          .luma_psnr_db = std::min(first.luma_psnr_db, second.luma_psnr_db)};
}

std::size_t count_recalled_particles(std::span<const Point> particles,
                                     std::span<const Point> decoded) {
  if (particles.empty()) return 0;
  const PointIndex decoded_index(decoded);
  return std::ranges::count_if(particles, [&](const Point& particle) {
    return decoded_index.find_nearest(particle).squared_distance <=
           particle_recall_distance_m * particle_recall_distance_m;
  });
}

}  // namespace voxcast
