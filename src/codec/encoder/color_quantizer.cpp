#include "codec/encoder/color_quantizer.h"

#include <cmath>

namespace voxcast::codec {
namespace {

// Errors are in sixteenths of a step. One bit is worth this much squared error.
constexpr float error_per_bit = 42;
// The smaller magnitude takes fewer bits, so rounding adds less than half a step.
constexpr std::int16_t rounding_offset = 6;

// Returns how many more bits a 1 takes than a 0.
float get_extra_bits(Probability probability) {
  static const auto table = [] {
    std::array<float, 512> bits{};
    for (int index = 0; index < 512; ++index) bits[index] = std::log2(512 / (index + 0.5F) - 1);
    return bits;
  }();
  return table[probability >> 7];
}

void round_errors(const Int16x4* errors, std::span<Int16x4> values) {
  for (Int16x4& value : values) {
    const Int16x4 error = *errors++;
    value = (error + ((error >> 15 & 15) ^ rounding_offset)) >> 4;
  }
}

// Rounding alone never exceeds the bound.
bool exceeds_error_bound(const Int16x4* errors, std::span<const Int16x4> values) {
  constexpr std::size_t max_squared_error = 40, stride = 3;
  std::size_t sum = 0;
  for (std::size_t split = 0; split < values.size(); split += stride) {
    const int error = errors[split][0] - 16 * values[split][0];
    sum += error * error;
  }
  return sum * stride > max_squared_error * values.size();
}

}  // namespace

void ColorQuantizer::quantize_level(const ColorVector* targets, const CoefficientModel& model,
                                    LevelResiduals& level) {
  const std::size_t split_count = level.splits->get_count();
  errors_.reserve(split_count);
  const SplitWeight* weights = level.splits->get_weights();
  const ColorVector* spatial = level.spatial.data();
  Int16x4* errors = errors_.data();
  for (std::size_t split = 0; split < split_count; ++split)
    errors[split] =
        level.quantizer.scale_difference(targets[split] - spatial[split], weights[split]);
  if (level.has_temporal) {
    choose_temporal_modes(level);
    level.apply_temporal_modes();
    const Int16x4* temporal = level.temporal.data();
    for (std::size_t split = 0; split < split_count; ++split)
      errors[split] -= round_to_steps(temporal[split]) << 4;
  }
  round_errors(errors, level.get_values());
  drop_costly_values(model, level);
  if (is_error_bounded_ && exceeds_error_bound(errors, level.get_values()))
    round_errors(errors, level.get_values());
}

// Judges by luma alone, with one lane for each mode.
void ColorQuantizer::choose_temporal_modes(LevelResiduals& level) const {
  constexpr int mode_change_cost = 40;
  const Int16x4 *errors = errors_.data(), *temporal = level.temporal.data();
  int previous_mode = 2;
  for (std::uint32_t tile = 0; tile < level.modes.size(); ++tile) {
    const NodeRange splits = get_split_range(*level.nodes, level.get_tile_nodes(tile));
    Int16x4 costs{};
    for (std::uint32_t split = splits.begin; split < splits.end; ++split) {
      const Int16x4 predictions =
          multiply_high(broadcast_lane(temporal[split][0]) << 3, temporal_weights);
      const Int16x4 magnitudes =
          get_minima(get_magnitudes(broadcast_lane(errors[split][0]) - ((predictions + 8) & -16)),
                     broadcast_lane(112));
      // The squared error of a zero, or else about the error and the bits of a nonzero value.
      costs += get_minima(magnitudes * magnitudes >> 2, magnitudes + 28);
    }
    costs[0] -= costs[0] / 64;  // Quantizing toward a prediction enlarges the key form.
    costs[previous_mode] -= mode_change_cost;
    for (int mode = 0; mode < temporal_mode_count; ++mode) {
      if (costs[mode] < costs[previous_mode]) previous_mode = mode;
    }
    level.modes[tile] = previous_mode;
  }
}

// Clears a node's chroma values, or all of them, if their bits outweigh the error that they remove.
void ColorQuantizer::drop_costly_values(const CoefficientModel& model, LevelResiduals& level) {
  constexpr float bits_per_nonzero = 3.2F, bits_per_value = 0.35F;
  energies_.start_level(level);
  nonzero_nodes_.reserve(level.nodes->node_count);
  std::uint32_t* end = nonzero_nodes_.data();
  Int16x4* values = level.values.data();
  for (std::uint32_t node = 0, count = level.nodes->node_count; node < count; ++node) {
    *end = node;
    end += has_nonzero_value(values, get_split_range(*level.nodes, {node, node + 1}));
  }
  for (const std::uint32_t node : std::span(nonzero_nodes_.data(), end)) {
    const NodeRange splits = get_split_range(*level.nodes, {node, node + 1});
    Int16x4 gains{}, magnitudes{};
    for (std::uint32_t split = splits.begin; split < splits.begin + max_split_count; ++split) {
      const Int16x4 magnitude =
          get_magnitudes(values[split]) & broadcast_lane(-int{split < splits.end});
      // The gain of the first step toward the error is a lower bound for a larger value.
      const Int16x4 gain = 32 * get_minima(get_magnitudes(errors_[split]), broadcast_lane(100)) -
                           static_cast<std::int16_t>(256 + error_per_bit * bits_per_nonzero);
      gains += gain & (magnitude != 0);
      magnitudes += magnitude;
    }
    const TileContexts& contexts = model.tiles[level.modes[node / tile_node_count] != 0];
    const Int16x4 activity = level.activities[node];
    const Energy energy = energies_.get_nearby_energies()[node];
    const float value_bits = bits_per_value * splits.size() - 1;
    const float chroma_gain =
        gains[1] + gains[2] -
        error_per_bit *
            (2 * value_bits + 1 + get_extra_bits(get_chroma_context(contexts, activity, energy)));
    const float luma_gain = magnitudes[0] == 0 ? 0 : gains[0] - error_per_bit * value_bits;
    const bool has_chroma = chroma_gain > 0 && (magnitudes[1] | magnitudes[2]) != 0;
    const Probability context =
        get_node_context(contexts, level.has_leaf_children, splits.size(), activity, energy);
    const bool is_kept =
        luma_gain + (has_chroma ? chroma_gain : 0) > error_per_bit * get_extra_bits(context);
    const int chroma_mask = -int{is_kept && has_chroma};
    const Int16x4 mask = make_int16x4(-int{is_kept}, chroma_mask, chroma_mask);
    for (std::uint32_t split = splits.begin; split < splits.begin + max_split_count; ++split)
      values[split] &= mask | broadcast_lane(-int{split >= splits.end});
    energies_.add_node(node, magnitudes & mask);
  }
}

}  // namespace voxcast::codec
