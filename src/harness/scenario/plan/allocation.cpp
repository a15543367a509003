#include "harness/scenario/plan/allocation.h"

#include <algorithm>
#include <numeric>

namespace voxcast {
namespace {

// Products of decimal fractions, such as 0.29 x 100, fall just below the integer that they mean.
constexpr double rounding_tolerance = 1e-9;

}  // namespace

std::vector<int> allocate_proportionally(const std::vector<double>& weights, int total_count) {
  const double weight_sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  std::vector<int> indices;
  std::vector<double> remainders;
  for (int index = 0; index < std::ssize(weights); ++index) {
    const double quota = weights[index] / weight_sum * total_count;
    const int count = static_cast<int>(quota + rounding_tolerance);
    indices.insert(indices.end(), count, index);
    remainders.push_back(std::round((quota - count) / rounding_tolerance));
  }
  while (std::ssize(indices) < total_count) {
    const auto largest = std::ranges::max_element(remainders);
    indices.push_back(static_cast<int>(largest - remainders.begin()));
    *largest = -1;
  }
  std::ranges::sort(indices);
  return indices;
}

int draw_zipf_index(Random& random, int count, double exponent) {
  std::vector<double> cumulative_weights(count);
  double weight_sum = 0;
  for (int index = 0; index < count; ++index) {
    cumulative_weights[index] = weight_sum += std::pow(index + 1, -exponent);
  }
  return static_cast<int>(
      std::ranges::lower_bound(cumulative_weights, random.draw_uniform(0, weight_sum)) -
      cumulative_weights.begin());
}

std::size_t get_target_count(double fraction, std::size_t candidate_count) {
  const auto count = static_cast<std::size_t>(fraction * candidate_count + rounding_tolerance);
  return std::min(std::max<std::size_t>(1, count), candidate_count);
}

}  // namespace voxcast
