#pragma once

#include "codec/frame_decoder.h"
#include "codec/frame_encoder.h"

namespace voxcast {

inline constexpr double min_luma_psnr_db = 38;

// A FrameEncoder for the top rung whose frames have min_luma_psnr_db, if the options give at least
// the default quality. The codec reaches that on average, but not on few points or regular
// patterns. Such a frame is encoded again, as a key frame with finer steps.
class VerifiedFrameEncoder {
 public:
  explicit VerifiedFrameEncoder(const FrameEncoderOptions& options)
      : options_(options), encoder_(options) {}

  Result<FrameLayers> encode_frame(std::span<const Voxel> voxels, const VoxelGrid& grid,
                                   const FrameParameters& parameters);

 private:
  void restart_encoder(int step_reduction);

  FrameEncoderOptions options_;
  FrameEncoder encoder_;
  FrameDecoder decoder_;
  PointCloud decoded_points_;
  int step_reduction_ = 0;               // In step codes.
  std::size_t refined_voxel_count_ = 0;  // Of the frame that needed step_reduction_.
};

}  // namespace voxcast
