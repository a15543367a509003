// The FrameDecoder, for the instance in the decoder's worker.
#include <algorithm>
#include <span>

#include "codec/frame_decoder.h"
#include "decode_job.h"
#include "host_interface.h"

WASM_IMPORT("publishPoints")
void host_publish_points(const void* points, std::size_t point_count, double voxel_size,
                         std::uint32_t point_budget);

namespace voxcast {

// Calls publishPoints if it succeeds.
WASM_EXPORT("decodeFrame") bool decode_frame(const std::uint8_t* job, std::size_t size) {
  static FrameDecoder decoder;
  static PointCloud points;  // Only grows, so that no frame clears it.
  const FrameUnits frame = restore_decode_job({job, size});
  const Result<VoxelGrid> grid = read_voxel_grid(frame.units.front().payload);
  if (!grid) return false;
  points.resize(std::max(points.size(), get_max_point_count(frame)));
  const Result<std::size_t> point_count = decoder.decode(frame, std::span(points));
  if (!point_count) return false;
  host_publish_points(points.data(), *point_count, grid->voxel_size, frame.point_budget);
  return true;
}

}  // namespace voxcast
