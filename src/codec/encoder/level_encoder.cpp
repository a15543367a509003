#include "codec/encoder/level_encoder.h"

#include <algorithm>
#include <bit>

#include "codec/color/fast_values.h"
#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/encoder/level_encoder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/color/tile_syntax-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

// Errors are in sixteenths of a step, and costs in units of their square. One bit costs about 42.
constexpr int nonzero_cost = 120;
constexpr int split_cost = 7;
constexpr int tile_cost = 120;
// A node's first nonzero value costs more in a tile with few others, and where the contrast is low.
constexpr int node_cost = 230;
constexpr int min_likely_gain = 20;
constexpr int density_discount = 40;
constexpr int activity_discount = 35;
// The smaller magnitude takes fewer bits, so rounding adds less than half a step.
constexpr int rounding_offset = 6;
constexpr int dead_zone = 10;
// Rounding alone never exceeds this mean.
constexpr int max_squared_error = 40;
constexpr int mode_change_cost = 40;

using TileWriter = TileSyntax<SymbolWriter>;

class LevelEncoder {
 public:
  LevelEncoder(const TrackLevel& level, const LevelTask& task)
      : predictor_(level),
        key_writer_(predictor_, false),
        delta_writer_(predictor_, true),
        task_(task) {}

  HWY_INLINE void encode_tile(std::uint32_t tile) {
    predictor_.start_tile(tile);
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      for (int split = 0; split < split_count; ++split) {
        for (int channel = 0; channel < channel_count; ++channel) {
          store_lanes(predictor_.get_residuals(task_.targets[tile], channel, split, node),
                      errors_[channel][split], node);
        }
      }
    }
    if (predictor_.level.reference == nullptr) {
      quantize_errors();
    } else {
      SymbolWriter& writer = task_.delta_encoder.reserve_values(max_tile_symbol_count);
      mode_ = delta_writer_.code_mode(writer, choose_mode());
      if (mode_ > 0) subtract_reference();
      quantize_errors();
      write_values(delta_writer_, writer);
      if (mode_ > 0) convert_to_key_form();
    }
    write_values(key_writer_, task_.key_encoder.reserve_values(max_tile_symbol_count));
    if (!task_.fast_payload.empty()) write_fast_form();
    if (predictor_.level.child_colors != nullptr) reconstruct_children();
  }

 private:
  // Judges by luma alone.
  HWY_INLINE int choose_mode() const {
    RowVector lane_costs[temporal_mode_count];
    for (RowVector& costs : lane_costs) costs = Zero(row_tag);
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      for (int split = 0; split < split_count; ++split) {
        const RowVector temporal = predictor_.get_reference_residuals(0, split, node);
        const RowVector errors = load_lanes(errors_[0][split], node);
        for (int mode = 0; mode < temporal_mode_count; ++mode) {
          const RowVector steps = round_to_steps(weigh_temporal_lanes(temporal, mode));
          const RowVector magnitudes = Min(Abs(errors - ShiftLeft<4>(steps)), set_lanes(112));
          // The squared error of a zero, or else about the error and the bits of a nonzero value.
          lane_costs[mode] +=
              Min(ShiftRight<2>(magnitudes * magnitudes), magnitudes + set_lanes(28));
        }
      }
    }
    std::array<int, temporal_mode_count> costs;
    for (int mode = 0; mode < temporal_mode_count; ++mode)
      costs[mode] = sum_lanes(lane_costs[mode]);
    costs[0] -= costs[0] / 64;  // Quantizing toward a prediction enlarges the key form.
    costs[mode_] -= mode_change_cost;
    return static_cast<int>(std::ranges::min_element(costs) - costs.begin());
  }

  HWY_INLINE void subtract_reference() {
    predictor_.predict_from_reference(mode_);
    for (int channel = 0; channel < channel_count; ++channel) {
      for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
        for (int split = 0; split < split_count; ++split) {
          store_lanes(load_lanes(errors_[channel][split], node) -
                          ShiftLeft<4>(load_temporal_steps(channel, split, node)),
                      errors_[channel][split], node);
        }
      }
    }
  }

  // Moves the temporal prediction into the values.
  HWY_INLINE void convert_to_key_form() {
    for (int channel = 0; channel < channel_count; ++channel) {
      RowVector bits = Zero(row_tag);
      for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
        for (int split = 0; split < split_count; ++split) {
          const RowVector values =
              load_lanes(values_[channel][split], node) + load_temporal_steps(channel, split, node);
          store_lanes(values, values_[channel][split], node);
          bits |= values;
        }
      }
      has_values_[channel] = !AllTrue(row_tag, bits == Zero(row_tag));
    }
  }

  HWY_INLINE RowVector load_temporal_steps(int channel, int split, std::size_t node) const {
    return round_to_steps(load_lanes(predictor_.temporal[channel][split], node));
  }

  HWY_INLINE void quantize_errors() {
    for (int channel = 0; channel < channel_count; ++channel) {
      Row gains;
      if (spare_error_ < 0) gains.fill(1);
      has_values_[channel] = spare_error_ < 0 || estimate_gains(channel, gains) > tile_cost;
      for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
        const auto is_kept = load_lanes(gains, node) > Zero(row_tag);
        for (int split = 0; split < split_count; ++split) {
          const RowVector errors = load_lanes(errors_[channel][split], node);
          const RowVector offsets =
              (ShiftRight<15>(errors) & set_lanes(15)) ^ set_lanes(rounding_offset);
          store_lanes(has_values_[channel]
                          ? IfThenElseZero(And(is_kept, Abs(errors) > set_lanes(dead_zone)),
                                           ShiftRight<4>(errors + offsets))
                          : Zero(row_tag),
                      values_[channel][split], node);
        }
      }
    }
    if (task_.is_error_bounded) update_spare_error();
  }

  // Sets the squared error that the values of each node would remove, less the cost of their bits.
  // Returns the sum of the positive gains.
  HWY_INLINE int estimate_gains(int channel, Row& gains) const {
    std::uint32_t likely_nodes = 0;
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      RowVector sums = Zero(row_tag);
      for (const Row& errors : errors_[channel]) {
        // The gain of the first step toward the error is a lower bound for a larger value.
        const RowVector magnitudes = Min(Abs(load_lanes(errors, node)), set_lanes(100));
        sums += IfThenElseZero(magnitudes > set_lanes(dead_zone),
                               ShiftLeft<5>(magnitudes) - set_lanes(256 + nonzero_cost));
      }
      sums -= load_lanes(predictor_.shape->coded_split_counts, node) * set_lanes(split_cost);
      store_lanes(sums, gains, node);
      likely_nodes |= find_positive_nodes(sums - set_lanes(min_likely_gain), node);
    }
    if (likely_nodes == 0) return 0;
    const int density_class = classify_value<2, 3, 5, 8, 12, 17, 23>(std::popcount(likely_nodes));
    RowVector sums = Zero(row_tag);
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      const RowVector discounts = classify_magnitudes<activity_discount, 2, 5, 11, 24>(
          load_lanes(predictor_.activities[channel], node));
      const RowVector node_gains = load_lanes(gains, node) + discounts -
                                   set_lanes(node_cost - density_class * density_discount);
      store_lanes(node_gains, gains, node);
      sums += Clamp(node_gains, Zero(row_tag), set_lanes(1000));
    }
    return sum_lanes(sums);
  }

  HWY_INLINE void update_spare_error() {
    RowVector sums = Zero(row_tag);  // In units of 4, to fit 16 bits.
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      RowVector spare_errors =
          load_lanes(predictor_.shape->coded_split_counts, node) * set_lanes(max_squared_error);
      for (int split = 0; split < split_count; ++split) {
        const RowVector errors =
            load_lanes(errors_[0][split], node) - ShiftLeft<4>(load_lanes(values_[0][split], node));
        spare_errors -= errors * errors;
      }
      sums += ShiftRight<2>(spare_errors);
    }
    spare_error_ += sum_lanes(sums);
  }

  HWY_INLINE void write_values(TileWriter& syntax, SymbolWriter& writer) const {
    for (int channel = 0; channel < channel_count; ++channel) {
      ChannelSymbols& symbols = syntax.channels[channel];
      if (!has_values_[channel]) {
        symbols.clear_symbols();
        continue;
      }
      RowVector tile_sums = Zero(row_tag);
      for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
        RowVector sums = Zero(row_tag);
        for (int split = 0; split < split_count; ++split) {
          const RowVector values = load_lanes(values_[channel][split], node);
          store_lanes(syntax.apply_hint_signs(values, channel, split, node), symbols.values[split],
                      node);
          sums += Abs(values);
        }
        store_lanes(Min(sums, set_lanes(max_exact_sum + 1)) + classify_lanes<22, 44, 100>(sums),
                    symbols.node_classes, node);
        tile_sums += Min(sums, set_lanes(8));
      }
      symbols.tile_class = classify_value<1, 4, 10, 22, 45, 85, 150>(sum_lanes(tile_sums));
    }
    syntax.code_channels(writer);
  }

  HWY_INLINE void write_fast_form() const {
    for (const SplitRows& values : values_) {
      std::array<std::uint32_t, split_count> nonzero_masks{};
      for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
        for (int split = 0; split < split_count; ++split)
          nonzero_masks[split] |= find_positive_nodes(Abs(load_lanes(values[split], node)), node);
      }
      write_fast_values(values, nonzero_masks, task_.fast_payload);
    }
  }

  HWY_INLINE void reconstruct_children() {
    for (int channel = 0; channel < channel_count; ++channel) {
      if (!has_values_[channel]) continue;
      for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
        for (int split = 0; split < split_count; ++split)
          predictor_.add_steps(load_lanes(values_[channel][split], node), channel, split, node);
      }
    }
    predictor_.reconstruct_children();
  }

  TilePredictor predictor_;
  TileWriter key_writer_, delta_writer_;
  TileCoefficients errors_;  // In sixteenths of a step.
  TileCoefficients values_;
  const LevelTask task_;
  std::int64_t spare_error_ = 1000;  // Negative while the level exceeds the error bound.
  int mode_ = 0;
  std::array<bool, channel_count> has_values_{};  // False only if all values are 0.
};

}  // namespace

void encode_tiles(const TrackLevel& level, const LevelTask& task) {
  LevelEncoder encoder(level, task);
  for (std::uint32_t tile = 0; tile < level.shape.get_tile_count(); ++tile)
    encoder.encode_tile(tile);
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(encode_tiles);

void encode_level(const TrackLevel& level, const LevelTask& task) {
  HWY_DYNAMIC_DISPATCH(encode_tiles)(level, task);
}

}  // namespace voxcast::codec
#endif
