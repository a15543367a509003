#pragma once

#include "cluster/membership.h"
#include "codec/frame_encoder.h"
#include "fusion/frame_fuser.h"

namespace voxcast {

// These layers have points of 16 mm or more, for which a subsample of the images serves as well as
// fusion does.
inline constexpr int max_unfused_layer_count = 6;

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

  // The two steps of encode_images(), which two threads may run concurrently on different frames.
  // The result of fuse_images() is valid until its next call.
  const FusedFrame& fuse_images(std::span<const RigImage> images,
                                const FrameParameters& parameters);
  Status encode_frame(const FusedFrame& frame, const FrameParameters& parameters,
                      const LayerCallback& emit_layer);

  // Returns the codec's input in the last call of encode_images(); there must have been one.
  const FusedFrame& get_fused_frame() const { return *fused_frame_; }

 private:
  FrameFuser fuser_;
  FrameEncoder encoder_;
  const FusedFrame* fused_frame_ = nullptr;
};

}  // namespace voxcast
