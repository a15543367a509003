#include "codec/color/color_transform.h"

#include <bit>
#include <cstring>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/color/color_transform.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/color/tile_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

// A weight is 1 + 4 * log2(leaf count), or 0 without leaves. These tables are indexed by the
// difference between the weights of a split's sides.
using WeightTable = std::array<std::uint8_t, 16>;
// The heavier side's share, less one half.
alignas(16) constexpr WeightTable excess_shares = {0,  6,  11, 16, 21, 26, 31, 35,
                                                   38, 42, 45, 47, 50, 52, 54, 56};
// The heavier side's weight plus 4, less the weight of both sides together.
alignas(16) constexpr WeightTable sum_deficits = {0, 0, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 4, 4};

// By occupancy: the TileSlots index of each child of node 0, in one byte each.
constexpr auto first_slot_indices = [] {
  std::array<std::uint64_t, 256> table{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int slot = slot_count; slot-- > 0;) {
      if (occupancy >> slot & 1)
        table[occupancy] = table[occupancy] << 8 | std::uint64_t{tile_node_count} * slot;
    }
  }
  return table;
}();

void index_slots(LevelShape& level) {
  const std::uint8_t* occupancy = level.nodes->children.occupancy.data();
  const std::uint32_t* first_children = level.nodes->children.first_children.data();
  level.slot_indices.reserve(first_children[level.nodes->node_count]);
  std::uint8_t* output = level.slot_indices.data();
  for (std::size_t node = 0, end = level.nodes->node_count; node < end; ++node) {
    const std::uint64_t indices =
        first_slot_indices[occupancy[node]] + node % tile_node_count * 0x0101'0101'0101'0101;
    std::memcpy(output + first_children[node], &indices, sizeof(indices));
  }
}

// heap has the weights of the slots. Returns those of the nodes.
HWY_INLINE RowVector weigh_splits(RowVector* heap, int min_log_weight, std::size_t node,
                                  TileShape& shape) {
  RowVector coded_counts = Zero(row_tag);
#pragma GCC unroll 7
  for (int split = split_count - 1; split >= 0; --split) {
    const RowVector lower = heap[2 * split + 1], upper = heap[2 * split + 2];
    const RowVector min = Min(lower, upper), max = Max(lower, upper);
    const RowVector difference = Min(max - min, set_lanes(15));
    const RowVector deficit = look_up(sum_deficits, difference);
    const auto is_coded = min > Zero(row_tag);
    const RowVector excess =
        IfThenElse(is_coded, look_up(excess_shares, difference), set_lanes(64));
    const RowVector step_class = Clamp(ShiftRight<1>(min + deficit + set_lanes(1 - min_log_weight)),
                                       set_lanes(1), set_lanes(step_class_count - 1));
    store_lanes(set_lanes(64) + apply_signs(excess, upper - lower), shape.upper_shares[split],
                node);
    store_lanes(IfThenElseZero(is_coded, step_class), shape.step_classes[split], node);
    shape.coded_masks[split] |= find_positive_nodes(min, node);
    coded_counts -= VecFromMask(row_tag, is_coded);
    heap[split] = max + IfThenElseZero(is_coded, set_lanes(4) - deficit);
  }
  store_lanes(coded_counts, shape.coded_split_counts, node);
  return heap[0];
}

}  // namespace

