#pragma once

#include <algorithm>

#include "codec/encoded_frame.h"
#include "codec/octree/position.h"

namespace voxcast::codec {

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
  std::array<int, 3> min{-unbounded, -unbounded, -unbounded}, max{unbounded, unbounded, unbounded};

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

  static constexpr int unbounded = 1 << 24;
};

// Cuts space into the boxes of the slices, as a k-d tree. The box of N slices is cut into N / 2
// lower and the remaining upper ones; cuts[S] is the plane between slices S and S + 1.
struct SlicePartition {
  struct Cut {
    int axis = 0;
    int coordinate = 0;  // In voxels; a multiple of a cell's edge.
  };

  int slice_count = 1;
  std::array<Cut, max_version2_slice_count - 1> cuts;

  VoxelBox get_box(int slice_index) const {
    VoxelBox box;
    for (int begin = 0, end = slice_count; end - begin > 1;) {
      const int middle = begin + (end - begin) / 2;
      const auto [axis, coordinate] = cuts[middle - 1];
      const int plane = std::clamp(coordinate, box.min[axis], box.max[axis]);
      (slice_index < middle ? box.max : box.min)[axis] = plane;
      (slice_index < middle ? end : begin) = middle;
    }
    return box;
  }
};

}  // namespace voxcast::codec
