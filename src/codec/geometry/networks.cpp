#include "codec/geometry/networks.h"

#include <algorithm>
#include <cstring>

#include "codec/geometry/upsampler.h"

namespace voxcast::codec {
namespace {

// A model file lists the weights of each layer, unit by unit.
using CoderWeights = std::int8_t[(CoderInputs::input_count + prefix_count) * coder_unit_count];
using FineWeights = std::int8_t[(UpsamplerInputs::input_count + slot_count) * fine_unit_count];
using CoarseWeights = std::int8_t[UpsamplerInputs::input_count * coarse_unit_counts[0] +
                                  (coarse_unit_counts[0] + slot_count) * coarse_unit_counts[1]];

constexpr CoderWeights coder_smooth = {
#include "codec/geometry/models/coder_smooth.inc"
};
constexpr CoderWeights coder_detailed = {
#include "codec/geometry/models/coder_detailed.inc"
};
constexpr CoderWeights coder_thin = {
#include "codec/geometry/models/coder_thin.inc"
};
constexpr CoderWeights coder_fused = {
#include "codec/geometry/models/coder_fused.inc"
};
constexpr CoderWeights coder_noisy = {
#include "codec/geometry/models/coder_noisy.inc"
};
constexpr CoderWeights coder_depth_near = {
#include "codec/geometry/models/coder_depth_near.inc"
};
constexpr CoderWeights coder_depth_far = {
#include "codec/geometry/models/coder_depth_far.inc"
};
constexpr CoderWeights coder_depth_coarse = {
#include "codec/geometry/models/coder_depth_coarse.inc"
};
constexpr FineWeights upsampler_solid = {
#include "codec/geometry/models/upsampler_solid.inc"
};
constexpr FineWeights upsampler_thin = {
#include "codec/geometry/models/upsampler_thin.inc"
};
constexpr FineWeights upsampler_noisy = {
#include "codec/geometry/models/upsampler_noisy.inc"
};
constexpr CoarseWeights upsampler_level_2 = {
#include "codec/geometry/models/upsampler_level_2.inc"
};
constexpr CoarseWeights upsampler_coarse = {
#include "codec/geometry/models/upsampler_coarse.inc"
};

template <typename Inputs, int unit_count>
void read_layer(const std::int8_t*& weights, InputLayer<Inputs, unit_count>& layer) {
  for (std::size_t field = 0, first_input = 0; field < Inputs::field_widths.size(); ++field) {
    for (unsigned value = 1; value < 1U << Inputs::field_widths[field]; ++value) {
      for (std::size_t unit = 0; unit < unit_count; ++unit) {
        int sum = 0;
        for (unsigned bits = value; bits != 0; bits &= bits - 1)
          sum += weights[unit * Inputs::input_count + first_input + std::countr_zero(bits)];
        layer.rows[value][field][unit] = std::clamp(sum, INT8_MIN, INT8_MAX);
      }
    }
    first_input += Inputs::field_widths[field];
  }
  weights += std::size_t{Inputs::input_count} * unit_count;
}

template <int input_count, int unit_count>
void read_layer(const std::int8_t*& weights, DenseLayer<input_count, unit_count>& layer) {
  for (int unit = 0; unit < unit_count; ++unit) {
    for (auto& pairs : layer.weights) weights = std::ranges::copy_n(weights, 2, pairs[unit]).in;
  }
}

void read_layer(const std::int8_t*& weights, CoderNetwork::PrefixLayer& layer) {
  std::memcpy(layer.byte_weights, weights, sizeof(layer.byte_weights));
  for (auto& row : layer.weights) weights = std::ranges::copy_n(weights, coder_unit_count, row).in;
}

template <typename Network, const std::int8_t* model>
const Network& get_network() {
  static const struct LoadedNetwork : Network {
    LoadedNetwork() : Network{} {
      const std::int8_t* weights = model;
      read_layer(weights, this->input);
      if constexpr (std::is_same_v<Network, CoarseUpsamplerNetwork>)
        read_layer(weights, this->hidden);
      read_layer(weights, this->output);
    }
  } network;
  return network;
}

template <typename Network, const std::int8_t*... models>
constexpr std::array network_getters{get_network<Network, models>...};

}  // namespace

const CoderNetwork& get_coder_network(int model_index) {
  constexpr auto& getters =
      network_getters<CoderNetwork, coder_smooth, coder_detailed, coder_thin, coder_fused,
                      coder_noisy, coder_depth_near, coder_depth_far, coder_depth_coarse>;
  static_assert(getters.size() == coder_model_count);
  return getters[model_index]();
}

const FineUpsamplerNetwork& get_fine_upsampler_network(int model_index) {
  constexpr auto& getters =
      network_getters<FineUpsamplerNetwork, upsampler_solid, upsampler_thin, upsampler_noisy>;
  static_assert(getters.size() == upsampler_model_count);
  return getters[model_index]();
}

const CoarseUpsamplerNetwork& get_coarse_upsampler_network(int level) {
  return level == 2 ? get_network<CoarseUpsamplerNetwork, upsampler_level_2>()
                    : get_network<CoarseUpsamplerNetwork, upsampler_coarse>();
}

}  // namespace voxcast::codec
