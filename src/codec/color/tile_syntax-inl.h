// Highway includes this file once for each target.
#if defined(VOXCAST_TILE_SYNTAX_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_TILE_SYNTAX_INL_H
#undef VOXCAST_TILE_SYNTAX_INL_H
#else
#define VOXCAST_TILE_SYNTAX_INL_H
#endif

#include <algorithm>
#include <bit>
#include <cstdlib>

#include <hwy/highway.h>

#include "codec/color/tile_predictor-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

// The syntax elements of one channel of a tile.
struct ChannelSymbols {
  HWY_INLINE void clear_symbols() {
    tile_class = 0;
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      store_lanes(Zero(row_tag), node_classes, node);
      for (Row& row : values) store_lanes(Zero(row_tag), row, node);
    }
  }

  SplitRows values;  // Each is negated if its hint is negative.
  Row node_classes;
  int tile_class;
};

inline constexpr std::size_t max_tile_symbol_count =
    1 + channel_count * (1 + slot_count * tile_node_count);

template <int... thresholds>
HWY_INLINE int classify_value(int value) {
  constexpr int max_threshold = std::max({thresholds...});
  static constexpr auto classes = [] {
    std::array<std::uint8_t, max_threshold + 1> table{};
    for (int index = 0; index <= max_threshold; ++index)
      table[index] = (int{index >= thresholds} + ...);
    return table;
  }();
  return classes[std::min<unsigned>(value, max_threshold)];
}

// One form of the tiles of a level. Each channel of a tile has a tile class; unless that is 0, a
// class for each node with a coded split; and then, split by split, the values of the nodes whose
// sum is not used up. All contexts but that remainder are known in advance, and computed with SIMD.
template <typename Coder>
class TileSyntax {
 public:
  TileSyntax(TilePredictor& tile, bool is_delta_form)
      : tile_(tile), form_shift_(is_delta_form ? 8 : 0) {}

