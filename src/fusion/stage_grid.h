#pragma once

#include <array>

#include "core/points.h"
#include "fusion/brick_layout.h"

namespace voxcast::fusion {

// The voxel grid of a stage. Voxel centers are at multiples of the voxel size. With a node_level,
// it is the grid of that level's octree nodes instead.
struct StageGrid {
  StageGrid(const std::array<double, 3>& volume_m, double voxel_size_m, int node_level = 0);

  VoxelGrid grid;
  Int4 extent;  // Voxels along each axis.
};

}  // namespace voxcast::fusion
