// Evaluates the layers of the geometry networks. Highway includes this file once for each target.
// No dense layer can overflow, so the order of its additions does not affect the result.
#if defined(VOXCAST_NETWORK_LAYERS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_NETWORK_LAYERS_INL_H
#undef VOXCAST_NETWORK_LAYERS_INL_H
#else
#define VOXCAST_NETWORK_LAYERS_INL_H
#endif

#include <hwy/highway.h>

#include "codec/geometry/networks.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

using namespace hwy::HWY_NAMESPACE;

// Returns the sums of the products of adjacent 16-bit lanes.
template <typename Tag>
HWY_INLINE Vec<Tag> multiply_pairs(Tag i32, auto first, auto second) {
  auto upper_sums = Zero(i32);
  const auto lower_sums = ReorderWidenMulAccumulate(i32, first, second, Zero(i32), upper_sums);
  return RearrangeToOddPlusEven(lower_sums, upper_sums);
}

// Activation has 8 or 16 bits.
template <typename Inputs, int unit_count, typename Activation>
HWY_INLINE void evaluate_layer(const InputLayer<Inputs, unit_count>& layer,
                               const typename Inputs::Context& context, Activation* activations) {
  constexpr CappedTag<std::int8_t, unit_count> i8;
  constexpr std::size_t lane_count = MaxLanes(i8), vector_count = unit_count / lane_count;
  Vec<decltype(i8)> sums[vector_count];
  for (auto& sum : sums) sum = Zero(i8);
  HWY_UNROLL(15)
  for (std::size_t field = 0; field < Inputs::field_widths.size(); ++field) {
    const auto* row = reinterpret_cast<const std::int8_t*>(&layer.rows) + field * unit_count +
                      sizeof(layer.rows[0]) / Inputs::field_scale * context[field];
    for (std::size_t index = 0; index < vector_count; ++index)
      sums[index] = SaturatedAdd(sums[index], Load(i8, row + index * lane_count));
  }
  for (std::size_t index = 0; index < vector_count; ++index, activations += lane_count) {
    const auto values = Max(sums[index], Zero(i8));
    if constexpr (sizeof(Activation) == 1) {
      Store(values, i8, activations);
    } else {
      constexpr Half<decltype(i8)> half;
      constexpr Rebind<Activation, decltype(half)> wide;
      Store(PromoteTo(wide, LowerHalf(half, values)), wide, activations);
      Store(PromoteTo(wide, UpperHalf(half, values)), wide, activations + lane_count / 2);
    }
  }
}

// Writes activations if Output has 16 bits, and unscaled logits if it has 32.
template <int input_count, int unit_count, typename Output>
HWY_INLINE void evaluate_layer(const DenseLayer<input_count, unit_count>& layer,
                               const std::int16_t* inputs, Output* outputs) {
  constexpr CappedTag<std::int32_t, unit_count> i32;
  constexpr Repartition<std::int16_t, decltype(i32)> i16;
  constexpr std::size_t lane_count = MaxLanes(i32), vector_count = unit_count / lane_count;
  Vec<decltype(i32)> sums[vector_count];
  for (auto& sum : sums) sum = Zero(i32);
  for (std::size_t pair_index = 0; pair_index < input_count / 2; ++pair_index) {
    std::int32_t pair;
    std::memcpy(&pair, inputs + 2 * pair_index, sizeof(pair));
    for (std::size_t index = 0; index < vector_count; ++index) {
      const auto weights = Load(i16, layer.weights[pair_index][index * lane_count]);
      sums[index] = Add(sums[index], multiply_pairs(i32, BitCast(i16, Set(i32, pair)), weights));
    }
  }
  constexpr Rebind<Output, decltype(i32)> output_tag;
  for (std::size_t index = 0; index < vector_count; ++index) {
    if constexpr (sizeof(Output) == 2) {
      const auto activations = Max(Zero(i32), ShiftRight<dense_weight_fraction_bits>(sums[index]));
      Store(DemoteTo(output_tag, activations), output_tag, outputs + index * lane_count);
    } else {
      Store(sums[index], output_tag, outputs + index * lane_count);
    }
  }
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
