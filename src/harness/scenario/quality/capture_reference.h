#pragma once

#include <span>
#include <vector>

#include "harness/scenario/metrics/quality_model.h"
#include "harness/scenario/quality/point_index.h"
#include "scene/scene_generator.h"

namespace voxcast {

// The scores of identical colors, and of a frame that shows nothing of what was captured.
inline constexpr double max_luma_psnr_db = 100;
inline constexpr FrameQuality unmatched_frame_quality = {.geometry_error_mm = 10'000,
                                                         .luma_psnr_db = 0};

inline constexpr double peak_luma = 255;

// ITU-R BT.709.
double compute_luma(Color color);
double to_luma_psnr_db(double mean_squared_error);
double to_luma_squared_error(double psnr_db);

// Stratified sampling: one random point from each of max_query_count equal ranges.
PointCloud select_queries(std::span<const Point> points, std::size_t max_query_count);
bool is_inside_volume(const Point& point, const std::array<double, 3>& volume_m);

// The rig samples of one capture that lie in the stage's volume, with what each of them is.
struct LabeledSamples {
  PointCloud points;
  std::vector<SampleLabel> labels;

  void add_image(const LabeledImage& image, const std::array<double, 3>& volume_m);
};

// Measures decoded frames against one capture.
class CaptureReference {
 public:
  // max_query_count applies to each direction. With the default, luma varies by up to 0.7 dB
  // between subsets.
  explicit CaptureReference(LabeledSamples samples, std::size_t max_query_count = 4096);

  // Returns the worse of the two directions for geometry, and likewise for luma. Each direction
  // pairs a random subset of one cloud with their exact nearest neighbors in the whole other cloud.
  // Outliers and particles are ignored, and so are the decoded points that represent them.
  FrameQuality measure_quality(std::span<const Point> decoded) const;

 private:
  LabeledSamples samples_;
  std::size_t max_query_count_;
  PointIndex index_;
  PointCloud surface_queries_;  // The same for every frame, so differences have little noise.
};

// Counts the particles that have a decoded point within 10 mm.
std::size_t count_recalled_particles(std::span<const Point> particles,
                                     std::span<const Point> decoded);

}  // namespace voxcast
