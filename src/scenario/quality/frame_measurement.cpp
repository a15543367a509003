#include "scenario/quality/frame_measurement.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "codec/frame_decoder.h"
#include "scenario/quality/capture_reference.h"

namespace voxcast {

void SliceLayout::add_layer(const EncodedLayer& layer) {
  if (layer.slices.size() <= 1 || layer.layer_index > first_sliced_layer) return;
  first_sliced_layer = layer.layer_index;
  slice_count = static_cast<int>(layer.slices.size());
  float point_count = 0;
  for (const EncodedSlice& slice : layer.slices) point_count += slice.point_count;
  for (int index = 0; index < slice_count; ++index) {
    point_fractions[index] = layer.slices[index].point_count / std::max(point_count, 1.0F);
  }
}

int count_decoded_layers(const DecodedSlices& slices) {
  int count = max_layer_count;
  while (count > 0 && slices[count - 1] == 0) --count;
  return count;
}

FrameQuality FrameMeasurement::get_quality(const DecodedSlices& slices,
                                           const SliceLayout& layout) const {
  const int layer_count = std::min<int>(count_decoded_layers(slices), prefix_qualities.size());
  if (layer_count == 0) return unmatched_frame_quality;
  if (layer_count <= layout.first_sliced_layer ||
      std::popcount(slices[layer_count - 1]) >= layout.slice_count) {
    return prefix_qualities[layer_count - 1];
  }
  double squared_geometry_error = 0;
  double squared_luma_error = 0;
  for (int slice = 0; slice < layout.slice_count; ++slice) {
    int depth = layout.first_sliced_layer;
    while (depth < layer_count && (slices[depth] >> slice & 1) != 0) ++depth;
    const FrameQuality& quality = depth > 0 ? prefix_qualities[depth - 1] : unmatched_frame_quality;
    const double weight = layout.point_fractions[slice];
    squared_geometry_error += weight * quality.geometry_error_mm * quality.geometry_error_mm;
    squared_luma_error += weight * to_luma_squared_error(quality.luma_psnr_db);
  }
  return {std::sqrt(squared_geometry_error), to_luma_psnr_db(squared_luma_error)};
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
  for (int layer_count = 1; layer_count <= std::ssize(layers); ++layer_count) {
    VOXCAST_RETURN_IF_ERROR(
        decoder.decode(make_frame_units(layers, Form::Key, layer_count), decoded));
    measurement.prefix_qualities.push_back(reference.measure_quality(decoded));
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
