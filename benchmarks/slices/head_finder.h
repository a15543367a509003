#pragma once

#include "cut_planner.h"

namespace voxcast {

// Finds heads in the geometry of consecutive frames: balls of a head's size with nothing above
// them, little beside them, and a body below. The y axis points up.
class HeadFinder {
 public:
  // The nodes of node_level have an edge of about 32 mm.
  explicit HeadFinder(int node_level) : node_level_(node_level) {}

  // Returns the centers of the heads, in voxels.
  const std::vector<VoxelCoordinates>& find_heads(std::span<const codec::Position> nodes);

 private:
  int node_level_;
  std::vector<VoxelCoordinates> heads_;
};

}  // namespace voxcast
