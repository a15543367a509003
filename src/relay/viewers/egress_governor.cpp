#include "relay/viewers/egress_governor.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace voxcast {
namespace {

// Leaves room for control messages, repairs and the variation between frames.
constexpr double target_utilization = 0.92;
// The end of an outage that viewers share shows as loss in one interval.
constexpr int min_congested_interval_count = 2;
constexpr double notable_mean_loss = 0.07;  // Twice that of a bad wireless link.
constexpr double decrease_factor = 0.85;    // Of the rate that was delivered.
// Loss that continues below this part of the delivered rate is random, and not caused by the rate.
constexpr double min_capacity_fraction = 0.5;
constexpr double max_random_loss_fraction = 0.4;
// The increase accelerates: the budget regains the delivered rate in 1 s, and is tenfold after 3 s.
constexpr double initial_increase_fraction = 0.007;
constexpr double increase_fraction_growth = 1.15;
constexpr double min_budget_per_viewer_mbps = 0.5;

// Heavy loss for so many viewers at once is not on their own links.
bool has_shared_loss(const std::vector<double>& loss_fractions) {
  constexpr std::size_t min_viewer_count = 5;
  constexpr double heavy_loss_fraction = 0.1;
  const auto affected_count = std::ranges::count_if(
      loss_fractions, [](double fraction) { return fraction > heavy_loss_fraction; });
  return loss_fractions.size() >= min_viewer_count &&
         2 * affected_count > std::ssize(loss_fractions);
}

}  // namespace

double compute_fair_rate_limit(std::vector<double> demands_mbps, double budget_mbps) {
  if (demands_mbps.empty()) return budget_mbps;
  std::ranges::sort(demands_mbps);
  auto remaining_count = static_cast<double>(demands_mbps.size());
  for (const double demand_mbps : demands_mbps) {
    if (demand_mbps * remaining_count > budget_mbps) return budget_mbps / remaining_count;
    budget_mbps -= demand_mbps;
    --remaining_count;
  }
  return demands_mbps.back() + budget_mbps / static_cast<double>(demands_mbps.size());
}

void EgressGovernor::update_rate_limit(TimePoint now, const Measurement& measurement) {
  if (const auto previous_time = std::exchange(update_time_, now);
      previous_time && now > *previous_time) {
    egress_mbps_ =
        8e-6 * static_cast<double>(measurement.sent_size) / to_seconds(now - *previous_time);
  }
  update_measured_budget(measurement);
  const auto viewer_count = static_cast<double>(measurement.demands_mbps.size());
  measured_budget_mbps_ =
      std::max(measured_budget_mbps_, min_budget_per_viewer_mbps * viewer_count);
  const double configured_budget_mbps = target_utilization * measurement.egress_share_mbps;
  if (measured_budget_mbps_ >= configured_budget_mbps || viewer_count == 0) {
    measured_budget_mbps_ = unlimited;
    capacity_mbps_ = 0;
  }

  rate_limit_mbps_ = compute_fair_rate_limit(
      measurement.demands_mbps, std::min(configured_budget_mbps, measured_budget_mbps_));
  is_overloaded_ = std::ranges::any_of(
      measurement.demands_mbps, [&](double demand_mbps) { return demand_mbps > rate_limit_mbps_; });
}

bool EgressGovernor::has_loss() const { return mean_loss_ > notable_mean_loss; }

void EgressGovernor::update_measured_budget(const Measurement& measurement) {
  const std::vector<double>& loss_fractions = measurement.loss_fractions;
  mean_loss_ = std::reduce(loss_fractions.begin(), loss_fractions.end()) /
               std::max(static_cast<double>(loss_fractions.size()), 1.0);
  // Once a limit has been found, less evidence shows that it is reached again.
  if (!has_shared_loss(loss_fractions) && !(is_congested() && has_loss())) {
    congested_interval_count_ = 0;
    increase_fraction_ = std::min(increase_fraction_ * increase_fraction_growth, 1.0);
    measured_budget_mbps_ *= 1 + increase_fraction_;
  } else if (++congested_interval_count_ >= min_congested_interval_count) {
    const double delivered_mbps = (1 - mean_loss_) * egress_mbps_;
    capacity_mbps_ =
        std::max(delivered_mbps, mean_loss_ > max_random_loss_fraction ? 0 : capacity_mbps_);
    measured_budget_mbps_ =
        std::max(decrease_factor * std::min(measured_budget_mbps_, delivered_mbps),
                 min_capacity_fraction * capacity_mbps_);
    increase_fraction_ = initial_increase_fraction;
    congested_interval_count_ = -1;  // The next interval still reports earlier loss.
  }
}

}  // namespace voxcast
