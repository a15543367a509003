#pragma once

#include <cstring>

#include "codec/color/level_residuals.h"

// The entropy code of a color track, level by level. A flag for each tile and then for each node
// tells whether it has any nonzero value, so the time is nearly proportional to the size.
namespace voxcast::codec {

template <std::size_t count>
constexpr auto make_class_table(const int (&thresholds)[count]) {
  std::array<std::uint8_t, 1024> classes{};
  for (int value = 0; value < std::ssize(classes); ++value) {
    for (const int threshold : thresholds) classes[value] += value >= threshold;
  }
  return classes;
}

inline constexpr auto activity_classes = make_class_table({1, 2, 4, 6, 9, 13, 19, 28, 44, 75, 150});
inline constexpr auto energy_classes = make_class_table({1, 3, 6, 11, 20});
inline constexpr std::array<std::uint8_t, slot_count> count_classes = {0, 0, 1, 1, 2, 2, 2, 2};

// The magnitudes of the values in a node, or in its parent and lower neighbors.
struct Energy {
  std::uint8_t luma = 0, chroma = 0;
};

// Tracks the energy around each node of a level while its nodes are visited in order.
class EnergyMap {
 public:
  // Call for each level of a track, from the top down.
  void start_level(const LevelResiduals& level) {
    neighbors_ = level.nodes->neighbors.data();
    nearby_.reserve(level.nodes->node_count);
    nearby_[0] = {};
    if (level.parents != nullptr) {
      const std::uint32_t* first_children = level.parents->children.first_children.data();
      Energy* nearby = nearby_.data();
      for (const Energy energy : std::span(own_.data(), level.parents->node_count)) {
        using Uint16x8 [[gnu::vector_size(16)]] = std::uint16_t;
        const Uint16x8 copies = Uint16x8{} + std::bit_cast<std::uint16_t>(energy);
        std::memcpy(static_cast<void*>(nearby + *first_children++), &copies, sizeof(copies));
      }
    }
    own_.reserve(level.nodes->node_count);
    std::fill_n(own_.data(), level.nodes->node_count, Energy{});
  }

  const Energy* get_nearby_energies() const { return nearby_.data(); }

  // magnitudes is the sum over the node's values.
  void add_node(std::uint32_t node, Int16x4 magnitudes) {
    constexpr unsigned max_energy = 24;
    const unsigned luma = std::min<unsigned>(magnitudes[0], max_energy);
    const unsigned chroma = std::min<unsigned>(magnitudes[1] + magnitudes[2], max_energy);
    own_[node] = {static_cast<std::uint8_t>(luma), static_cast<std::uint8_t>(chroma)};
    Energy* nearby = nearby_.data();
    for (const std::uint32_t upper : neighbors_[node].upper) {
      nearby[upper].luma += 2 * luma;
      nearby[upper].chroma += 2 * chroma;
    }
  }

 private:
  const FaceNeighbors* neighbors_ = nullptr;
  AlignedBuffer<Energy> own_, nearby_;
};

// splits are those of one node. Their count is unpredictable, so this has no branch.
[[gnu::always_inline]] inline bool has_nonzero_value(const Int16x4* values, NodeRange splits) {
  using Uint64x8 [[gnu::vector_size(64)]] = std::uint64_t;
  static constexpr std::int64_t masks[16] = {-1, -1, -1, -1, -1, -1, -1, -1};
  Uint64x8 lanes, mask;
  std::memcpy(&lanes, values + splits.begin, sizeof(lanes));
  std::memcpy(&mask, masks + (8 - splits.size()), sizeof(mask));
  lanes &= mask;
  const auto half = __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3) |
                    __builtin_shufflevector(lanes, lanes, 4, 5, 6, 7);
  const auto quarter =
      __builtin_shufflevector(half, half, 0, 1) | __builtin_shufflevector(half, half, 2, 3);
  return (quarter[0] | quarter[1]) != 0;
}

// Contexts is TileContexts, const or not.
template <typename Contexts>
auto& get_node_context(Contexts& contexts, bool has_leaf_children, int split_count,
                       Int16x4 activity, Energy energy) {
  return contexts.has_node_values[has_leaf_children][count_classes[split_count]]
                                 [activity_classes[activity[0] + (activity[1] + activity[2]) / 2U]]
                                 [energy_classes[energy.luma + energy.chroma]];
}

