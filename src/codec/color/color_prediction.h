#pragma once

#include "codec/octree/node_tree.h"

// Predicts the colors of children from the gradient between their parent's face neighbors. In each
// function, nodes has colors, neighbors and children.
namespace voxcast::codec {

void interpolate_child_colors(const TreeLevel& nodes, ColorVector* child_colors,
                              const Executor& executor = {});

// Colors one set of children of node_count nodes from another: each child in destination gets the
// color of the nearest children of the same node in source.
void transfer_child_colors(std::uint32_t node_count, const Refinement& source,
                           const ColorVector* source_colors, const Refinement& destination,
                           ColorVector* destination_colors);

}  // namespace voxcast::codec
