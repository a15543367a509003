#pragma once

#include "formats/ply_sequence.h"
#include "formats/vxc_conversion.h"

namespace voxcast {

inline Error prepend_path(const std::filesystem::path& path, const Error& error) {
  return make_error(error.code, path.string() + ": " + error.message);
}

struct EncodedCloud {
  FrameLayers layers;
  std::size_t point_count = 0, non_finite_count = 0, clipped_color_count = 0;
  std::string warning;
  CoordinateOffset offset{};
};

// A key frame and the deltas that follow it.
using EncodedChain = std::vector<EncodedCloud>;

// Encodes up to options.keyframe_interval frames from first_index on. With options.bitrate_mbps,
// that takes several passes. options.voxel_size must be set. report_progress receives increments
// that add up to the number of frames.
Result<EncodedChain> encode_chain(const PlySequence& sequence, std::size_t first_index,
                                  const VxcEncodeOptions& options,
                                  const std::function<void(double)>& report_progress);

}  // namespace voxcast
