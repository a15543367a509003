#include "calibration/rig_defect_detector.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr float max_aligned_distance_m = 0.007F;
// The patches of coarse images span a limb's curvature, so their distance is never small.
constexpr float max_aligned_distance_pixels = 0.5F;
constexpr int min_distant_frame_count = 3;
// Noise leaves a few samples of a removed background.
constexpr std::size_t min_median_sample_count = 200, max_empty_sample_percent = 1;
constexpr int min_empty_frame_count = 10;

float compute_pixel_size_m(const RigImage& image) {
  if (image.depths.empty()) return 0;
  double depth_sum = 0;
  for (const std::uint16_t depth : image.depths) depth_sum += depth;
  const double mean_depth = depth_sum / static_cast<double>(image.depths.size());
  return static_cast<float>(mean_depth * image.calibration.depth_unit_m /
                            image.calibration.focal_x);
}

}  // namespace

std::size_t compute_median_sample_count(std::span<const RigImage* const> images) {
  std::vector<std::size_t> counts;
  for (const RigImage* image : images) counts.push_back(image->depths.size());
  std::ranges::sort(counts);
  return counts.empty() ? 0 : counts[counts.size() / 2];
}

RigDefect RigDefectDetector::add_frame(const RigImage& image,
                                       std::optional<float> surface_distance_m,
                                       std::size_t median_sample_count) {
  if (surface_distance_m) {
    const float max_distance_m =
        std::max(max_aligned_distance_m, max_aligned_distance_pixels * compute_pixel_size_m(image));
    distant_frame_count_ = *surface_distance_m > max_distance_m ? distant_frame_count_ + 1 : 0;
  }
  if (median_sample_count >= min_median_sample_count) {
    const bool is_empty =
        100 * image.depths.size() < max_empty_sample_percent * median_sample_count;
    empty_frame_count_ = is_empty ? empty_frame_count_ + 1 : 0;
  }
  if (empty_frame_count_ >= min_empty_frame_count) return RigDefect::Empty;
  return distant_frame_count_ >= min_distant_frame_count ? RigDefect::Misaligned : RigDefect::None;
}

}  // namespace voxcast
