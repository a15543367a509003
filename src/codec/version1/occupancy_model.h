#pragma once

#include "codec/version1/occupancy_context.h"

namespace voxcast::codec::version1 {

// Each model was trained on one kind of surface. Each segment names one.
inline constexpr int occupancy_model_count = 12;
// Contexts with similar statistics share a distribution, which keeps a model in the L1 cache.
inline constexpr int distributions_per_nibble = 192;
inline constexpr int nibble_probability_bits = 15;

struct alignas(32) NibbleDistribution {
  std::array<std::int16_t, 16> starts;  // The sum of the frequencies of all lower nibbles.
};

// Those of the first nibble, then those of the second. The next element's first start, 0, serves as
// a distribution's end modulo 2^15, so one more element follows.
using NibbleDistributions = std::array<NibbleDistribution, 2 * distributions_per_nibble + 1>;

struct OccupancyModel {
  NibbleDistributions distributions{};
  std::array<std::uint8_t, occupancy_context_count> distribution_indices;

  std::size_t get_distribution_index(std::size_t nibble_index, unsigned context) const {
    return nibble_index * distributions_per_nibble + distribution_indices[context];
  }
};

// Multiplies the frequency of each nibble in the delta form; 16 fraction bits.
struct alignas(32) NibbleWeights {
  std::array<std::uint16_t, 16> weights;
};

struct OccupancyModels {
  std::array<OccupancyModel, occupancy_model_count> spatial;
  std::array<std::array<NibbleWeights, 16>, confidence_count> temporal;  // By predicted nibble.
};

const OccupancyModels& get_occupancy_models();

// The form in which train_occupancy_models writes its result. A weight W is stored as the
// attenuation -4 log2(W).
struct TrainedOccupancyModels {
  struct Spatial {
    std::uint8_t attenuations[2][distributions_per_nibble][16];
    std::uint8_t distribution_indices[occupancy_context_count];
  };
  Spatial spatial[occupancy_model_count];
  std::uint8_t temporal_attenuations[confidence_count][5];  // By the count of mispredicted slots.
};

}  // namespace voxcast::codec::version1