// weights holds those of the children, unless the children are the leaves. It receives those of the
// nodes.
void compute_level_shape(bool has_leaf_children, ByteRow* weights, LevelShape& level) {
  index_slots(level);
  level.tiles.reserve(level.get_tile_count());
  const auto* child_weights = reinterpret_cast<const std::uint8_t*>(weights);
  for (std::uint32_t tile = 0; tile < level.get_tile_count(); ++tile) {
    const NodeRange nodes = level.get_tile_nodes(tile);
    TileSlots<std::uint8_t> slots{};
    if (!has_leaf_children) {
      level.visit_children(
          tile, [&](std::size_t child, std::size_t slot) { slots[slot] = child_weights[child]; });
    }
    TileShape& shape = level.tiles[tile];
    shape.coded_masks = {};
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      const RowVector occupancy = IfThenElseZero(
          Iota(row_tag, node) < set_lanes(static_cast<int>(nodes.size())),
          PromoteTo(row_tag,
                    Load(byte_row_tag, &level.nodes->children.occupancy[nodes.begin + node])));
      RowVector heap[split_count + slot_count];
      for (int slot = 0; slot < slot_count; ++slot) {
        heap[split_count + slot] =
            has_leaf_children
                ? Min(occupancy & set_lanes(1 << slot), set_lanes(1))
                : PromoteTo(row_tag, Load(byte_row_tag, &slots[slot * tile_node_count + node]));
      }
      store_lanes(weigh_splits(heap, level.min_log_weight, node, shape), weights[tile], node);
    }
  }
}

// colors holds those of the children, and receives those of the nodes.
void analyze_level(const LevelShape& level, ColorVector* colors, TileCoefficients* coefficients) {
  // The next tile's narrow stores reach the cache while this tile is transformed.
  std::array<TileSlots<ColorVector>, 2> buffers{};
  const auto scatter_children = [&](std::uint32_t tile) {
    level.visit_children(tile,
                         [&slots = buffers[tile % 2], colors](std::size_t child, std::size_t slot) {
                           slots[slot] = colors[child];
                         });
  };
  scatter_children(0);
  for (std::uint32_t tile = 0; tile < level.get_tile_count(); ++tile) {
    if (tile + 1 < level.get_tile_count()) scatter_children(tile + 1);
    const TileSlots<ColorVector>& slots = buffers[tile % 2];
    const TileShape& shape = level.tiles[tile];
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      ColorLanes heap[split_count + slot_count];
#pragma GCC unroll 8
      for (int slot = 0; slot < slot_count; ++slot)
        load_colors(&slots[slot * tile_node_count + node], heap[split_count + slot]);
#pragma GCC unroll 7
      for (int split = split_count - 1; split >= 0; --split) {
        const RowVector shares = load_upper_shares(shape, split, node);
        for (int channel = 0; channel < channel_count; ++channel) {
          const RowVector lower = heap[2 * split + 1].channels[channel];
          const RowVector difference = heap[2 * split + 2].channels[channel] - lower;
          heap[split].channels[channel] = lower + MulFixedPoint15(difference, shares);
          store_lanes(difference, coefficients[tile][channel][split], node);
        }
      }
      heap[0].channels[channel_count] = Zero(row_tag);
      store_colors(heap[0], &colors[tile * tile_node_count + node]);
    }
  }
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(compute_level_shape);
HWY_EXPORT(analyze_level);

void ColorTransform::assign_tree(const NodeTree& tree, int leaf_level) {
  // The step classes of a level span seven octaves of weight, four of them below the mean.
  constexpr int octaves_below_mean = 4;
  leaf_level_ = top_level_ = leaf_level;
  if (leaf_level < max_level)
    log_weights_.reserve(tree[leaf_level + 1].node_count / tile_node_count);
  while (tree[top_level_].node_count > 1) {
    const int mean_octave =
        std::bit_width(tree[leaf_level].node_count / tree[top_level_].node_count) - 1;
    LevelShape& level = levels_[++top_level_];
    level.nodes = &tree[top_level_];
    level.min_log_weight = 4 * std::max(mean_octave - octaves_below_mean, 0);
    HWY_DYNAMIC_DISPATCH(compute_level_shape)(top_level_ == leaf_level + 1, log_weights_.data(),
                                              level);
  }
}

void ColorTransform::analyze_colors(int level, ColorVector* colors,
                                    Coefficients& coefficients) const {
  while (++level <= top_level_) {
    coefficients.levels[level].reserve(levels_[level].get_tile_count());
    HWY_DYNAMIC_DISPATCH(analyze_level)(levels_[level], colors, coefficients.levels[level].data());
  }
  coefficients.mean = colors[0];
}

}  // namespace voxcast::codec
#endif
