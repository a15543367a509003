#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "core/time.h"

namespace voxcast {

// Returns the max-min fair rate limit: the sum of min(demand, limit) is budget_mbps. If every
// demand fits, the limit lets the largest grow by an equal share of the spare rate.
double compute_fair_rate_limit(std::vector<double> demands_mbps, double budget_mbps);

// Sets one rate limit for all viewers of a shard, so that overload lowers detail from the top.
// The budget is the configured egress, or less while loss for most viewers shows that the real
// egress is lower.
class EgressGovernor {
 public:
  struct Measurement {
    std::vector<double> demands_mbps;    // One for each viewer.
    std::vector<double> loss_fractions;  // One for each viewer, since the last update.
    std::uint64_t sent_size = 0;         // Since the last update.
    double egress_share_mbps = 0;
  };

  // Call about every 100 ms.
  void update_rate_limit(TimePoint now, const Measurement& measurement);

  double get_rate_limit_mbps() const { return rate_limit_mbps_; }
  double get_egress_mbps() const { return egress_mbps_; }
  bool is_overloaded() const { return is_overloaded_; }
  // True if the cause is an egress below the configured one.
  bool is_congested() const { return is_overloaded_ && measured_budget_mbps_ != unlimited; }
  // True if the viewers together lost enough in the last interval to suspect a full egress queue.
  bool has_loss() const;

 private:
  static constexpr double unlimited = std::numeric_limits<double>::infinity();

  void update_measured_budget(const Measurement& measurement);

  std::optional<TimePoint> update_time_;
  int congested_interval_count_ = 0;
  double measured_budget_mbps_ = unlimited;
  double capacity_mbps_ = 0;  // The highest rate that was delivered despite shared loss.
  double mean_loss_ = 0;
  double increase_fraction_ = 0;
  double rate_limit_mbps_ = unlimited;
  double egress_mbps_ = 0;
  bool is_overloaded_ = false;
};

}  // namespace voxcast
