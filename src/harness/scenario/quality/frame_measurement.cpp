#include "harness/scenario/quality/frame_measurement.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "codec/decoder/upsampling_plan.h"
#include "codec/frame_decoder.h"
#include "codec/ladder.h"
#include "harness/scenario/quality/capture_reference.h"

namespace voxcast {

void QualityMean::add_quality(const FrameQuality& quality, double weight) {
  if (weight <= 0 && last_weight_ > 0) return;
  if (last_weight_ > 0 && (quality.geometry_error_mm != last_.geometry_error_mm ||
                           quality.luma_psnr_db != last_.luma_psnr_db))
    add_last_quality();
  last_ = quality;
  last_weight_ += weight;
}

FrameQuality QualityMean::get_mean() {
  if (weight_sum_ == 0) return last_;
  add_last_quality();
  return {std::sqrt(geometry_sum_ / weight_sum_), to_luma_psnr_db(luma_sum_ / weight_sum_)};
}

void QualityMean::add_last_quality() {
  geometry_sum_ += last_weight_ * last_.geometry_error_mm * last_.geometry_error_mm;
  luma_sum_ += last_weight_ * to_luma_squared_error(last_.luma_psnr_db);
  weight_sum_ += std::exchange(last_weight_, 0);
}

int count_decoded_layers(const DecodedSlices& slices) {
  int count = max_layer_count;
  while (count > 0 && slices[count - 1] == 0) --count;
  return count;
}

int count_decoded_layers(const DisplayRecord& frame) {
  int count = count_decoded_layers(frame.slices);
  for (const DecodedTile& tile : frame.tiles)
    count = std::max(count, count_decoded_layers(tile.slices));
  return count;
}

int compute_upsampled_percent(const FrameUnits& frame) {
  if (!frame.tiles.empty()) return 100;
  PointCounter counter;
  for (const FrameUnit& unit : frame.units) counter.add_unit(unit);
  const double coded_count = counter.count_points(1, counter.get_coarse_fraction());
  const double full_count =
      counter.count_points(typical_upsampling_factor, counter.get_coarse_fraction());
  const double point_count =
      frame.upsampling_depths ? estimate_point_count(frame) : frame.point_budget;
  if (point_count >= std::floor(full_count) || full_count == coded_count) return 100;
  return static_cast<int>(100 * std::max(point_count - coded_count, 0.0) /
                          (full_count - coded_count));
}

// The decoder follows its plan only while the points leave room for those of the later slices.
UpsamplingDepths plan_upsampling_depths(const FrameUnits& frame) {
  if (!frame.tiles.empty()) return frame.upsampling_depths.value_or(UpsamplingDepths());
  std::array<const FrameUnit*, max_slice_count> top_units{};
  const FrameUnit* trunk = &frame.units.front();
  for (const FrameUnit& unit : frame.units)
    (unit.slice_count > 1 ? top_units[unit.slice_index] : trunk) = &unit;
  const int slice_count = frame.units.back().slice_count;
  std::array<std::uint32_t, max_slice_count> trunk_point_counts{};
  trunk_point_counts.fill(trunk->point_count / slice_count);
  codec::UpsamplingPlan plan;
  plan.add_slices(frame, *trunk, std::span(trunk_point_counts).first(slice_count));
  plan.choose_levels(frame.point_budget);
  double spare_count = std::min<double>(frame.point_budget, get_max_point_count(frame));
  UpsamplingDepths depths{};
  for (int index = 0; index < slice_count; ++index) {
    const FrameUnit& unit = top_units[index] ? *top_units[index] : *trunk;
    double point_count = unit.point_count / (top_units[index] ? 1.0 : slice_count);
    while (unit.role.node_level - depths[index] > plan.get_level(index) &&
           typical_upsampling_factor * point_count + plan.count_later_points(index) <=
               spare_count) {
      point_count *= typical_upsampling_factor;
      ++depths[index];
    }
    spare_count -= point_count;
  }
  if (slice_count == 1) depths.fill(depths[0]);
  return depths;
}

FrameQuality FrameMeasurement::get_rung_quality(int layer_index, double upsampled_fraction) const {
  QualityMean mean;
  mean.add_quality(prefix_qualities[layer_index], upsampled_fraction);
  mean.add_quality(coded_qualities[layer_index], 1 - upsampled_fraction);
  return mean.get_mean();
}

FrameQuality FrameMeasurement::get_quality(const DecodedSlices& slices, const SliceLayout& layout,
                                           int upsampled_percent) const {
  if (slices[0] == 0) return unmatched_frame_quality;
  QualityMean mean;
  FrameQuality quality;
  unsigned previous_layers = 0;
  for (int slice = 0; slice < layout.slice_count; ++slice) {
    const unsigned layers = layout.get_slice_layers(slices, slice, prefix_qualities.size());
    if (std::exchange(previous_layers, layers) != layers) {
      const int top_layer = std::bit_width(layers) - 1;
      const int color_layer = std::bit_width(layers & ~geometry_layers) - 1;
      quality = get_rung_quality(top_layer, upsampled_percent / 100.0);
      // The rung of a geometry layer was measured with the track just below it.
      if (color_layer < top_layer - 1)
        quality.luma_psnr_db =
            get_rung_quality(color_layer, upsampled_percent / 100.0).luma_psnr_db;
    }
    mean.add_quality(quality, layout.point_fractions[slice]);
  }
  return mean.get_mean();
}

Result<FrameMeasurement> measure_frame(std::span<const SharedLayer> layers,
                                       const SceneGenerator& scene, double scene_time_s,
                                       std::span<const int> rig_indices) {
  LabeledSamples samples;
  for (const int rig_index : rig_indices) {
    samples.add_image(scene.render_labeled_image(rig_index, scene_time_s),
                      scene.get_description().volume_m);
  }
  const CaptureReference reference(std::move(samples));

  FrameMeasurement measurement;
  FrameDecoder decoder;
  PointCloud decoded;
  for (const SharedLayer& layer : layers) {
    if (layer->role.kind == LayerKind::Geometry)
      measurement.geometry_layers |= 1U << layer->layer_index;
    FrameUnits frame = make_frame_units(layers, Form::Key, layer->layer_index + 1);
    if (frame.units.back().layer_index < layer->layer_index) {
      measurement.prefix_qualities.push_back(measurement.prefix_qualities.back());
      measurement.coded_qualities.push_back(measurement.coded_qualities.back());
      continue;
    }
    VOXCAST_RETURN_IF_ERROR(decoder.decode(frame, decoded));
    measurement.prefix_qualities.push_back(reference.measure_quality(decoded));
    measurement.coded_qualities.push_back(measurement.prefix_qualities.back());
    if (layer->role.upsampling_depth == 0) continue;
    frame.point_budget = 0;
    VOXCAST_RETURN_IF_ERROR(decoder.decode(frame, decoded));
    measurement.coded_qualities.back() = reference.measure_quality(decoded);
  }
  const PointCloud particles = scene.get_particles(scene_time_s);
  measurement.particle_count = particles.size();
  measurement.recalled_particle_count = count_recalled_particles(particles, decoded);
  return measurement;
}

void ParticleRecall::add_frame(const FrameMeasurement& measurement) {
  particle_count_ += measurement.particle_count;
  recalled_particle_count_ += measurement.recalled_particle_count;
}

std::optional<double> ParticleRecall::get_fraction() const {
  if (particle_count_ == 0) return std::nullopt;
  return static_cast<double>(recalled_particle_count_) / particle_count_;
}

}  // namespace voxcast
