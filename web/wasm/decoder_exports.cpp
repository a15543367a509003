// The FrameDecoder, for the instance in each decoder's worker, and the merging of their parts.
#include <cstring>
#include <span>

#include "codec/frame_decoder.h"
#include "decode_job.h"
#include "host_interface.h"

WASM_IMPORT("publishPart")
void host_publish_part(const void* points, std::size_t point_count, const void* runs,
                       std::size_t runs_size, double voxel_size, std::uint32_t point_budget);
WASM_IMPORT("selectPoints")
void host_select_points(std::uint32_t part_index, std::uint32_t offset, std::uint32_t point_count);

namespace voxcast {

// Calls publishPart if it succeeds. part_index and part_count are the same in every call.
WASM_EXPORT("decodePart")
bool decode_part(const std::uint8_t* job, std::size_t size, int part_index, int part_count) {
  static FrameDecoder decoder({part_index, part_count});
  static DecodedPart part;
  const FrameUnits frame = restore_decode_job({job, size});
  const Result<VoxelGrid> grid = read_voxel_grid(frame.units.front().payload);
  if (!grid || !decoder.decode_part(frame, part)) return false;
  host_publish_part(part.points.data(), part.count_points(), part.runs.data(),
                    std::span(part.runs).size_bytes(), grid->voxel_size, frame.point_budget);
  return true;
}

// Takes the runs of all parts. If it succeeds, calls selectPoints in the order of the frame.
WASM_EXPORT("mergeParts") bool merge_parts(const std::uint8_t* bytes, std::size_t size) {
  std::vector<PointRun> runs(size / sizeof(PointRun));
  std::memcpy(runs.data(), bytes, std::span(runs).size_bytes());
  const Result<std::vector<PointRun>> selected_runs = select_point_runs(runs);
  if (!selected_runs) return false;
  for (const PointRun& run : *selected_runs)
    host_select_points(run.part_index, run.offset, run.point_count);
  return true;
}

}  // namespace voxcast
