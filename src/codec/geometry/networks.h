#pragma once

#include <algorithm>
#include <cstdint>

#include "codec/geometry/network_inputs.h"

// The trained geometry networks, in the layouts that their kernels read. They are part of the
// bitstream's definition. Each layer but the last is followed by a ReLU.
namespace voxcast::codec {

// The weights of the first layer have the scale of activations.
inline constexpr int activation_fraction_bits = 4;
inline constexpr int dense_weight_fraction_bits = 6;
inline constexpr int prefix_weight_fraction_bits = 5;

// A first layer: for each value of each field of a context, the sum of the weights of its set bits.
// The rows of a context are added in order, with saturation.
template <typename Inputs, int unit_count>
struct InputLayer {
  static constexpr std::size_t rows_per_value = Inputs::field_scale / 4;
  static_assert(rows_per_value >= Inputs::field_widths.size());

  // By value and field. The same values are frequent in every field, so they share cache lines.
  alignas(
      64) std::int8_t rows[1 << std::ranges::max(Inputs::field_widths)][rows_per_value][unit_count];
};

template <int input_count, int unit_count>
struct DenseLayer {
  alignas(64) std::int16_t weights[input_count / 2][unit_count][2];  // For pairs of inputs.
};

inline constexpr int coder_unit_count = 32;
// A prefix is a 1 bit followed by the bits of the slots coded so far, from slot 7 downward.
inline constexpr int prefix_count = 256;

// Gives the logit of the next slot's bit: the dot product of the activations and a prefix's row.
struct CoderNetwork {
  InputLayer<CoderInputs, coder_unit_count> input;
  struct PrefixLayer {
    alignas(64) std::int16_t weights[prefix_count][coder_unit_count];
    alignas(64) std::int8_t byte_weights[prefix_count][coder_unit_count];  // The same values.
  } output;
};

inline constexpr int fine_unit_count = 32;
inline constexpr int coarse_unit_counts[] = {64, 16};

// Both give a logit for each slot. The fine one is for level 1, which has most of the nodes.
struct FineUpsamplerNetwork {
  InputLayer<UpsamplerInputs, fine_unit_count> input;
  DenseLayer<fine_unit_count, slot_count> output;
};
struct CoarseUpsamplerNetwork {
  InputLayer<UpsamplerInputs, coarse_unit_counts[0]> input;
  DenseLayer<coarse_unit_counts[0], coarse_unit_counts[1]> hidden;
  DenseLayer<coarse_unit_counts[1], slot_count> output;
};

inline constexpr int coder_model_index_bits = 3;
inline constexpr int coder_model_count = 1 << coder_model_index_bits;

// Each network is built at its first use, without heap memory. Thread-safe.
const CoderNetwork& get_coder_network(int model_index);
const FineUpsamplerNetwork& get_fine_upsampler_network(int model_index);
const CoarseUpsamplerNetwork& get_coarse_upsampler_network(int level);

}  // namespace voxcast::codec
