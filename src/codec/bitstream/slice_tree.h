#pragma once

#include <array>
#include <span>

#include "codec/encoded_frame.h"
#include "codec/octree/voxel_box.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

// The k-d tree whose leaves are the slices of a frame. Its cuts lie on cell boundaries.
namespace voxcast::codec {

// One index stays free for the isolated voxels.
inline constexpr int max_box_count = max_slice_count - 1;

// A tile's fine layers have this many slices even if it has one box, since a layer with a single
// slice would include the cells around the tile.
inline constexpr int min_tile_box_count = 2;

// The boxes of a frame's slices, by index. They cover the root's box without overlap.
struct SliceBoxes {
  SliceBoxes() {
    boxes.fill(empty_box);
    boxes[0] = {};
  }

  // Adds the nodes of level within each box to counts. No box may divide one of cells, whose
  // descendant counts are count_descendants(cell index).
  void count_nodes(std::span<const Position> cells, int cell_level, const auto& count_descendants,
                   std::span<std::uint32_t> counts) const {
    std::array<NodeBox, max_box_count> cell_boxes;
    for (int index = 0; index < count; ++index)
      cell_boxes[index] = boxes[index].get_nodes(cell_level);
    const auto begin = cell_boxes.begin(), end = begin + count;
    auto box = begin;
    for (std::uint32_t cell = 0; cell < cells.size(); ++cell) {
      const auto holds_cell = [&](const NodeBox& nodes) { return nodes.contains(cells[cell]); };
      // Consecutive cells are usually in one box.
      if (box == end || !holds_cell(*box)) box = std::find_if(begin, end, holds_cell);
      if (box != end) counts[box - begin] += count_descendants(cell);
    }
  }

  int count = 1;
  std::array<VoxelBox, max_box_count> boxes;  // An unused index has empty_box.
};

// A tree is a sequence of these in preorder: a cut is followed by its lower and upper subtree.
struct SliceTreeNode {
  static constexpr int leaf_axis = -1;

  int axis = leaf_axis;
  int value = 0;  // The coordinate of a cut in cells, or the index of a slice.
};

// Version 3 has the tree at the start of layer 1.
void write_slice_tree(std::span<const SliceTreeNode> nodes, ByteWriter writer);
// Fails reader if a cut is not within its node's box, or if an index is repeated or too large.
SliceBoxes read_slice_tree(ByteReader& reader, int cell_level, const VoxelBox& root_box = {});

// Version 2 has a balanced tree in the frame header, with its slices in order.
SliceBoxes read_version2_slices(ByteReader& reader, int cell_level, int max_count);

}  // namespace voxcast::codec
