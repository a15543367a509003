#pragma once

#include "codec/octree/node_tree.h"

// A region-adaptive hierarchical transform. A node's color is the mean of its leaves' colors. Its
// children are split along x, each half along y, and each quarter along z; a split whose two sides
// both have a child has one coefficient, the upper side's mean minus the lower side's. A node with
// N children has N - 1 such splits, so those of node I start at index first_children[I] - I.
namespace voxcast::codec {

inline constexpr int max_split_count = slot_count - 1;

// The slots on each side of a split.
struct SplitSides {
  std::uint8_t lower = 0, upper = 0;
};

// Returns the splits of a node that have a coefficient, in coding order, and then empty ones.
constexpr std::array<SplitSides, max_split_count> find_splits(int occupancy) {
  constexpr SplitSides all_splits[] = {{0x0f, 0xf0}, {0x03, 0x0c}, {0x30, 0xc0}, {0x01, 0x02},
                                       {0x04, 0x08}, {0x10, 0x20}, {0x40, 0x80}};
  std::array<SplitSides, max_split_count> splits;
  for (int count = 0; SplitSides sides : all_splits) {
    sides.lower &= occupancy;
    sides.upper &= occupancy;
    if (sides.lower != 0 && sides.upper != 0) splits[count++] = sides;
  }
  return splits;
}

inline NodeRange get_split_range(const TreeLevel& level, NodeRange nodes) {
  const NodeRange children = level.children.get_children(nodes);
  return {children.begin - nodes.begin, children.end - nodes.end};
}

// The quantizer step halves with every eighth class, so that each coefficient has the same effect
// on the squared error of the leaves.
inline constexpr int weight_class_count = 96;

struct SplitWeight {
  std::int16_t upper_share;  // Of the leaves; 15 fraction bits.
  std::uint16_t weight_class;
};

// The splits of all nodes of one level.
class LevelSplits {
 public:
  // leaf_counts holds those of the children, unless the children are the leaves. It receives those
  // of the nodes.
  void assign_level(const TreeLevel& nodes, bool has_leaf_children, std::uint32_t* leaf_counts);

  std::uint32_t get_count() const { return count_; }
  const SplitWeight* get_weights() const { return weights_.data(); }

  // colors holds those of the children, and receives those of the nodes.
  void analyze_colors(const TreeLevel& nodes, ColorVector* colors, ColorVector* coefficients) const;
  // The inverse, from nodes.colors.
  void synthesize_colors(const TreeLevel& nodes, const ColorVector* coefficients,
                         ColorVector* child_colors) const;

 private:
  std::uint32_t count_ = 0;
  // 8 times the index of the lower side's first child, plus the distance to the upper side's.
  AlignedBuffer<std::uint32_t> child_pairs_;
  AlignedBuffer<SplitWeight> weights_;
};

// The transform of some colors.
struct Coefficients {
  ColorVector mean{};
  std::array<AlignedBuffer<ColorVector>, max_level + 1> levels;  // By the level of the split nodes.
};

// The splits of a tree from its top level, the lowest with at most one node, down to leaf_level.
class ColorTransform {
 public:
  // tree must stay unchanged, except for its colors, while the transform is used.
  void assign_tree(const NodeTree& tree, int leaf_level);

  int get_top_level() const { return top_level_; }
  int get_leaf_level() const { return leaf_level_; }
  const LevelSplits& operator[](int level) const { return levels_[level]; }

  // Transforms the colors of the nodes of level, and overwrites them.
  void analyze_colors(int level, ColorVector* colors, Coefficients& coefficients) const;

 private:
  const NodeTree* tree_ = nullptr;
  int top_level_ = 0, leaf_level_ = 0;
  std::array<LevelSplits, max_level + 1> levels_;
  AlignedBuffer<std::uint32_t> leaf_counts_;
};

}  // namespace voxcast::codec
