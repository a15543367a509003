#pragma once

#include <algorithm>
#include <array>

#include "codec/octree/position.h"

namespace voxcast::codec {

using VoxelCoordinates = std::array<int, 3>;

// A box in the coordinates of one level above 0.
struct NodeBox {
  bool contains(Position node) const {
    // A coordinate has 15 bits. The bit above it survives a subtraction of at most its value.
    constexpr Position guards = make_position(0x8000, 0x8000, 0x8000);
    return (((node | guards) - min) & ~((node | guards) - end) & guards) == guards;
  }

  Position min = 0, end = 0;
};

// The voxels from min up to but excluding max. The default reaches far beyond the grid.
struct VoxelBox {
  VoxelCoordinates min{-unbounded, -unbounded, -unbounded}, max{unbounded, unbounded, unbounded};

  // margin enlarges the box on every side by that many nodes of level.
  NodeBox get_nodes(int level, int margin = 0) const {
    NodeBox box;
    for (int axis = 0; axis < 3; ++axis) {
      box.min |= static_cast<Position>(std::clamp((min[axis] >> level) - margin, 0, 0x8000))
                 << 16 * axis;
      box.end |= static_cast<Position>(std::clamp((max[axis] >> level) + margin, 0, 0x8000))
                 << 16 * axis;
    }
    return box;
  }

  bool contains_voxel(const VoxelCoordinates& voxel) const {
    for (int axis = 0; axis < 3; ++axis) {
      if (voxel[axis] < min[axis] || voxel[axis] >= max[axis]) return false;
    }
    return true;
  }

  bool operator==(const VoxelBox&) const = default;

  static constexpr int unbounded = 1 << 24;
};

// Is not even near any node.
inline constexpr VoxelBox empty_box{.max = VoxelBox().min};

}  // namespace voxcast::codec
