#pragma once

#include <vector>

#include "codec/version1/frame_tree.h"

namespace voxcast::codec::version1 {

// The offset from a child to its match in the reference frame, in child edges.
using MotionVector = std::array<std::int16_t, 3>;

// The blocks of a reference frame, sorted by position for each level.
class ReferenceIndex {
 public:
  struct Entry {
    Block block;
    const Subtree* subtree;
    SliceMask slice;
  };

  // tree must not change while the index is in use.
  void build_index(const FrameTree& tree);
  // Returns null if the reference has no such block.
  const Entry* find_block(int level, Position position) const;

 private:
  void add_subtree(const Subtree& subtree, int slice_index);

  std::array<std::vector<Entry>, max_level + 1> entries_;
  std::vector<Block> blocks_;
};

// The part of a reference frame that a delta form may read. A decoder that holds more ignores it.
struct ReferenceView {
  const ReferenceIndex* index = nullptr;
  int layer_index = 0;
  SliceMask slices = 0;
};

// A direct-mapped cache of 4 x 4 x 4 reference blocks of one level, which finds the child colors of
// a node from its position with one load.
class ReferenceWindow {
 public:
  void reset(const ReferenceView& view, int level);

  // Loads the reference blocks that block covers when moved by vector; with a margin, also one
  // more child in each positive direction. Returns their slices.
  SliceMask load_blocks(Position block, MotionVector vector, bool has_margin = false);

  // Only the low five bits of each coordinate count.
  static std::size_t get_cell_index(Position node) {
    return (node & make_position(31, 31, 31)) * (1ULL << 59 | 1ULL << 38 | 1ULL << 17) >> 49;
  }

  // Each cell points to a node's child colors, tile_size apart, or to zeros if it has no node.
  const PackedColor* const* get_cells() const { return cells_.data(); }

 private:
  static constexpr std::size_t cached_block_count = 64;
  struct CachedBlock {
    Position position = 0;
    std::uint32_t node_count = 0;
    SliceMask slice = 0;
  };
  void fill_block(std::size_t cache_index, Position block);

  ReferenceView view_;
  int level_ = 0;
  std::array<CachedBlock, cached_block_count> cached_blocks_;
  std::vector<const PackedColor*> cells_;
  std::vector<std::uint16_t> filled_cells_;  // For each cached block, the cells of its nodes.
};

}  // namespace voxcast::codec::version1
