#pragma once

#include <functional>
#include <memory>
#include <span>

#include "codec/encoded_frame.h"
#include "codec/limits.h"
#include "core/points.h"
#include "core/result.h"

namespace voxcast {

// Calls task(0) to task(task_count - 1), on any threads, and returns when all have finished.
using ParallelFor = std::function<void(int task_count, const std::function<void(int)>& task)>;

// Called on the thread that called FrameEncoder::encode, once per layer, in order.
using LayerCallback = std::function<void(SharedLayer)>;

using FrameLayers = std::vector<SharedLayer>;

struct FrameEncoderOptions {
  StreamId stream_id = 0;
  // Color quality, 1 to 100. The geometry of the top layer is lossless at every quality.
  int quality = default_quality;
  // The base layer's payload never exceeds this many bytes; at least min_base_layer_cap.
  std::size_t max_base_layer_size = default_base_layer_cap;
  // Above this share of max_base_layer_size, the base layer's colors get coarser as long as they
  // stay usable. The next layer corrects them, which adds about 3% to a frame's bytes.
  double base_layer_target_fraction = 1;
  // Smaller slices give more parallelism and finer view-dependent detail, and cost more bytes.
  std::size_t voxels_per_slice = 40'000;
  // The levels of a slice get delta forms only while they are expected to save this share of the
  // bytes. A delta form doubles a level's encoding time and adds about 80% to its decoding time.
  double min_delta_saving = 0;
  // Empty: all work runs on the calling thread. The output is the same either way.
  ParallelFor parallel_for;
};

struct FrameParameters {
  ClusterTime capture_time;
  int layer_limit = max_layer_count;  // Higher layers are not computed.
  bool key_only = false;              // Skips motion search and delta forms.
};

// Encodes the frames of one stream. The delta forms of a frame refer to the frame encoded before
// it; a change of the voxel grid or a capture time that does not increase yields key forms only.
class FrameEncoder {
 public:
  explicit FrameEncoder(FrameEncoderOptions options = {});
  FrameEncoder(FrameEncoder&&) noexcept;
  FrameEncoder& operator=(FrameEncoder&&) noexcept;
  ~FrameEncoder();

  // voxels may be in any order; the colors of duplicates are averaged. On an error (an invalid
  // option, or more than max_frame_point_count voxels) no layer is emitted.
  Status encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                const FrameParameters& parameters, const LayerCallback& emit_layer);

  // The same, with the layers collected.
  Result<FrameLayers> encode(std::span<const Voxel> voxels, const VoxelGrid& grid,
                             const FrameParameters& parameters);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace voxcast
