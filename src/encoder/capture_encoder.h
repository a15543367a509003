#pragma once

#include <atomic>
#include <optional>

#include "cluster/membership.h"
#include "codec/frame_encoder.h"
#include "fusion/frame_fuser.h"

namespace voxcast {

// These layers have points of 16 mm or more, for which a subsample of the images serves as well as
// fusion does.
inline constexpr int max_unfused_layer_count = 4;
// These layers of a tile have points of 4 mm or more, so smaller voxels need not be fused.
inline constexpr int max_coarse_layer_count = 9;
// A pipeline does not start a frame's fine layers once it has a frame that was captured this much
// later: no viewer could use them.
inline constexpr Duration max_fine_layer_lag = 210ms;

// Fuses and encodes a stage's images on the calling thread, with the settings of a live encoder.
class CaptureEncoder {
 public:
  CaptureEncoder(const StageRecord& stage, StreamId stream_id,
                 const ParallelFor& parallel_for = {});

  Status encode_images(std::span<const RigImage> images, const FrameParameters& parameters,
                       const LayerCallback& emit_layer);
  // The same, with the layers collected.
  Result<FrameLayers> encode_images(std::span<const RigImage> images,
                                    const FrameParameters& parameters);

  // See FrameFuser::prepare_image().
  void prepare_image(RigImage image) {
    (is_coarse_ ? *coarse_fuser_ : fuser_).prepare_image(std::move(image));
  }
  // The two steps of encode_images().
  FusedFrame fuse_images(std::span<const RigImage> images, const FrameParameters& parameters,
                         std::vector<Voxel> recycled_voxels = {});
  Status encode_frame(const FusedFrame& frame, const FrameParameters& parameters,
                      const LayerCallback& emit_layer);
  // The first part of encode_frame(); see FrameEncoder::encode_base_layer().
  Result<FineLayerJob> encode_base_layer(const FusedFrame& frame, const FrameParameters& parameters,
                                         const LayerCallback& emit_layer);

 private:
  FrameFuser fuser_;
  std::optional<FrameFuser> coarse_fuser_;  // For voxels of under 4 mm.
  std::atomic<bool> is_coarse_ = false;     // The last fused frame was.
  FrameEncoder encoder_;
};

}  // namespace voxcast
