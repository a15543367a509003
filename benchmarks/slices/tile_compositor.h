#pragma once

#include "cut_planner.h"

namespace voxcast {

// Decides which source displays each cell of a frame: the first of the decoded tiles whose box
// holds it, or else the base layer. That is a function of the cell alone, so tiles of different
// plans may overlap or leave gaps, and each cell still has exactly one source.
class TileCompositor {
 public:
  static constexpr int base_layer = -1;

  // tile_boxes is in order of precedence. Their faces lie on cell boundaries.
  explicit TileCompositor(std::vector<codec::VoxelBox> tile_boxes)
      : tile_boxes_(std::move(tile_boxes)) {}

  // Returns an index into tile_boxes, or base_layer.
  int find_source(const VoxelCoordinates& voxel) const {
    const auto match = std::ranges::find_if(
        tile_boxes_, [&](const codec::VoxelBox& box) { return contains_voxel(box, voxel); });
    return match == tile_boxes_.end() ? base_layer : static_cast<int>(match - tile_boxes_.begin());
  }

 private:
  std::vector<codec::VoxelBox> tile_boxes_;
};

}  // namespace voxcast