template <typename Contexts>
auto& get_chroma_context(Contexts& contexts, Int16x4 activity, Energy energy) {
  return contexts.has_chroma[activity_classes[activity[1] + activity[2]]]
                            [energy_classes[energy.chroma]][activity_classes[activity[0]] / 4];
}

// Codes the values of one node that has a nonzero one. The coder is no member, since it would
// then live in memory with the arrays.
template <typename Coder, bool is_temporal>
class NodeSyntax {
 public:
  [[gnu::always_inline]] NodeSyntax(TileContexts& contexts, LevelResiduals& level, NodeRange splits)
      : contexts_(contexts), values_(&level.values[splits.begin], splits.size()) {
    // A value tends to have the sign of its hint: the spatial prediction, or what rounding took
    // from the temporal one.
    for (std::uint32_t index = 0; index < max_split_count; ++index) {
      const std::uint32_t split = splits.begin + index;
      if constexpr (is_temporal) {
        const Int16x4 steps = round_to_steps(level.temporal[split]);
        hints_[index] = level.temporal[split] - (steps << 4);
        hint_classes_[index] = ((get_magnitudes(hints_[index]) > 3) & 1) + ((steps != 0) & 2);
      } else {
        hints_[index] = level.quantizer.scale_difference(level.spatial[split],
                                                         level.splits->get_weights()[split]);
        const Int16x4 magnitudes = get_magnitudes(hints_[index]);
        hint_classes_[index] = -((magnitudes > 1) + (magnitudes > 5) + (magnitudes > 13));
      }
    }
  }

  // Returns the sum of the magnitudes for luma, and for chroma.
  [[gnu::always_inline]] Int16x4 code_node(Coder& coder, Int16x4 activity, Energy energy) {
    Int16x4 any{};
    if constexpr (!Coder::is_reader) {
      for (const Int16x4 value : values_) any |= value;
    }
    const int luma_class = activity_classes[activity[0] / 2U + energy.luma];
    const bool has_chroma =
        coder.code_bit(get_chroma_context(contexts_, activity, energy), (any[1] | any[2]) != 0);
    const bool has_luma =
        !has_chroma ||
        coder.code_bit(contexts_.has_luma[luma_class][count_classes[values_.size()]], any[0] != 0);
    const int luma_sum = has_luma ? code_channels<0, 1>(coder, luma_class) : 0;
    if (!has_chroma) return make_int16x4(luma_sum, 0, 0);
    const int chroma_class = activity_classes[(activity[1] + activity[2]) / 2U + energy.chroma];
    return make_int16x4(luma_sum, code_channels<1, 3>(coder, chroma_class), 0);
  }

 private:
  // At least one of the values is nonzero. Returns the sum of their magnitudes.
  template <int first_channel, int end_channel>
  [[gnu::always_inline]] int code_channels(Coder& coder, int scale_class) {
    constexpr std::uint8_t remaining_classes[] = {0, 0, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2};
    int sum = 0;
    int remaining_count = static_cast<int>(values_.size()) * (end_channel - first_channel);
    for (std::size_t split = 0; split < values_.size(); ++split) {
#pragma GCC unroll 2
      for (int channel = first_channel; channel < end_channel; ++channel) {
        const int value = values_[split][channel];
        const int previous = channel == 0 ? 0 : values_[split][channel - 1];
        const int kind = channel + 2 * (previous != 0);
        const int hint_class = hint_classes_[split][channel];
        const int progress =
            sum == 0 ? remaining_classes[remaining_count - 1] : 3 + (sum > 1) + (sum > 3);
        const bool is_implied = (--remaining_count | sum) == 0;
        if (!is_implied &&
            !coder.code_bit(contexts_.is_nonzero[kind][scale_class][hint_class][progress],
                            value != 0))
          continue;
        const bool is_hint_negative = hints_[split][channel] < 0;
        const bool has_other_sign = coder.code_bit(
            contexts_
                .has_other_sign[kind][hint_class][kind > 2 && (previous < 0) != is_hint_negative],
            (value < 0) != is_hint_negative);
        const int magnitude = code_magnitude(
            coder,
            contexts_
                .is_larger[first_channel][scale_class][(sum > 1) + (sum > 4) + (hint_class > 1)],
            std::abs(value));
        if constexpr (Coder::is_reader) {
          const int sign = -int{has_other_sign != is_hint_negative};
          values_[split][channel] = static_cast<std::int16_t>((magnitude ^ sign) - sign);
        }
        sum += magnitude;
      }
    }
    return std::min(sum, 255);
  }

