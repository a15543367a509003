#include "fusion/stage_grid.h"

#include <algorithm>
#include <cmath>

namespace voxcast::fusion {

StageGrid::StageGrid(const std::array<double, 3>& volume_m, double voxel_size_m, int node_level) {
  const auto count_voxels = [&](double length_m, int max_count) {
    return static_cast<int>(std::min<double>(std::round(length_m / voxel_size_m), max_count - 1));
  };
  const int half_width = count_voxels(volume_m[0] / 2, max_voxels_per_axis / 2);
  const int half_depth = count_voxels(volume_m[1] / 2, max_voxels_per_axis / 2);
  grid = {{-half_width * voxel_size_m, 0, -half_depth * voxel_size_m}, voxel_size_m};
  extent =
      Int4{2 * half_width, count_voxels(volume_m[2], max_voxels_per_axis), 2 * half_depth, 0} + 1;
  const int node_edge = 1 << node_level;
  for (double& origin : grid.origin) origin += voxel_size_m * (node_edge - 1) / 2;
  grid.voxel_size *= node_edge;
  extent = (extent + node_edge - 1) >> node_level;
}

}  // namespace voxcast::fusion
