#include "codec/version1/occupancy_model.h"

namespace voxcast::codec::version1 {
namespace {

constexpr std::uint8_t trained_bytes[] = {
#include "codec/version1/trained_occupancy_models.inc"
};

std::uint32_t to_weight(std::uint8_t attenuation) {
  constexpr std::uint32_t quarter_octaves[] = {65535, 55109, 46341, 38968};
  return quarter_octaves[attenuation % 4] >> std::min(attenuation / 4, 16);
}

NibbleDistribution make_distribution(const std::uint8_t (&attenuations)[16]) {
  std::uint32_t weight_sum = 0;
  for (const std::uint8_t attenuation : attenuations) weight_sum += to_weight(attenuation);
  NibbleDistribution distribution;
  std::uint64_t lower_sum = 0;
  for (int nibble = 0; nibble < 16; lower_sum += to_weight(attenuations[nibble++])) {
    distribution.starts[nibble] =
        lower_sum * ((1 << nibble_probability_bits) - 16) / weight_sum + nibble;
  }
  return distribution;
}

struct InitializedModels : OccupancyModels {
  InitializedModels() {
    static_assert(sizeof(trained_bytes) == sizeof(TrainedOccupancyModels));
    const auto& trained = *reinterpret_cast<const TrainedOccupancyModels*>(trained_bytes);
    for (int index = 0; index < occupancy_model_count; ++index) {
      const TrainedOccupancyModels::Spatial& source = trained.spatial[index];
      std::ranges::copy(source.distribution_indices, spatial[index].distribution_indices.begin());
      for (int nibble_index = 0; nibble_index < 2; ++nibble_index) {
        std::ranges::transform(
            source.attenuations[nibble_index],
            &spatial[index].distributions[nibble_index * distributions_per_nibble],
            make_distribution);
      }
    }
    for (int confidence = 0; confidence < confidence_count; ++confidence) {
      for (int predicted = 0; predicted < 16; ++predicted) {
        for (int nibble = 0; nibble < 16; ++nibble) {
          temporal[confidence][predicted].weights[nibble] =
              to_weight(trained.temporal_attenuations[confidence][bit_counts[predicted ^ nibble]]);
        }
      }
    }
  }
};

}  // namespace

const OccupancyModels& get_occupancy_models() {
  static const InitializedModels models;
  return models;
}

}  // namespace voxcast::codec::version1
