#include "harness/scenario/quality/view/knapsack.h"

#include <algorithm>
#include <limits>

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast {
namespace {

using Groups = std::vector<std::vector<KnapsackItem>>;

// Like the levels of slices, each item has about a third of the loss and thrice the costs of the
// one before.
Groups draw_groups(Random random) {
  Groups groups(6);
  for (std::vector<KnapsackItem>& items : groups) {
    double loss = std::exp(random.draw_normal(0, 1.5)), cost = 0.01;
    for (int level = 0; level < 5; ++level, loss /= 3, cost *= 3) {
      KnapsackItem& item = items.emplace_back(loss * random.draw_uniform(0.7, 1.3));
      for (double& item_cost : item.costs) item_cost = cost * random.draw_uniform(0.4, 1.6);
    }
  }
  return groups;
}

double find_least_loss(std::span<const std::vector<KnapsackItem>> groups, KnapsackItem sum = {}) {
  double loss = std::numeric_limits<double>::infinity();
  if (std::ranges::max(sum.costs) > 1) return loss;
  if (groups.empty()) return sum.loss;
  for (KnapsackItem item : groups.front()) {
    item.loss += sum.loss;
    for (int index = 0; index < 3; ++index) item.costs[index] += sum.costs[index];
    loss = std::min(loss, find_least_loss(groups.subspan(1), item));
  }
  return loss;
}

TEST(Knapsack, IsFeasibleAndNearTheOptimum) {
  constexpr int seed_count = 100;
  double excess_sum_db = 0, max_excess_db = 0;
  for (int seed = 0; seed < seed_count; ++seed) {
    const Groups groups = draw_groups(Random(seed));
    const KnapsackSolution solution = solve_knapsack(groups).value();
    Groups chosen;
    for (std::size_t index = 0; index < groups.size(); ++index)
      chosen.push_back({groups[index][solution.item_indices[index]]});
    EXPECT_NEAR(find_least_loss(chosen), solution.loss, 1e-9) << "seed " << seed;
    const double excess_db = 10 * std::log10(solution.loss / find_least_loss(groups));
    excess_sum_db += excess_db;
    max_excess_db = std::max(max_excess_db, excess_db);
  }
  EXPECT_LT(excess_sum_db / seed_count, 0.02);
  EXPECT_LT(max_excess_db, 0.1);
}

TEST(Knapsack, TakesTheBestItemsIfAllFitAndNothingIfNoneDo) {
  const Groups groups = {{{2, {0.1, 0, 0}}, {1, {0.5, 0, 0}}}, {{0, {0.5, 1, 0}}}};
  EXPECT_EQ(solve_knapsack(groups).value().item_indices, (std::vector{1, 0}));
  EXPECT_FALSE(solve_knapsack(Groups{{{1, {0, 0, 0.6}}}, {{1, {0, 0, 0.6}}}}));
}

}  // namespace
}  // namespace voxcast
