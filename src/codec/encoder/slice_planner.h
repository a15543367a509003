#pragma once

#include "codec/octree/node_tree.h"
#include "codec/octree/slice_partition.h"

namespace voxcast::codec {

// Cuts the cells into about ideal_count compact slices of similar size. A slice predicts only from
// itself in the previous frame, so the result keeps as much of previous as still fits.
SlicePartition plan_slices(std::span<const Position> cells, int cell_level, double ideal_count,
                           const SlicePartition& previous);

}  // namespace voxcast::codec
