#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "codec/bitstream/frame_header.h"
#include "codec/octree/node_tree.h"

namespace voxcast::codec {

// The parts of one stream's frame that tiles of a higher precedence display instead. A node is
// hidden if a box holds its center. That depends on its position alone, so tiles of different plans
// may overlap or leave gaps, and each cell still has exactly one source.
class HiddenBoxes {
 public:
  void clear_boxes() { boxes_.clear(); }
  // Adds the box of tile, converted to the voxels of grid.
  void add_tile(const FrameHeader& tile, const VoxelGrid& grid);

  bool overlaps_box(const VoxelBox& box) const;
  std::uint32_t count_visible_nodes(const TreeLevel& nodes, int level) const;
  // Afterwards, nodes has only its positions and colors.
  void remove_nodes(TreeLevel& nodes, int level) const;

 private:
  // likely_index is that of the box that hid the previous node.
  bool hides_node(Position node, int level, std::size_t& likely_index) const;

  std::vector<VoxelBox> boxes_;
};

}  // namespace voxcast::codec
