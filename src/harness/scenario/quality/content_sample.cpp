#include "harness/scenario/quality/content_sample.h"

#include <algorithm>
#include <numeric>

#include "encoder/capture_encoder.h"
#include "harness/scenario/quality/view/view_samples.h"

namespace voxcast {
namespace {

// Frames encoded before the sampled one: the last is its reference, and the others settle the
// temporal state of fusion and motion search.
constexpr int warm_up_frame_count = 3;

// A sample stands for a run of frames, so in a simulation it is also its own reference.
SharedLayer restrict_reference_slices(const EncodedLayer& layer) {
  auto copy = std::make_shared<EncodedLayer>(layer);
  const SliceMask own_slices = get_first_slices(layer.slices.size());
  for (EncodedSlice& slice : copy->slices) slice.reference_slices &= own_slices;
  return copy;
}

Result<SharedContentSample> compute_sample(const ContentSampleKey& key) {
  const SceneGenerator scene(key.scene);
  CaptureEncoder encoder({.frame_rate_hz = key.frame_rate_hz,
                          .volume_m = key.scene.volume_m,
                          .voxel_size_m = key.voxel_size_m},
                         0);
  std::vector<int> rig_indices(key.scene.rig_count);
  std::iota(rig_indices.begin(), rig_indices.end(), 0);

  auto sample = std::make_shared<ContentSample>();
  std::vector<RigImage> images(rig_indices.size());
  for (int index = std::max(0, key.frame_index - warm_up_frame_count); index <= key.frame_index;
       ++index) {
    const double time_s = index / key.frame_rate_hz;
    for (const int rig : rig_indices) images[rig] = scene.render_image(rig, time_s);
    Result<FrameLayers> layers =
        encoder.encode_images(images, {.capture_time = ClusterTime(from_seconds(time_s))});
    VOXCAST_RETURN_IF_ERROR(layers);
    sample->layers = std::move(*layers);
  }
  for (const RigImage& image : images) sample->rig_sample_count += image.depths.size();

  Result<FrameMeasurement> measurement =
      measure_frame(sample->layers, scene, key.frame_index / key.frame_rate_hz, rig_indices);
  VOXCAST_RETURN_IF_ERROR(measurement);
  sample->measurement = std::move(*measurement);
  for (SharedLayer& layer : sample->layers) {
    sample->slice_layout.add_layer(*layer);
    layer = restrict_reference_slices(*layer);
  }
  if (key.has_view_measurement) {
    Result<ViewMeasurement> view_measurement = measure_view_errors(
        sample->layers, scene, key.frame_index / key.frame_rate_hz, rig_indices);
    VOXCAST_RETURN_IF_ERROR(view_measurement);
    sample->view_measurement = std::move(*view_measurement);
    sample->patch_slices = sample->view_measurement.assign_slices(sample->slice_layout);
  }
  return SharedContentSample(std::move(sample));
}

}  // namespace

Result<SharedContentSample> ContentSampleCache::get_sample(const ContentSampleKey& key) {
  std::unique_lock lock(mutex_);
  auto entry = std::ranges::find(entries_, key, &Entry::key);
  if (entry == entries_.end()) {
    entry = entries_.emplace(entry);
    entry->key = key;
  }
  lock.unlock();
  std::call_once(entry->is_computed, [&] { entry->sample = compute_sample(key); });
  return *entry->sample;
}

}  // namespace voxcast
