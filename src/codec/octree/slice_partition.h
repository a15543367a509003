#pragma once

#include <algorithm>

#include "codec/encoded_frame.h"
#include "codec/octree/position.h"

namespace voxcast::codec {

// The voxels from min up to but excluding max. The default reaches far beyond the grid.
struct VoxelBox {
  std::array<int, 3> min{-unbounded, -unbounded, -unbounded}, max{unbounded, unbounded, unbounded};

  // margin enlarges the box on every side by that many nodes of level.
  bool contains(Position node, int level, int margin = 0) const {
    bool is_inside = true;
    for (int axis = 0; axis < 3; ++axis) {
      const int coordinate = get_coordinate(node, axis);
      is_inside &= coordinate >= (min[axis] >> level) - margin;
      is_inside &= coordinate < (max[axis] >> level) + margin;
    }
    return is_inside;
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
  std::array<Cut, max_slice_count - 1> cuts;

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
