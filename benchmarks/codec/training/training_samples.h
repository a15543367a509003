#pragma once

#include "../octree_levels.h"
#include "core/random.h"
#include "network_trainer.h"

namespace voxcast::codec {

enum class NetworkRole : std::uint8_t { Coder, Upsampler };

struct SamplingOptions {
  NetworkRole role;
  int level;
  bool permutes_axes;  // Otherwise z stays the depth axis.
  std::size_t sample_count;
};

// Appends nodes of randomly moved and mirrored copies of cloud, as the networks see them.
void append_training_samples(const Positions& cloud, const SamplingOptions& options, Random& random,
                             std::vector<TrainingSample>& samples);

}  // namespace voxcast::codec
