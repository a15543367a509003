#pragma once

#include "codec/version1/subtree.h"
#include "core/points.h"

namespace voxcast::codec::version1 {

// Writes one point per node of a level. Returns the end of the output.
Point* write_nodes(const Level& nodes, NodeRange range, int level, const VoxelGrid& grid,
                   Point* output);

// Writes the get_point_count() points that subtree displays. Returns the end of the output.
Point* write_subtree(const Subtree& subtree, const VoxelGrid& grid, Point* output);

}  // namespace voxcast::codec::version1
