#pragma once

#include <vector>

#include "core/random.h"

namespace voxcast {

// Divides total_count in proportion to weights by largest-remainder rounding, and returns for each
// of the total_count items the index of its weight, in ascending order. Some weight must be
// positive.
std::vector<int> allocate_proportionally(const std::vector<double>& weights, int total_count);

// Returns index k in [0, count) with a probability proportional to 1 / (k + 1)^exponent.
int draw_zipf_index(Random& random, int count, double exponent);

// Returns how many of candidate_count nodes or viewers an event with this fraction addresses.
std::size_t get_target_count(double fraction, std::size_t candidate_count);

template <typename Spec>
std::vector<double> collect_weights(const std::vector<Spec>& specs, double Spec::* weight) {
  std::vector<double> weights;
  for (const Spec& spec : specs) weights.push_back(spec.*weight);
  return weights;
}

}  // namespace voxcast
