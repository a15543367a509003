#include "measurement.h"

#include <fmt/core.h>
#include <hwy/targets.h>

#include "codec/voxelize.h"
#include "formats/ply.h"
#include "formats/vxc_grid.h"

namespace voxcast {

double FrameTimes::get_typical_milliseconds() const {
  double sum_ms = 0;
  for (const auto& [frame_index, times_ms] : times_ms_) {
    std::vector<double> sorted_ms = times_ms;
    std::ranges::sort(sorted_ms);
    sum_ms += sorted_ms[(sorted_ms.size() - 1) / 2];
  }
  return sum_ms / times_ms_.size();
}

void print_metrics_table(std::string_view index_name, const std::vector<Metrics>& rows) {
  fmt::print("\n{:>6}", index_name);
  for (const auto& [name, value] : rows[0]) fmt::print("  {}", name);
  for (int row_number = 0; const Metrics& row : rows) {
    fmt::print("\n{:6}", ++row_number);
    for (const auto& [name, value] : row)
      fmt::print("  {:{}.{}f}", value, name.size(), value < 100 ? 2 : 0);
  }
  fmt::print("\n");
}

void limit_simd_width(int bit_count) {
  hwy::DisableTargets((bit_count < 512 ? HWY_AVX3 | HWY_AVX3_DL : 0) |
                      (bit_count < 256 ? HWY_AVX2 : 0));
}

VoxelFrames read_voxel_frames(std::span<const std::filesystem::path> inputs) {
  std::vector<PointCloud> clouds;
  VoxelSizeEstimator estimator;
  for (const std::filesystem::path& path : get_or_throw(list_ply_files(inputs))) {
    estimator.add_cloud(clouds.emplace_back(get_or_throw(read_ply_file(path)).points));
  }
  // The cloud starts in the grid's first 1024^3 voxels, because Draco pays for unused high bits.
  VoxelGrid grid{{HUGE_VAL, HUGE_VAL, HUGE_VAL}, estimator.estimate_voxel_size()};
  const double alignment = 1024 * grid.voxel_size;
  for (const PointCloud& cloud : clouds) {
    for (const Point& point : cloud) {
      for (int axis = 0; const float coordinate : {point.x, point.y, point.z}) {
        grid.origin[axis] =
            std::min(grid.origin[axis], std::floor(coordinate / alignment) * alignment);
        ++axis;
      }
    }
  }
  VoxelFrames frames;
  for (const PointCloud& cloud : clouds) {
    if (cloud.empty()) throw std::runtime_error("a frame has no points");
    frames.push_back(voxelize_points(cloud, grid).voxels);
    if (frames.back().size() < cloud.size())
      throw std::runtime_error("the frames span more than 65536 voxels");
  }
  return frames;
}

}  // namespace voxcast
