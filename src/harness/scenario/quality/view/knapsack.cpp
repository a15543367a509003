#include "harness/scenario/quality/view/knapsack.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

namespace voxcast {
namespace {

using Costs = std::array<double, 3>;

constexpr int price_iteration_count = 40;
constexpr double first_price_step = 2, price_step_decay = 0.93;
// A better choice must lower the loss by this fraction, which is 0.004 dB.
constexpr double min_relative_gain = 1e-3;
constexpr int max_node_count = 5000;

KnapsackItem add_item(KnapsackItem sum, const KnapsackItem& item, double factor = 1) {
  sum.loss += factor * item.loss;
  for (std::size_t index = 0; index < sum.costs.size(); ++index)
    sum.costs[index] += factor * item.costs[index];
  return sum;
}

bool is_within_capacity(const KnapsackItem& total) { return std::ranges::max(total.costs) <= 1; }

double get_priced_loss(const KnapsackItem& item, const Costs& prices) {
  return item.loss + prices[0] * item.costs[0] + prices[1] * item.costs[1] +
         prices[2] * item.costs[2];
}

// Lagrangian relaxation finds a feasible choice and a lower bound. Exchanges of one or two items
// improve the choice, and a search of limited size then looks for a better one.
class KnapsackSolver {
 public:
  explicit KnapsackSolver(std::span<const std::vector<KnapsackItem>> groups) : groups_(groups) {}

  std::optional<KnapsackSolution> find_solution() {
    if (is_within_capacity(try_prices({}))) return KnapsackSolution{indices_, total_.loss};
    // At these prices, only the costs count.
    const double max_loss = try_prices({1e12, 1e12, 1e12}).loss;
    Costs prices = {max_loss / 4, max_loss / 4, max_loss / 4};
    double step = first_price_step;
    for (int iteration = 0; iteration < price_iteration_count; ++iteration) {
      const Costs usage = try_prices(prices).costs;
      for (std::size_t index = 0; index < prices.size(); ++index)
        prices[index] *= std::pow(std::clamp(usage[index], 0.25, 4.0), step);
      step *= price_step_decay;
    }
    if (indices_.empty()) return std::nullopt;
    while (exchange_items()) {
    }
    start_search();
    return KnapsackSolution{indices_, total_.loss};
  }

 private:
  struct Candidate {
    int group_index = 0, item_index = 0;
    double reduced_cost = 0;
  };
  struct SearchLevel {
    std::vector<Candidate> candidates;  // Of one group.
    KnapsackItem least_later_total;     // No choice for the later levels has less of anything.
  };
  struct Exchange {
    int group_index = -1, item_index = 0;
    KnapsackItem difference;
  };

  int find_cheapest_item(int group_index, const Costs& prices) const {
    const std::vector<KnapsackItem>& items = groups_[group_index];
    const auto get_price = [&](const KnapsackItem& item) { return get_priced_loss(item, prices); };
    return static_cast<int>(std::ranges::min_element(items, {}, get_price) - items.begin());
  }

  // Returns the total of each group's cheapest item. Keeps the best feasible choice and bound.
  KnapsackItem try_prices(const Costs& prices) {
    KnapsackItem total;
    trial_indices_.clear();
    for (int group = 0; group < std::ssize(groups_); ++group) {
      trial_indices_.push_back(find_cheapest_item(group, prices));
      total = add_item(total, groups_[group][trial_indices_.back()]);
    }
    if (is_within_capacity(total) && total.loss < total_.loss) {
      total_ = total;
      indices_ = trial_indices_;
    }
    const double bound = get_priced_loss(total, prices) - prices[0] - prices[1] - prices[2];
    if (bound > lower_bound_) {
      lower_bound_ = bound;
      bound_prices_ = prices;
    }
    return total;
  }

  // Returns the items of a group in order of reduced cost, less those whose reduced cost shows that
  // no better solution has them.
  std::vector<Candidate> list_candidates(int group_index) const {
    const std::vector<KnapsackItem>& items = groups_[group_index];
    const double min_price =
        get_priced_loss(items[find_cheapest_item(group_index, bound_prices_)], bound_prices_);
    std::vector<Candidate> candidates;
    for (int index = 0; index < std::ssize(items); ++index) {
      const double reduced_cost = get_priced_loss(items[index], bound_prices_) - min_price;
      if (lower_bound_ + reduced_cost <= total_.loss || reduced_cost == 0)
        candidates.push_back({group_index, index, reduced_cost});
    }
    std::ranges::sort(candidates, {}, &Candidate::reduced_cost);
    return candidates;
  }

