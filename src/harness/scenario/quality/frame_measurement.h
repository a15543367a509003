#pragma once

#include <span>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/result.h"
#include "harness/scenario/metrics/quality_model.h"
#include "harness/scenario/quality/slice_layout.h"
#include "scene/scene_generator.h"

namespace voxcast {

// Returns the index after the highest layer that has a slice.
int count_decoded_layers(const DecodedSlices& slices);
int count_decoded_layers(const DisplayRecord& frame);  // In any tile.

// Returns which share of the points that upsampling could add the point budget of frame allows. A
// frame with tiles is scored by its depths instead.
int compute_upsampled_percent(const FrameUnits& frame);

// Returns how far the decoder upsamples each slice of frame within its point budget.
UpsamplingDepths plan_upsampling_depths(const FrameUnits& frame);

// Averages squared errors. The mean of equal qualities is exactly that quality.
class QualityMean {
 public:
  void add_quality(const FrameQuality& quality, double weight);
  FrameQuality get_mean();

 private:
  void add_last_quality();

  FrameQuality last_;
  double last_weight_ = 0;
  double geometry_sum_ = 0, luma_sum_ = 0, weight_sum_ = 0;
};

// The measured quality of one encoded frame.
struct FrameMeasurement {
  std::vector<FrameQuality> prefix_qualities;  // By the highest layer of a rung. Never empty.
  std::size_t particle_count = 0;
  std::size_t recalled_particle_count = 0;                       // With every layer.
  std::vector<FrameQuality> coded_qualities = prefix_qualities;  // The same without upsampling.
  LayerMask geometry_layers = 0;                                 // These have no colors.

  // Returns the quality of slices of a similar frame that has this layout. Where slices differ in
  // depth, squared errors are averaged by point count.
  FrameQuality get_quality(const DecodedSlices& slices, const SliceLayout& layout,
                           int upsampled_percent = 100) const;
  FrameQuality get_rung_quality(int layer_index, double upsampled_fraction) const;
};

// Decodes each rung of layers and compares it with what rig_indices captured at scene_time_s.
Result<FrameMeasurement> measure_frame(std::span<const SharedLayer> layers,
                                       const SceneGenerator& scene, double scene_time_s,
                                       std::span<const int> rig_indices);

class ParticleRecall {
 public:
  void add_frame(const FrameMeasurement& measurement);
  // Returns nothing if no frame had particles.
  std::optional<double> get_fraction() const;

 private:
  std::size_t particle_count_ = 0;
  std::size_t recalled_particle_count_ = 0;
};

}  // namespace voxcast
