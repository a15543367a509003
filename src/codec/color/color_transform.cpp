#include "codec/color/color_transform.h"

#include <algorithm>
#include <cstring>

namespace voxcast::codec {
namespace {

// Returns 16 * log2(value), to within 1.
constexpr int compute_logarithm(std::uint64_t value) {
  constexpr int fractions[] = {0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 15};
  const int exponent = static_cast<int>(std::bit_width(value)) - 1;
  return 16 * exponent + fractions[value << 4 >> exponent & 15];
}

constexpr SplitWeight compute_weight(std::uint64_t lower_count, std::uint64_t upper_count) {
  const std::uint64_t count = lower_count + upper_count;
  const int logarithm = compute_logarithm(2 * lower_count * upper_count) - compute_logarithm(count);
  return {static_cast<std::int16_t>((upper_count << 15) / count),
          static_cast<std::uint16_t>(std::min((logarithm + 2) / 4, weight_class_count - 1))};
}

constexpr std::uint32_t max_small_count = 32;
constexpr auto small_weights = [] {
  std::array<std::array<SplitWeight, max_small_count>, max_small_count> weights{};
  for (std::uint32_t lower = 1; lower < max_small_count; ++lower) {
    for (std::uint32_t upper = 1; upper < max_small_count; ++upper)
      weights[lower][upper] = compute_weight(lower, upper);
  }
  return weights;
}();

// The splits of a node whose children are leaves, the first of which has index 0.
struct NodeSplits {
  std::array<std::uint32_t, slot_count> child_pairs;
  std::array<SplitWeight, slot_count> weights;
};
alignas(64) constexpr auto node_splits = [] {
  std::array<NodeSplits, 256> table{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    const auto splits = find_splits(occupancy);
    for (int index = 0; index + 1 < bit_counts[occupancy]; ++index) {
      const auto [lower, upper] = splits[index];
      table[occupancy].child_pairs[index] = 7 * child_ranks[occupancy][std::countr_zero(lower)] +
                                            child_ranks[occupancy][std::countr_zero(upper)];
      table[occupancy].weights[index] = small_weights[bit_counts[lower]][bit_counts[upper]];
    }
  }
  return table;
}();

}  // namespace

void LevelSplits::assign_level(const TreeLevel& nodes, bool has_leaf_children,
                               std::uint32_t* leaf_counts) {
  using Uint32x8 [[gnu::vector_size(32)]] = std::uint32_t;
  const std::uint32_t node_count = nodes.node_count;
  count_ = get_split_range(nodes, {0, node_count}).end;
  child_pairs_.reserve(count_);
  weights_.reserve(count_);
  const std::uint8_t* occupancy = nodes.children.occupancy.data();
  const std::uint32_t* first_children = nodes.children.first_children.data();
  std::uint32_t* child_pairs = child_pairs_.data();
  SplitWeight* weights = weights_.data();
  for (std::uint32_t node = 0; node < node_count; ++node) {
    const NodeSplits& splits = node_splits[occupancy[node]];
    const std::uint32_t first_child = first_children[node];
    Uint32x8 pairs;
    std::memcpy(&pairs, &splits.child_pairs, sizeof(pairs));
    pairs += 8 * first_child;
    std::memcpy(child_pairs + (first_child - node), &pairs, sizeof(pairs));
    if (!has_leaf_children) continue;
    std::memcpy(weights + (first_child - node), &splits.weights, sizeof(splits.weights));
    leaf_counts[node] = first_children[node + 1] - first_child;
  }
  if (has_leaf_children) return;
  for (std::uint32_t split = count_; split-- > 0;) {
    std::uint32_t* counts = leaf_counts + child_pairs[split] / 8;
    const std::uint32_t lower = *counts, upper = counts[child_pairs[split] % 8];
    *counts = lower + upper;
    weights[split] = (lower | upper) < max_small_count ? small_weights[lower][upper]
                                                       : compute_weight(lower, upper);
  }
  for (std::uint32_t node = 0; node < node_count; ++node)
    leaf_counts[node] = leaf_counts[first_children[node]];
}

void LevelSplits::analyze_colors(const TreeLevel& nodes, ColorVector* colors,
                                 ColorVector* coefficients) const {
  const std::uint32_t* child_pairs = child_pairs_.data();
  const SplitWeight* weights = weights_.data();
  for (std::size_t split = count_; split-- > 0;) {
    ColorVector* lower = colors + child_pairs[split] / 8;
    const ColorVector difference = lower[child_pairs[split] % 8] - *lower;
    *lower += multiply_fraction(difference, broadcast_lane(weights[split].upper_share));
    coefficients[split] = difference;
  }
  const std::uint32_t* first_children = nodes.children.first_children.data();
  for (std::size_t node = 0, end = nodes.node_count; node < end; ++node)
    colors[node] = colors[first_children[node]];
}

void LevelSplits::synthesize_colors(const TreeLevel& nodes, const ColorVector* coefficients,
                                    ColorVector* child_colors) const {
  const std::uint32_t* first_children = nodes.children.first_children.data();
  const ColorVector* colors = nodes.colors.data();
  for (std::size_t node = 0, end = nodes.node_count; node < end; ++node)
    child_colors[first_children[node]] = colors[node];
  const std::uint32_t* child_pairs = child_pairs_.data();
  const SplitWeight* weights = weights_.data();
  for (std::size_t split = 0, end = count_; split < end; ++split) {
    const std::uint32_t pair = child_pairs[split];
    ColorVector* lower = child_colors + pair / 8;
    const ColorVector difference = coefficients[split];
    const ColorVector color =
        *lower - multiply_fraction(difference, broadcast_lane(weights[split].upper_share));
    *lower = color;
    lower[pair % 8] = color + difference;
  }
}

void ColorTransform::assign_tree(const NodeTree& tree, int leaf_level) {
  tree_ = &tree;
  leaf_level_ = top_level_ = leaf_level;
  if (leaf_level < max_level) leaf_counts_.reserve(tree[leaf_level + 1].node_count);
  while (tree[top_level_].node_count > 1) {
    const int level = ++top_level_;
    levels_[level].assign_level(tree[level], level == leaf_level + 1, leaf_counts_.data());
  }
}

void ColorTransform::analyze_colors(int level, ColorVector* colors,
                                    Coefficients& coefficients) const {
  while (++level <= top_level_) {
    coefficients.levels[level].reserve(levels_[level].get_count());
    levels_[level].analyze_colors((*tree_)[level], colors, coefficients.levels[level].data());
  }
  coefficients.mean = colors[0];
}

}  // namespace voxcast::codec
