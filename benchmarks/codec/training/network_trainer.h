#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace voxcast::codec {

struct TrainingSample {
  std::array<std::uint64_t, 2> input_bits{};
  std::uint8_t occupancy = 0;
};

struct TrainingOptions {
  // The input count, then each layer's unit count. The last is slot_count for an upsampler, and
  // prefix_count for a coder.
  std::vector<int> layer_sizes;
  // The loss of an occupied slot, relative to that of an empty one.
  float occupied_weight = 1;
  std::size_t step_count = 0;
  std::span<const int> field_widths;  // The first layer saturates after each field.
};

struct TrainedNetwork {
  std::vector<std::int8_t> weights;  // In the order of a model file.
  double bits_per_node = 0;          // The training loss of the last steps.
};

// Minimizes the cross entropy with Adam. The last steps use the quantized weights.
TrainedNetwork train_network(std::vector<TrainingSample> samples, const TrainingOptions& options);

}  // namespace voxcast::codec