  // In the delta form, call before code_channels. Returns the mode.
  HWY_INLINE int code_mode(Coder& coder, int mode) {
    RowVector activities = Zero(row_tag);
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count)
      activities += load_lanes(tile_.activities[0], node);
    const int context = mode_contexts.get_context(
        {mode_, previous_mode_, tile_.level.has_leaf_children, classify_tile_activity(activities)});
    previous_mode_ = mode_;
    return mode_ = coder.code_value(context, mode) & (temporal_mode_count - 1);
  }

  // A value tends to have the sign of its hint: the spatial prediction, or what rounding took from
  // the temporal one. This converts values to those of ChannelSymbols, and back.
  HWY_INLINE RowVector apply_hint_signs(RowVector values, int channel, int split,
                                        std::size_t node) const {
    return apply_signs(
        values, mode_ == 0 ? load_lanes(tile_.spatial[channel][split], node)
                           : ShiftLeft<12>(load_lanes(tile_.temporal[channel][split], node)));
  }

  HWY_INLINE void code_channels(Coder& coder) {
    for (int channel = 0; channel < channel_count; ++channel) {
      if constexpr (Coder::is_reader) channels[channel].clear_symbols();
      if (code_tile_class(coder, channel) == 0) continue;
      compute_node_contexts(channel);
      compute_value_contexts(channel);
      code_nodes(coder, channels[channel]);
    }
    if (!tile_.level.has_leaf_children) pack_node_classes();
  }

  std::array<ChannelSymbols, channel_count> channels;

 private:
  HWY_INLINE static int classify_tile_activity(RowVector activities) {
    return classify_value<1, 3, 7, 13, 24, 48, 110>(sum_lanes(activities) >> 3);
  }

  HWY_INLINE int get_kind(int channel) const { return 2 * (channel > 0) + (mode_ > 0); }

  // Also sets activities_ and energies_.
  HWY_INLINE int code_tile_class(Coder& coder, int channel) {
    RowVector activity_sums = Zero(row_tag), energy_sums = Zero(row_tag);
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      RowVector activities = load_lanes(tile_.activities[channel], node);
      if (mode_ > 0) {
        for (const Row& row : tile_.temporal[channel])
          activities = SaturatedAdd(activities, Abs(load_lanes(row, node)));
        activities = Min(ShiftRight<1>(activities), set_lanes(255));
      }
      RowVector energies =
          ShiftRightSame(load_lanes(tile_.energies[channel > 0], node), form_shift_) &
          set_lanes(0xff);
      activity_sums += activities;
      energy_sums += energies;
      if (channel > 0) energies += ShiftLeft<1>(load_lanes(channels[0].node_classes, node));
      if (channel > 1) energies += ShiftLeft<4>(load_lanes(channels[1].node_classes, node));
      store_lanes(activities, activities_, node);
      store_lanes(energies, energies_, node);
    }
    int& tile_class = channels[channel].tile_class;
    int& recent_class = recent_classes_[channel];
    const int related_class = channel == 0   ? int{tile_.level.has_leaf_children}
                              : channel == 1 ? classify_value<2, 4>(channels[0].tile_class)
                                             : classify_value<1, 3>(channels[1].tile_class);
    const int context = tile_contexts.get_context(
        {classify_value<1, 8, 32, 64, 112, 176, 240, 320, 416>(recent_class), get_kind(channel),
         classify_tile_activity(activity_sums),
         classify_value<1, 6, 16, 40, 90>(sum_lanes(energy_sums) >> 3), related_class});
    tile_class = std::min<unsigned>(coder.code_value(context, tile_class), tile_class_count - 1);
    recent_class = recent_class * 5 / 8 + 32 * tile_class;
    return tile_class;
  }

  HWY_INLINE void compute_node_contexts(int channel) {
    const int first_context =
        node_contexts.get_context({channels[channel].tile_class - 1, 0, 0, get_kind(channel), 0});
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      const RowVector count_classes =
          classify_magnitudes<1, 2, 3, 5>(load_lanes(tile_.shape->coded_split_counts, node));
      const RowVector activity_terms =
          classify_magnitudes<node_contexts.get_stride(2), 1, 2, 4, 7, 11, 16, 24, 48, 104>(
              load_lanes(activities_, node));
      store_lanes(set_lanes(first_context) +
                      count_classes * set_lanes(node_contexts.get_stride(1)) + activity_terms +
                      classify_magnitudes<1, 1, 5, 11, 24, 40>(load_lanes(energies_, node)),
                  node_contexts_, node);
    }
  }

  HWY_INLINE RowVector compute_hint_terms(int channel, int split, std::size_t node) const {
    constexpr int stride = value_contexts.get_stride(2);
    if (mode_ == 0) {
      return classify_magnitudes<stride, 2, 6, 14>(Abs(tile_.scale_difference(
          load_lanes(tile_.spatial[channel][split], node), channel, split, node)));
    }
    const RowVector temporal = load_lanes(tile_.temporal[channel][split], node);
    const RowVector steps = round_to_steps(temporal);
    return classify_magnitudes<stride, 4>(Abs(temporal - ShiftLeft<4>(steps))) +
           IfThenElse(steps == Zero(row_tag), set_lanes(4 * stride), set_lanes(6 * stride));
  }

  // The results lack the term for the node class.
  HWY_INLINE void compute_value_contexts(int channel) {
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      RowVector later_counts = Zero(row_tag);
#pragma GCC unroll 7
      for (int split = split_count - 1; split >= 0; --split) {
        const RowVector related_classes =
            channel == 0
                ? load_lanes(tile_.axis_classes[split_axes[split]], node)
                : classify_lanes<0, 1>(load_lanes(channels[channel - 1].values[split], node));
        store_lanes(set_lanes(value_contexts.get_context({0, 0, 0, channel, 0})) +
                        Min(later_counts, set_lanes(value_contexts.extents[1] - 1)) *
                            set_lanes(value_contexts.get_stride(1)) +
                        compute_hint_terms(channel, split, node) + related_classes,
                    value_contexts_[split], node);
        later_counts += Min(load_lanes(tile_.shape->step_classes[split], node), set_lanes(1));
      }
    }
  }

  HWY_NOINLINE void code_nodes(Coder& shared_coder, ChannelSymbols& symbols) const {
    Coder coder = shared_coder;
    const std::array<std::uint32_t, split_count> coded_masks = tile_.shape->coded_masks;
    std::uint32_t coded_nodes = 0, nonzero_nodes = 0;
    for (const std::uint32_t mask : coded_masks) coded_nodes |= mask;
    std::array<std::uint8_t, tile_node_count> remainders;
    for (; coded_nodes != 0; coded_nodes &= coded_nodes - 1) {
      const std::size_t node = std::countr_zero(coded_nodes);
      const int node_class = coder.code_value(node_contexts_[node], symbols.node_classes[node]) &
                             (node_class_count - 1);
      if constexpr (Coder::is_reader) symbols.node_classes[node] = node_class;
      remainders[node] = node_class;
      nonzero_nodes |= std::uint32_t{node_class != 0} << node;
    }
    for (int split = 0; split < split_count && nonzero_nodes != 0; ++split) {
      for (std::uint32_t nodes = nonzero_nodes & coded_masks[split]; nodes != 0;
           nodes &= nodes - 1) {
        const std::size_t node = std::countr_zero(nodes);
        const int remainder = remainders[node];
        const int value = coder.code_value(
            value_contexts_[split][node] + remainder * value_contexts.get_stride(0),
            symbols.values[split][node]);
        if constexpr (Coder::is_reader) symbols.values[split][node] = value;
        const int used_sum = std::abs(value) & -int{remainder <= max_exact_sum};
        remainders[node] = (remainder - used_sum) & (node_class_count - 1);
        nonzero_nodes ^= std::uint32_t{remainder == used_sum} << node;
      }
    }
    shared_coder = coder;
  }

  HWY_INLINE void pack_node_classes() {
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      const RowVector chroma_classes = Min(
          load_lanes(channels[1].node_classes, node) + load_lanes(channels[2].node_classes, node),
          set_lanes(node_class_count - 1));
      const RowVector classes =
          load_lanes(channels[0].node_classes, node) | ShiftLeft<4>(chroma_classes);
      store_lanes(load_lanes(tile_.packed_classes, node) | ShiftLeftSame(classes, form_shift_),
                  tile_.packed_classes, node);
    }
  }

  Row activities_, energies_, node_contexts_;
  SplitRows value_contexts_;
  TilePredictor& tile_;
  int form_shift_;
  int mode_ = 0, previous_mode_ = 0;
  std::array<int, channel_count> recent_classes_ = {256, 128, 128};  // 85 times a moving average.
};

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
