#pragma once

#include <span>

#include "codec/octree/position.h"

namespace voxcast::codec {

// Nodes of one octree level, as the input of the upsampler and of the occupancy coder.
struct LevelNodes {
  int level = 1;  // At least 1; the children of level 1 are voxels.
  // Distinct, in any order. The encoder and the decoder must use the same order.
  std::span<const Position> positions;
  // Further nodes of the level, such as those of other slices, which serve only as neighbors. May
  // include positions. Each one outside the bounding box of positions costs about 1 ns.
  std::span<const Position> surroundings = {};
};

}  // namespace voxcast::codec