  [[gnu::always_inline]] int code_magnitude(Coder& coder, Probability (&is_larger)[4],
                                            int magnitude) {
    constexpr int max_unary_magnitude = 12;
    for (int count = 1; count < max_unary_magnitude; ++count) {
      if (!coder.code_bit(is_larger[std::min(count - 1, 3)], magnitude > count)) return count;
    }
    return max_unary_magnitude + code_escape(coder, magnitude - max_unary_magnitude);
  }

  TileContexts& contexts_;
  std::span<Int16x4> values_;
  std::array<Int16x4, max_split_count> hints_, hint_classes_;
};

// The adaptive state of one form of one unit.
class CoefficientSyntax {
 public:
  void start_track() { model_ = get_initial_coefficient_model(); }
  const CoefficientModel& get_model() const { return model_; }

  template <typename Coder>
  void code_modes(Coder& coder, LevelResiduals& level) {
    int previous = 2;
    for (std::uint8_t& mode : level.modes) {
      auto& contexts = model_.is_higher_mode[level.has_leaf_children][previous];
      previous = 0;
      while (previous < temporal_mode_count - 1 &&
             coder.code_bit(contexts[previous], mode > previous))
        ++previous;
      mode = previous;
    }
  }

  // Call for each level of the track, from the top down.
  template <typename Coder>
  void code_values(Coder& coder, LevelResiduals& level) {
    energies_.start_level(level);
    bool has_values = true;
    for (std::uint32_t tile = 0; tile < level.modes.size(); ++tile) {
      const NodeRange nodes = level.get_tile_nodes(tile);
      const NodeRange splits = get_split_range(*level.nodes, nodes);
      if (splits.size() == 0) continue;
      std::uint64_t any = 0;
      if constexpr (!Coder::is_reader) {
        for (const Int16x4 value : std::span(&level.values[splits.begin], splits.size()))
          any |= to_bits(value);
      }
      const bool is_temporal = level.modes[tile] != 0;
      has_values = coder.code_bit(
          model_.tiles[is_temporal].has_tile_values[has_values][classify_tile(level, nodes)],
          any != 0);
      if (!has_values) continue;
      is_temporal ? code_nodes<true>(coder, level, nodes) : code_nodes<false>(coder, level, nodes);
    }
  }

 private:
  int classify_tile(const LevelResiduals& level, NodeRange nodes) const {
    Int16x4 activity{};
    int energy = 0;
    const Energy* energies = energies_.get_nearby_energies();
    for (std::uint32_t node = nodes.begin; node < nodes.end; ++node) {
      activity = get_maxima(activity, level.activities[node]);
      energy += energies[node].luma + energies[node].chroma;
    }
    return activity_classes[activity[0] + (activity[1] + activity[2]) / 2] + (energy > 0) +
           (energy > 10) + (energy > 25) + (energy > 60);
  }

  template <bool is_temporal, typename Coder>
  void code_nodes(Coder& shared_coder, LevelResiduals& level, NodeRange nodes) {
    Coder coder = shared_coder;  // A copy stays in registers.
    TileContexts& contexts = model_.tiles[is_temporal];
    const std::uint32_t* first_children = level.nodes->children.first_children.data();
    const Int16x4* activities = level.activities.data();
    const Int16x4* values = level.values.data();
    const Energy* energies = energies_.get_nearby_energies();
    const bool has_leaf_children = level.has_leaf_children;
    std::uint32_t split_nodes = 0;  // A branch on each node's child count would be mispredicted.
    for (std::uint32_t node = nodes.end; node-- > nodes.begin;)
      split_nodes = 2 * split_nodes + (first_children[node + 1] - first_children[node] > 1);
    for (; split_nodes != 0; split_nodes &= split_nodes - 1) {
      const std::uint32_t node = nodes.begin + std::countr_zero(split_nodes);
      const NodeRange splits{first_children[node] - node, first_children[node + 1] - node - 1};
      const bool has_values = !Coder::is_reader && has_nonzero_value(values, splits);
      Probability& context = get_node_context(contexts, has_leaf_children, splits.size(),
                                              activities[node], energies[node]);
      if (!coder.code_bit(context, has_values)) continue;
      energies_.add_node(node, NodeSyntax<Coder, is_temporal>(contexts, level, splits)
                                   .code_node(coder, activities[node], energies[node]));
    }
    shared_coder = coder;
  }

  CoefficientModel model_;
  EnergyMap energies_;
};

}  // namespace voxcast::codec
