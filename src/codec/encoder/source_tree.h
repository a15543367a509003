#pragma once

#include <span>
#include <vector>

#include "codec/aligned_buffer.h"
#include "codec/bitstream/isolated_voxels.h"
#include "codec/encoder/cell_sorter.h"
#include "codec/frame_encoder.h"
#include "codec/octree/voxel_box.h"

namespace voxcast::codec {

// Siblings are consecutive. Below min_cell_level, there are unused indices between groups of cells
// that different tasks built.
struct SourceLevel {
  std::uint32_t node_count = 0;
  AlignedBuffer<PackedColor> colors;  // The unweighted mean of the children's colors.
  AlignedBuffer<std::uint8_t> occupancy;
  AlignedBuffer<std::uint32_t> first_children;
};

// The encoder's input as an exact octree, each level in Morton order.
struct SourceTree {
  // Calls visit(index, position) for the nodes of descendant_level below one node of level.
  void visit_descendants(int level, std::uint32_t node, Position position, int descendant_level,
                         const auto& visit) const {
    if (level == descendant_level) return visit(node, position);
    std::uint32_t child = levels[level].first_children[node];
    for (unsigned slots = levels[level].occupancy[node]; slots != 0; slots &= slots - 1) {
      visit_descendants(level - 1, child++, 2 * position + slot_offsets[std::countr_zero(slots)],
                        descendant_level, visit);
    }
  }

  std::array<SourceLevel, max_level + 1> levels;
  int root_level = 0;  // It has no node if the frame is empty.
  Position root_position = 0;
  // Sparse content that the octree omits so that its cells fit the base layer; in Morton order.
  std::vector<MortonVoxel> isolated_voxels;
};

class SourceTreeBuilder {
 public:
  // The result is valid until the next call. An empty parallel_for builds it as one task.
  // It has the voxels within box, and the surfaces in the ring of nodes of cell_level around that.
  const SourceTree& build_tree(std::span<const Voxel> voxels, const VoxelBox& box, int cell_level,
                               std::size_t max_base_layer_size, const ParallelFor& parallel_for);

 private:
  using NodeCounts = std::array<std::uint32_t, min_cell_level + 1>;

  void select_cells(const VoxelBox& box, int cell_level, std::size_t max_base_layer_size);
  // Requires the occupancy of nodes, and the colors of their children from first_child on.
  void complete_nodes(int level, NodeRange nodes, std::uint32_t first_child);
  NodeCounts build_cells(std::size_t first_cell, std::size_t end_cell);
  void build_coarse_levels(int min_root_level);

  SourceTree tree_;
  CellSorter sorter_;
  std::vector<Cell> cells_;  // Those of the octree.
  std::vector<MortonCode> codes_;
};

}  // namespace voxcast::codec
