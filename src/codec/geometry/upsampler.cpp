#include "codec/geometry/upsampler.h"

#include <algorithm>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/geometry/upsampler.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/geometry/network_layers-inl.h"
#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

// Returns the slots whose logits exceed threshold.
HWY_INLINE unsigned compare_logits(const std::int32_t* logits, std::int32_t threshold) {
  constexpr CappedTag<std::int32_t, slot_count> i32;
  unsigned slots = 0;
  for (std::size_t slot = 0; slot < slot_count; slot += Lanes(i32))
    slots |= get_mask_bits(i32, Gt(Load(i32, logits + slot), Set(i32, threshold))) << slot;
  return slots;
}

// Returns a byte for each axis, which is 255 if the node has no face neighbor along that axis.
HWY_INLINE unsigned find_normal_axes(const UpsamplerInputs::Context& context) {
  constexpr int center = 7;
  constexpr unsigned own_plane = 4 * UpsamplerInputs::field_scale;
  const unsigned neighbors = ((context[center - 5] | context[center + 5]) & own_plane) |
                             (context[center - 1] | context[center + 1]) << 8 |
                             (context[center] | context[center] >> 2) << 17;
  return 255 * (~neighbors / own_plane & 0x010101);
}

// By occupancy, a byte for each axis: the empty slots whose sibling along that axis is empty too.
constexpr auto empty_pairs = [] {
  std::array<std::uint32_t, 256> table{};
  for (unsigned occupancy = 0; occupancy < 256; ++occupancy) {
    for (int bit = 0; bit < 3 * slot_count; ++bit) {
      const int slot = bit % slot_count, sibling = slot ^ get_slot_bit(bit / slot_count);
      table[occupancy] |= (~(occupancy >> slot | occupancy >> sibling) & 1) << bit;
    }
  }
  return table;
}();

// Selects the slots with positive logits. Where a flat surface is equally likely to cross either of
// two slots along its normal, that would leave a hole, so the likelier slot is added.
HWY_INLINE std::uint8_t select_children(const std::int32_t* logits, unsigned normal_axes) {
  constexpr int min_added_logit = -(1 << (activation_fraction_bits + dense_weight_fraction_bits));
  unsigned occupancy = compare_logits(logits, 0);
  const unsigned plausible_slots = compare_logits(logits, min_added_logit);
  for (unsigned holes = 0x010101 * plausible_slots & empty_pairs[occupancy] & normal_axes;
       holes != 0; holes &= holes - 1) {
    const int axis = std::countr_zero(holes) / 8, slot = std::countr_zero(holes) % 8;
    if (logits[slot] >= logits[slot ^ get_slot_bit(axis)]) occupancy |= 1U << slot;
  }
  return occupancy != 0 ? occupancy : 1 << (std::max_element(logits, logits + slot_count) - logits);
}

// Runs each layer for a batch of nodes before the next layer, so that their latencies overlap.
template <typename Network>
HWY_INLINE void predict_plane(const Network& network, const UpsamplerInputs inputs,
                              std::span<const PlaneSweep::Entry> entries, std::uint8_t* occupancy) {
  constexpr std::size_t max_batch_size = 32;
  for (std::size_t first = 0; first < entries.size(); first += max_batch_size) {
    const auto batch = entries.subspan(first, std::min(max_batch_size, entries.size() - first));
    HWY_ALIGN std::int16_t activations[max_batch_size][coarse_unit_counts[0]];
    UpsamplerInputs::Context contexts[max_batch_size];
    for (std::size_t index = 0; index < batch.size(); ++index)
      inputs.read_context(batch[index].column_index, contexts[index]);
    for (std::size_t index = 0; index < batch.size(); ++index)
      evaluate_layer(network.input, contexts[index], activations[index]);
    if constexpr (std::is_same_v<Network, CoarseUpsamplerNetwork>) {
      for (std::size_t index = 0; index < batch.size(); ++index)
        evaluate_layer(network.hidden, activations[index], activations[index]);
    }
    HWY_ALIGN std::int32_t logits[max_batch_size][slot_count];
    for (std::size_t index = 0; index < batch.size(); ++index)
      evaluate_layer(network.output, activations[index], logits[index]);
    for (std::size_t index = 0; index < batch.size(); ++index) {
      occupancy[batch[index].node_index] =
          select_children(logits[index], find_normal_axes(contexts[index]));
    }
  }
}

}  // namespace

void predict_children(int level, int model_index, const PlaneSweep& sweep,
                      std::span<const PlaneSweep::Entry> entries, std::uint8_t* occupancy) {
  const UpsamplerInputs inputs(sweep);
  if (level == 1) {
    predict_plane(get_fine_upsampler_network(model_index), inputs, entries, occupancy);
  } else {
    predict_plane(get_coarse_upsampler_network(level), inputs, entries, occupancy);
  }
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(predict_children);

void Upsampler::predict_occupancy(const LevelNodes& nodes, int model_index,
                                  std::uint8_t* occupancy) {
  sweep_.start_sweep(nodes, UpsamplerInputs::direction);
  for (auto entries = sweep_.advance_plane(); !entries.empty(); entries = sweep_.advance_plane())
    HWY_DYNAMIC_DISPATCH(predict_children)(nodes.level, model_index, sweep_, entries, occupancy);
}

int Upsampler::choose_model(const LevelNodes& nodes, const std::uint8_t* occupancy) {
  constexpr std::size_t sample_count = 2048;
  const std::size_t sample_stride = nodes.positions.size() / sample_count + 1;
  std::array<int, upsampler_model_count> error_counts{};
  std::size_t index = 0;
  sweep_.start_sweep(nodes, UpsamplerInputs::direction);
  for (auto entries = sweep_.advance_plane(); !entries.empty(); entries = sweep_.advance_plane()) {
    for (; index < entries.size(); index += sample_stride) {
      const PlaneSweep::Entry sample{entries[index].column_index, 0};
      for (int model_index = 0; model_index < upsampler_model_count; ++model_index) {
        std::uint8_t predicted = 0;
        HWY_DYNAMIC_DISPATCH(predict_children)(1, model_index, sweep_, {&sample, 1}, &predicted);
        error_counts[model_index] += bit_counts[predicted ^ occupancy[entries[index].node_index]];
      }
    }
    index -= entries.size();
  }
  return static_cast<int>(std::ranges::min_element(error_counts) - error_counts.begin());
}

}  // namespace voxcast::codec
#endif
