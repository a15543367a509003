#pragma once

#include <algorithm>
#include <array>

#include "codec/color/tile.h"
#include "codec/octree/node_tree.h"

// A region-adaptive hierarchical transform. A node's color is the mean of its leaves' colors, and
// the coefficient of a split is the upper side's mean minus the lower side's. Leaf counts are
// approximated by logarithms, which replaces divisions and square roots with byte shuffles.
namespace voxcast::codec {

// The children of a tile's nodes, at the index slot * tile_node_count + node.
template <typename Element>
struct alignas(64) TileSlots : std::array<Element, std::size_t{slot_count} * tile_node_count> {};

// The tiles of one level.
struct LevelShape {
  std::uint32_t get_tile_count() const {
    return (nodes->node_count + tile_node_count - 1) / tile_node_count;
  }
  NodeRange get_tile_nodes(std::uint32_t tile) const {
    return {tile * tile_node_count, std::min((tile + 1) * tile_node_count, nodes->node_count)};
  }

  // Calls visit(child, index in TileSlots) for each child of tile.
  [[gnu::always_inline]] void visit_children(std::uint32_t tile, const auto& visit) const {
    const NodeRange children = nodes->children.get_children(get_tile_nodes(tile));
    const std::uint8_t* indices = slot_indices.data();
#pragma GCC unroll 8
    for (std::size_t child = children.begin; child < children.end; ++child)
      visit(child, indices[child]);
  }

  const TreeLevel* nodes = nullptr;
  int min_log_weight = 0;  // See LevelSteps.
  AlignedBuffer<TileShape> tiles;
  AlignedBuffer<std::uint8_t> slot_indices;  // By child.
};

// The transform of some colors. A coefficient of a split that is not coded is arbitrary.
struct Coefficients {
  ColorVector mean{};
  std::array<AlignedBuffer<TileCoefficients>, max_level + 1> levels;  // Of the split nodes.
};

// The splits of a tree from its top level, the lowest with at most one node, down to leaf_level.
class ColorTransform {
 public:
  // tree must stay unchanged, except for its colors, while the transform is used.
  void assign_tree(const NodeTree& tree, int leaf_level);

  int get_top_level() const { return top_level_; }
  int get_leaf_level() const { return leaf_level_; }
  const LevelShape& operator[](int level) const { return levels_[level]; }

  // Transforms the colors of the nodes of level, and overwrites them and a tile of padding.
  void analyze_colors(int level, ColorVector* colors, Coefficients& coefficients) const;

 private:
  int top_level_ = 0, leaf_level_ = 0;
  std::array<LevelShape, max_level + 1> levels_;
  AlignedBuffer<ByteRow> log_weights_;
};

}  // namespace voxcast::codec
