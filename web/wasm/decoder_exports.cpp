// The FrameDecoder, for the instance in the decoder's worker.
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
  static PointCloud points;
  const FrameUnits frame = restore_decode_job({job, size});
  const Result<VoxelGrid> grid = read_voxel_grid(frame.units.front().payload);
  if (!grid || !decoder.decode(frame, points)) return false;
  host_publish_points(points.data(), points.size(), grid->voxel_size, frame.point_budget);
  return true;
}

}  // namespace voxcast
