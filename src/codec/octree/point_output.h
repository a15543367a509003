#pragma once

#include "codec/octree/node_tree.h"
#include "core/points.h"

namespace voxcast::codec {

// Maps the coordinates of one level to the centers of its cubes: coordinate * scale + offset.
struct LevelTransform {
  LevelTransform(const VoxelGrid& grid, int level)
      : scale(static_cast<float>(grid.voxel_size * (1 << level))), size_log2(level) {
    const double center_offset = grid.voxel_size * (((1 << level) - 1) / 2.0);
    for (int axis = 0; axis < 3; ++axis) {
      offsets[axis] = static_cast<float>(grid.origin[axis] + center_offset);
    }
  }
  float scale;
  std::array<float, 3> offsets;
  std::uint32_t size_log2;
};

// Writes nodes.node_count points.
void write_points(const TreeLevel& nodes, const LevelTransform& transform, Point* output,
                  const Executor& executor = {});

}  // namespace voxcast::codec
