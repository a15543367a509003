#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "cluster/membership.h"
#include "codec/frame_encoder.h"
#include "harness/scenario/quality/frame_measurement.h"
#include "scene/scene_description.h"

namespace voxcast {

// Everything that determines a ContentSample.
struct ContentSampleKey {
  SceneDescription scene;
  double frame_rate_hz = 30;
  int frame_index = 0;
  double voxel_size_m = 0.004;
  bool has_view_measurement = false;
  bool operator==(const ContentSampleKey&) const = default;
};

// One frame of a scene after the real fusion and codec, without overload.
struct ContentSample {
  FrameLayers layers;  // Never empty. Each reference_slices names only slices that this frame has.
  SliceLayout slice_layout;
  std::size_t rig_sample_count = 0;
  FrameMeasurement measurement;
  ViewMeasurement view_measurement;        // Empty unless the key asks for it.
  std::vector<std::uint8_t> patch_slices;  // Of view_measurement.
};

using SharedContentSample = std::shared_ptr<const ContentSample>;

// Computes each sample once, for any number of runs and threads.
class ContentSampleCache {
 public:
  Result<SharedContentSample> get_sample(const ContentSampleKey& key);

 private:
  struct Entry {
    ContentSampleKey key;
    std::once_flag is_computed;
    std::optional<Result<SharedContentSample>> sample;
  };

  std::mutex mutex_;
  std::list<Entry> entries_;
};

}  // namespace voxcast