  // The result is in order of loss, and includes one exchange that changes nothing.
  std::vector<Exchange> list_exchanges() const {
    std::vector<Exchange> exchanges(1);
    for (int group = 0; group < std::ssize(groups_); ++group) {
      const std::vector<KnapsackItem>& items = groups_[group];
      for (const Candidate& candidate : list_candidates(group)) {
        const int item = candidate.item_index;
        if (item != indices_[group])
          exchanges.push_back({group, item, add_item(items[item], items[indices_[group]], -1)});
      }
    }
    std::ranges::sort(exchanges, {}, [](const Exchange& entry) { return entry.difference.loss; });
    return exchanges;
  }

  void start_search() {
    for (int group = 0; group < std::ssize(groups_); ++group)
      search_levels_.push_back({list_candidates(group)});
    KnapsackItem least_total;
    for (SearchLevel& level : search_levels_ | std::views::reverse) {
      level.least_later_total = least_total;
      KnapsackItem least = get_item(level.candidates.front());
      for (const Candidate& candidate : level.candidates) {
        const KnapsackItem& item = get_item(candidate);
        least.loss = std::min(least.loss, item.loss);
        std::ranges::transform(least.costs, item.costs, least.costs.begin(), std::ranges::min);
      }
      least_total = add_item(least_total, least);
    }
    search_choices(search_levels_, {}, lower_bound_);
  }

  // Branch and bound over levels, after choices that add up to total.
  void search_choices(std::span<const SearchLevel> levels, const KnapsackItem& total,
                      double bound) {
    if (levels.empty()) {
      total_ = total;
      indices_ = trial_indices_;
      return;
    }
    for (const Candidate& candidate : levels.front().candidates) {
      const double max_loss = total_.loss * (1 - min_relative_gain);
      if (bound + candidate.reduced_cost >= max_loss || ++node_count_ > max_node_count) return;
      const KnapsackItem next_total = add_item(total, get_item(candidate));
      const KnapsackItem least_total = add_item(next_total, levels.front().least_later_total);
      if (least_total.loss >= max_loss || !is_within_capacity(least_total)) continue;
      trial_indices_[candidate.group_index] = candidate.item_index;
      search_choices(levels.subspan(1), next_total, bound + candidate.reduced_cost);
    }
  }

  const KnapsackItem& get_item(const Candidate& candidate) const {
    return groups_[candidate.group_index][candidate.item_index];
  }

  // Makes the best pair of exchanges. Returns false if none lowers the loss.
  bool exchange_items() {
    const std::vector<Exchange> exchanges = list_exchanges();
    KnapsackItem best_total{.loss = total_.loss * (1 - min_relative_gain)};
    std::array<const Exchange*, 2> best_pair{};
    for (auto first = exchanges.begin(); first->difference.loss < 0; ++first) {
      const KnapsackItem partial_total = add_item(total_, first->difference);
      for (const Exchange& second : std::span(first + 1, exchanges.end())) {
        const KnapsackItem total = add_item(partial_total, second.difference);
        if (total.loss >= best_total.loss) break;
        if (second.group_index == first->group_index || !is_within_capacity(total)) continue;
        best_total = total;
        best_pair = {&*first, &second};
      }
    }
    if (!best_pair[0]) return false;
    for (const Exchange* exchange : best_pair) {
      if (exchange->group_index >= 0) indices_[exchange->group_index] = exchange->item_index;
    }
    total_ = best_total;
    return true;
  }

  std::span<const std::vector<KnapsackItem>> groups_;
  std::vector<int> indices_;  // Of the best feasible choice so far.
  KnapsackItem total_{.loss = std::numeric_limits<double>::infinity()};
  std::vector<int> trial_indices_;
  double lower_bound_ = 0;
  Costs bound_prices_{};
  std::vector<SearchLevel> search_levels_;
  int node_count_ = 0;
};

}  // namespace

std::optional<KnapsackSolution> solve_knapsack(std::span<const std::vector<KnapsackItem>> groups) {
  return KnapsackSolver(groups).find_solution();
}

}  // namespace voxcast
