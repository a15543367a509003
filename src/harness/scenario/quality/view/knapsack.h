#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

namespace voxcast {

struct KnapsackItem {
  double loss = 0;                // At least 0.
  std::array<double, 3> costs{};  // As fractions of three capacities.
};

struct KnapsackSolution {
  std::vector<int> item_indices;  // By group.
  double loss = 0;
};

// The multiple-choice knapsack problem: takes one item of each group, so that no cost adds up to
// more than 1 and the total loss is least. Returns nothing if it finds no such choice. It is a
// heuristic, whose distance from the optimum is in journal/view-scoring.md.
std::optional<KnapsackSolution> solve_knapsack(std::span<const std::vector<KnapsackItem>> groups);

}  // namespace voxcast
