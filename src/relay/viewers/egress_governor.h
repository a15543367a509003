#pragma once

#include <algorithm>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "core/time.h"

namespace voxcast {

// One viewer's stream. The counts cover the time since the previous sample.
struct StreamSample {
  double demand_mbps = 0;
  double base_layer_mbps = 0;  // With audio, at the full frame rate.
  double sent_size = 0;
  double delivered_size = 0;         // According to feedback, which lags by a round trip.
  double reported_packet_count = 0;  // As received or as lost.
  double lost_packet_count = 0;
};

double sum_streams(std::span<const StreamSample> streams, auto projection) {
  double sum = 0;
  for (const StreamSample& stream : streams) sum += std::invoke(projection, stream);
  return sum;
}

// Detects that a stream's path, and thus the egress, carries the stream's current rate.
class PathLossTracker {
 public:
  void add_sample(const StreamSample& stream);
  bool is_lossless() const { return lossless_sample_count_ == min_lossless_sample_count; }

 private:
  static constexpr int min_lossless_sample_count = 4;

  int lossless_sample_count_ = 0;
};

// Returns the max-min fair rate limit: the sum of min(demand_mbps, limit) is budget_mbps. If every
// demand fits, the limit lets the largest grow by an equal share of the spare rate.
double compute_fair_rate_limit(std::span<const StreamSample> streams, double budget_mbps);

// Sets one rate limit for all viewers of a shard, so that overload lowers detail from the top.
// The budget is the configured egress, or less while loss for most viewers shows that the real
// egress is lower.
class EgressGovernor {
 public:
  // Call about every 100 ms. configured_mbps is the shard's part of the configured egress.
  void update_rate_limit(TimePoint now, std::span<const StreamSample> streams,
                         double configured_mbps);

  // For a stream with base_layer_mbps, which takes precedence over the detail of other streams.
  double get_rate_limit_mbps(double base_layer_mbps = 0) const {
    return std::max(rate_limit_mbps_, base_layer_factor_ * base_layer_mbps);
  }
  // The same for a stream without loss. An estimate of the capacity may be outdated, or that of a
  // link which other viewers share, so only the configured egress takes it below P5's frame rate.
  double get_lossless_rate_limit_mbps(double base_layer_mbps) const;
  double get_egress_mbps() const { return egress_mbps_; }
  // On the scale of RelayLoad.
  double get_load() const { return load_; }
  // True if the cause is an egress below the configured one, or below the base layers.
  bool is_congested() const {
    return load_ >= 1 && (bottleneck_.has_value() || base_layer_load_ > 1);
  }
  // True if the viewers together lost enough in the last interval to suspect a full egress queue.
  bool has_loss() const;

 private:
  // An egress below the configured one.
  struct Bottleneck {
    double capacity_mbps = 0;       // The rate that was delivered during the last shared loss.
    double peak_capacity_mbps = 0;  // The highest such rate since that loss began.
    double budget_mbps = std::numeric_limits<double>::infinity();
    double increase_fraction = 0;
  };

  void measure_streams(TimePoint now, std::span<const StreamSample> streams);
  void decrease_budget(std::span<const StreamSample> streams);
  void increase_budget();

  std::optional<TimePoint> update_time_;
  double egress_mbps_ = 0;
  double last_delivered_mbps_ = 0;
  double delivered_mbps_ = 0;  // Smoothed.
  double mean_loss_ = 0;
  double random_loss_ = 0;  // The usual mean_loss_ below the capacity.

  int lossy_interval_count_ = 0;
  int lossless_interval_count_ = 0;
  int heavy_loss_interval_count_ = 0;      // Of the latest loss.
  int above_capacity_interval_count_ = 0;  // Consecutive, and without loss.
  std::optional<Bottleneck> bottleneck_;
  double base_layer_load_ = 0;
  double rate_limit_mbps_ = std::numeric_limits<double>::infinity();
  double base_layer_factor_ =
      0;  // The multiple of its base layer's rate that each stream may have.
  double configured_base_layer_factor_ = 0;  // The same without a Bottleneck, and without a limit.
  double load_ = 0;
};

}  // namespace voxcast
