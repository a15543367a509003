#pragma once

#include <cstdint>
#include <vector>

#include "codec/color/coefficient_model.h"

namespace voxcast {

// The storage of a codec::SymbolModel.
struct ClusteredModel {
  std::vector<codec::SymbolFrequencies> distributions;
  std::vector<std::uint8_t> distribution_indices;
};

// Appends contexts to model, with the distribution_count distributions that code counts in the
// fewest bits, as far as k-means finds them.
void cluster_contexts(const codec::ContextArray& contexts, const codec::SymbolCounts& counts,
                      int distribution_count, ClusteredModel& model);

}  // namespace voxcast
