#pragma once

#include "codec/motion/node_locator.h"
#include "codec/octree/node_tree.h"

namespace voxcast::codec {

// Gives each of nodes the mean color of the nearest source nodes of the same level, unless none of
// them touches it at a face or an edge. locator has no nodes before and after.
void resample_colors(std::span<const Position> source_positions, const ColorVector* source_colors,
                     NodeLocator& locator, TreeLevel& nodes);

}  // namespace voxcast::codec
