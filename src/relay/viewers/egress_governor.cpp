#include "relay/viewers/egress_governor.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "delivery/sender/wire_rate.h"
#include "protocol/viewer_messages.h"

namespace voxcast {
namespace {

// Leaves room for control messages, repairs and the variation between frames.
constexpr double target_utilization = 0.92;
// Covers a base layer's repairs and the variation of its size.
constexpr double max_base_layer_factor = 1.2;

// The end of an outage that viewers share shows as loss in one interval.
constexpr int min_lossy_interval_count = 2;
constexpr double min_congestive_loss = 0.03;
constexpr double heavy_loss_fraction = 0.1;
constexpr double smoothing_gain = 0.2;
constexpr double max_random_loss = 0.4;

constexpr double decrease_factor = 0.85;
// Loss that continues below this part of the peak capacity is not caused by the rate.
constexpr double min_capacity_fraction = 0.5;

// The increase accelerates: the budget regains the capacity in 1 s.
constexpr double initial_increase_fraction = 0.007;
constexpr double increase_fraction_growth = 1.15;
// A lossless rate of this multiple of the capacity shows that the bottleneck has gone, or that the
// loss was random. It must outlast a burst of feedback.
constexpr double obsolete_capacity_factor = 1.15;
constexpr int min_above_capacity_interval_count = 3;
// Lower budgets end the heavy loss of a congestion within this time. A longer one has another
// cause, so the rate that was delivered during it is no capacity. Light loss can last at the
// capacity.
constexpr int max_congestion_interval_count = 15;
constexpr double recovery_increase_fraction = 0.15;

double get_loss_fraction(const StreamSample& stream) {
  return stream.lost_packet_count /
         std::max({stream.reported_packet_count, stream.lost_packet_count, 1.0});
}

// Returns the rate of a stream that sends promised_frame_fraction of its base layers.
double compute_promised_mbps(double base_layer_mbps) {
  return std::lerp(to_megabits_per_second(fixed_overhead_rate), base_layer_mbps,
                   promised_frame_fraction);
}

// Returns whether most streams exceed heavy_loss_fraction, which indicates loss at the relay's
// egress rather than on access links.
bool has_shared_loss(std::span<const StreamSample> streams) {
  constexpr std::size_t min_viewer_count = 5;
  const auto affected_count = std::ranges::count_if(streams, [](const StreamSample& stream) {
    return get_loss_fraction(stream) > heavy_loss_fraction;
  });
  return streams.size() >= min_viewer_count && 2 * affected_count > std::ssize(streams);
}

// Feedback arrives in bursts, so small changes of a rate are averaged and large ones apply at once.
double smooth_rate(double rate, double sample) {
  constexpr double max_noise_fraction = 0.35;
  return std::abs(sample - rate) > max_noise_fraction * rate
             ? sample
             : std::lerp(rate, sample, smoothing_gain);
}

// The same as compute_fair_rate_limit() for streams that also get base_layer_factor times their
// base_layer_mbps, if that is more.
double compute_limit_above_base_layers(std::span<const StreamSample> all_streams,
                                       double budget_mbps, double base_layer_factor) {
  std::vector streams(all_streams.begin(), all_streams.end());
  while (true) {
    const double limit_mbps = compute_fair_rate_limit(streams, budget_mbps);
    const auto large_streams = std::ranges::partition(streams, [&](const StreamSample& stream) {
      return base_layer_factor * stream.base_layer_mbps <= limit_mbps;
    });
    if (large_streams.empty() || large_streams.size() == streams.size()) return limit_mbps;
    budget_mbps -= base_layer_factor * sum_streams(large_streams, &StreamSample::base_layer_mbps);
    streams.erase(large_streams.begin(), large_streams.end());
  }
}

}  // namespace

void PathLossTracker::add_sample(const StreamSample& stream) {
  if (get_loss_fraction(stream) > heavy_loss_fraction) {
    lossless_sample_count_ = 0;
  } else if (stream.reported_packet_count > 0 && !is_lossless()) {
    ++lossless_sample_count_;
  }
}

double compute_fair_rate_limit(std::span<const StreamSample> streams, double budget_mbps) {
  if (streams.empty()) return budget_mbps;
  std::vector<double> demands_mbps(streams.size());
  std::ranges::transform(streams, demands_mbps.begin(), &StreamSample::demand_mbps);
  std::ranges::sort(demands_mbps);
  auto remaining_count = static_cast<double>(demands_mbps.size());
  for (const double demand_mbps : demands_mbps) {
    if (demand_mbps * remaining_count > budget_mbps) return budget_mbps / remaining_count;
    budget_mbps -= demand_mbps;
    --remaining_count;
  }
  return demands_mbps.back() + budget_mbps / static_cast<double>(demands_mbps.size());
}

void EgressGovernor::update_rate_limit(TimePoint now, std::span<const StreamSample> streams,
                                       double configured_mbps) {
  measure_streams(now, streams);
  // While is_congested(), has_loss() suffices without has_shared_loss().
  const bool is_lossy = has_loss() && (is_congested() || has_shared_loss(streams));
  lossy_interval_count_ = is_lossy ? lossy_interval_count_ + 1 : 0;
  if (mean_loss_ < min_congestive_loss) {
    ++lossless_interval_count_;
  } else {
    if (std::exchange(lossless_interval_count_, 0) >= min_above_capacity_interval_count)
      heavy_loss_interval_count_ = 0;
    heavy_loss_interval_count_ += mean_loss_ > heavy_loss_fraction;
  }
  const bool is_above_capacity = bottleneck_ && lossless_interval_count_ > 0 &&
                                 (heavy_loss_interval_count_ > max_congestion_interval_count ||
                                  std::min(delivered_mbps_, egress_mbps_) >
                                      obsolete_capacity_factor * bottleneck_->capacity_mbps);
  above_capacity_interval_count_ = is_above_capacity ? above_capacity_interval_count_ + 1 : 0;
  const double base_layer_mbps = sum_streams(streams, &StreamSample::base_layer_mbps);
  if (lossy_interval_count_ >= min_lossy_interval_count) decrease_budget(streams);
  if (bottleneck_ && !is_lossy) increase_budget();

  const double max_budget_mbps = target_utilization * configured_mbps;
  if (bottleneck_ && (streams.empty() || bottleneck_->budget_mbps >= max_budget_mbps)) {
    bottleneck_.reset();
  }
  const double capacity_mbps =
      bottleneck_ ? std::max(bottleneck_->capacity_mbps, delivered_mbps_) : configured_mbps;
  base_layer_load_ = streams.empty() ? 0 : base_layer_mbps / capacity_mbps;

  const double budget_mbps = bottleneck_ ? bottleneck_->budget_mbps : max_budget_mbps;
  base_layer_factor_ =
      base_layer_mbps > 0 ? std::min(budget_mbps / base_layer_mbps, max_base_layer_factor) : 0;
  configured_base_layer_factor_ = base_layer_mbps > 0 ? max_budget_mbps / base_layer_mbps : 0;
  rate_limit_mbps_ = compute_limit_above_base_layers(streams, budget_mbps, base_layer_factor_);
  load_ = streams.empty() ? 0 : sum_streams(streams, &StreamSample::demand_mbps) / budget_mbps;
  // A sender that is held below its demand cannot measure it, but the base layer's rate is exact.
  if (load_ > 1) load_ = std::max(RelayLoad::base_only_ratio * base_layer_load_, 1.0);
}

double EgressGovernor::get_lossless_rate_limit_mbps(double base_layer_mbps) const {
  const double promised_mbps = compute_promised_mbps(base_layer_mbps);
  return std::max(get_rate_limit_mbps(base_layer_mbps),
                  std::min(promised_mbps, configured_base_layer_factor_ * base_layer_mbps));
}

bool EgressGovernor::has_loss() const { return mean_loss_ > random_loss_ + min_congestive_loss; }

void EgressGovernor::measure_streams(TimePoint now, std::span<const StreamSample> streams) {
  const TimePoint previous_time = std::exchange(update_time_, now).value_or(now);
  if (now == previous_time) return;
  const double mbps_per_byte = 8e-6 / to_seconds(now - previous_time);
  egress_mbps_ = mbps_per_byte * sum_streams(streams, &StreamSample::sent_size);
  mean_loss_ = streams.empty()
                   ? 0
                   : sum_streams(streams, get_loss_fraction) / static_cast<double>(streams.size());
  const double rate_mbps = mbps_per_byte * sum_streams(streams, &StreamSample::delivered_size);
  if (rate_mbps == 0) return;  // An outage says nothing about the capacity.
  const double recent_rate_mbps =
      std::midpoint(std::exchange(last_delivered_mbps_, rate_mbps), rate_mbps);
  delivered_mbps_ = smooth_rate(delivered_mbps_, recent_rate_mbps);
  if (!bottleneck_ ||
      egress_mbps_ < std::max(bottleneck_->capacity_mbps,
                              (1 - max_random_loss) * bottleneck_->peak_capacity_mbps)) {
    // The limit on each step keeps the start of a congestion out of the estimate.
    random_loss_ += smoothing_gain * std::min(mean_loss_ - random_loss_, min_congestive_loss);
  }
}

void EgressGovernor::decrease_budget(std::span<const StreamSample> streams) {
  if (!bottleneck_) bottleneck_ = Bottleneck{};
  auto& [capacity_mbps, peak_capacity_mbps, budget_mbps, increase_fraction] = *bottleneck_;
  // A budget of 0 would never grow.
  capacity_mbps = std::max({smooth_rate(capacity_mbps, delivered_mbps_), delivered_mbps_,
                            to_megabits_per_second(fixed_overhead_rate)});
  peak_capacity_mbps =
      std::max(capacity_mbps, mean_loss_ > max_random_loss ? 0 : peak_capacity_mbps);
  const double promised_mbps = sum_streams(streams, [](const StreamSample& stream) {
    return compute_promised_mbps(stream.base_layer_mbps);
  });
  // Headroom may cost frames, but none that P5 promises and the capacity carries.
  const double min_budget_mbps =
      std::max(std::clamp(sum_streams(streams, &StreamSample::base_layer_mbps),
                          min_capacity_fraction * peak_capacity_mbps,
                          target_utilization * peak_capacity_mbps),
               std::min(promised_mbps, peak_capacity_mbps));
  budget_mbps = std::max(decrease_factor * std::min(budget_mbps, capacity_mbps), min_budget_mbps);
  increase_fraction = initial_increase_fraction;
  lossy_interval_count_ = -1;  // The next interval still reports earlier loss.
}

void EgressGovernor::increase_budget() {
  auto& [capacity_mbps, peak_capacity_mbps, budget_mbps, increase_fraction] = *bottleneck_;
  if (mean_loss_ < min_congestive_loss) peak_capacity_mbps = 0;
  increase_fraction *= increase_fraction_growth;
  if (above_capacity_interval_count_ >= min_above_capacity_interval_count) {
    // Senders have a minimum frame rate, so they may deliver far more than the budget.
    budget_mbps = std::max(budget_mbps, delivered_mbps_);
    increase_fraction = std::max(increase_fraction, recovery_increase_fraction);
  }
  budget_mbps *= 1 + increase_fraction;
}

}  // namespace voxcast
