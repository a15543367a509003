#include "delivery/sender/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace voxcast {
namespace {

// The rest absorbs key forms, repairs and the variation of frame sizes.
constexpr double max_share = 0.85;
constexpr double min_share = 0.02;

// A decrease keeps this fraction of the received rate, or less for a long queue. The constant term
// favors the slower flows, so the shares of viewers on one link converge.
constexpr double max_decrease_factor = 0.8;
constexpr double min_decrease_factor = 0.65;
constexpr double fairness_share = 0.03;
// While one queue lasts, each further decrease keeps this fraction of the share instead: the
// received rate then reflects the limit on bytes in flight.
constexpr double repeated_decrease_factor = 0.87;
constexpr Duration decrease_interval = 200ms;  // Beyond one round trip.

// Trains do not show other viewers on the link, so a new stream leaves them room. Its share then
// rises per second by startup_increase_mbps within the range below: a fast link can have more
// viewers.
constexpr double startup_share = 0.25;
constexpr double startup_increase_mbps = 5;
constexpr double min_startup_increase = 0.15;
constexpr double max_startup_increase = 0.4;
// A resumed stream leaves room too, since the link may have dropped during the failover.
constexpr double max_initial_share = 0.5;
// Per second, after a decrease. It accelerates, and restores any share within 6 s without a queue.
constexpr double min_share_increase = 0.05;
constexpr double share_increase_growth = 0.01;
// A longer time between two feedback messages is not evidence of spare capacity.
constexpr Duration max_update_interval = 150ms;
// A line rate that rises by this factor belongs to another bottleneck, for which the startup
// repeats.
constexpr double new_bottleneck_factor = 2.5;
constexpr double new_bottleneck_share = 0.45;

// A share that the content does not use is untested, and every viewer on a link gets a heavier
// scene at once. So the rate exceeds the recent demand by little. These are fractions of the
// capacity.
constexpr double min_untested_share = 0.4;
constexpr double demand_margin_share = 0.1;
constexpr double demand_increase_share = 0.25;        // Per second.
constexpr double min_tested_capacity_fraction = 0.8;  // A smaller fall may be noise.

// A queue that neither drains after a decrease nor grows by this fraction belongs to a download,
// which takes whatever this stream yields. The share then rises again, by reclaim_increase a
// second.
constexpr double stable_queue_growth = 0.25;
constexpr double reclaim_increase = 0.15;
constexpr double max_reclaimed_share = 0.35;

// The headroom is what the standing delay may grow by before frames may be too late.
constexpr Duration saturation_headroom = 45ms;
constexpr Duration min_reclaim_headroom = 25ms;
constexpr Duration min_displayable_headroom = -30ms;

// A train shows the capacity only if it leaves faster than the bottleneck forwards it.
constexpr double small_burst_pacing_gain = 1.1;
constexpr double pacing_gain = 2;

// Loss is congestive if this many consecutive intervals each lose min_interval_loss, and together
// min_run_loss, of their packets.
constexpr int congestive_interval_count = 5;
constexpr Duration loss_interval = 40ms;
constexpr std::uint64_t min_interval_packet_count = 12;
constexpr double min_interval_loss = 0.1;
constexpr double min_run_loss = 0.2;
// The ceiling grows with the cube of the time since the loss, and doubles after this time.
constexpr double ceiling_doubling_seconds = 8;
// Bursts stay small for this long after congestive loss, to fit a shallow buffer or token bucket.
// Trying large ones again costs several seconds of detail there, so it is done less often next
// time.
constexpr Duration min_small_burst_duration = 30s;
constexpr Duration max_small_burst_duration = 240s;
constexpr std::uint32_t small_burst_packet_count = 6;
// A token bucket that a download keeps empty drops the end of every burst, and so of every base
// layer. Below this ceiling, its packets therefore leave one by one.
constexpr double starved_ceiling = to_bytes_per_second(2.5);
constexpr Duration starved_packet_interval = 4ms;

}  // namespace

RateController::RateController()
    : share_(startup_share), small_burst_duration_(min_small_burst_duration) {}

double RateController::set_initial_rate(double rate) {
  initial_rate_ = rate;
  return rate / max_share;
}

void RateController::update_rate(TimePoint now, const LinkEstimator& link,
                                 const TransmitCounters& counters, Duration max_delay) {
  if (!update_time_) {
    interval_start_ = lossy_run_start_ = {now};
    update_time_ = decrease_time_ = now;
  }
  update_share(now, link, max_delay);
  update_ceiling(now, link, counters);
  update_time_ = now;
}

void RateController::remove_ceiling() {
  ceiling_ = congestion_rate_ = std::numeric_limits<double>::infinity();
}

void RateController::update_demand(double demand, Duration frame_interval,
                                   const LinkEstimator& link) {
  demand_ = std::min(
      demand, demand_ + demand_increase_share * link.get_capacity() * to_seconds(frame_interval));
  tested_capacity_ = link.get_capacity();
}

void RateController::validate_demand(const LinkEstimator& link) {
  if (link.get_capacity() < min_tested_capacity_fraction * tested_capacity_) demand_ = 0;
}

double RateController::get_share_rate(const LinkEstimator& link) const {
  return std::max(share_ * link.get_line_rate(), initial_rate_);
}

double RateController::get_target_rate(const LinkEstimator& link) const {
  const double capacity = link.get_capacity();
  return std::min(
      {get_share_rate(link),
       std::max(demand_ + demand_margin_share * capacity, min_untested_share * capacity),
       max_share * std::min(capacity, ceiling_)});
}

Pacing RateController::get_pacing(const LinkEstimator& link) const {
  if (!congestion_time_) return {pacing_gain * link.get_capacity(), max_burst_packet_count};
  // Spaced packets form no trains, so nothing would correct an estimate that is too low.
  const bool spaces_packets = ceiling_ < std::min(starved_ceiling, link.get_capacity());
  return {small_burst_pacing_gain * std::min(link.get_capacity(), ceiling_),
          small_burst_packet_count, spaces_packets ? starved_packet_interval : 0ms};
}

void RateController::update_share(TimePoint now, const LinkEstimator& link, Duration max_delay) {
  const DelayEstimator& delays = link.get_delays();
  const Duration queue_delay = delays.get_standing_delay() - delays.get_route_delay();
  const Duration headroom = max_delay - delays.get_standing_delay();
  const bool has_queue = queue_delay > delays.get_queue_threshold();
  const bool has_shared_queue = has_queue && !delays.is_queue_draining() && !link.is_sole_flow();
  const Duration steady_delay = delays.get_path_delay() + delays.get_queue_threshold();
  const bool has_stable_queue =
      headroom > 0ms &&
      delays.get_standing_delay() < steady_delay + stable_queue_growth * delays.get_path_delay();
  is_link_saturated_ = has_shared_queue && !has_stable_queue && headroom < saturation_headroom;
  is_queue_too_long_ = has_queue && !link.is_sole_flow() && headroom < min_displayable_headroom;

  const Duration elapsed = std::min(now - *update_time_, max_update_interval);
  if (link.has_capacity_sample()) {
    const double initial_share = std::exchange(initial_rate_, 0) / link.get_line_rate();
    share_ = std::max(share_, std::min(initial_share, max_initial_share));
  }
  if (!has_queue) {
    increase_share(elapsed, link);
  } else if (has_stable_queue) {
    if (has_shared_queue && delays.get_recent_delay() < steady_delay &&
        headroom > min_reclaim_headroom)
      reclaim_share(elapsed);
  } else if (has_shared_queue &&
             now >= decrease_time_ + delays.get_round_trip_time() + decrease_interval) {
    decrease_share(link, queue_delay);
    decrease_time_ = now;
  }
  if (shared_line_rate_ && link.get_line_rate() > new_bottleneck_factor * *shared_line_rate_) {
    share_ = std::max(share_, new_bottleneck_share);
    shared_line_rate_.reset();
  }
  share_ = std::clamp(share_, min_share, max_share);
}

void RateController::increase_share(Duration elapsed, const LinkEstimator& link) {
  recovery_seconds_ += to_seconds(elapsed);
  const double increase =
      shared_line_rate_
          ? min_share_increase + share_increase_growth * recovery_seconds_ * recovery_seconds_
          : std::clamp(to_bytes_per_second(startup_increase_mbps) / link.get_capacity(),
                       min_startup_increase, max_startup_increase);
  share_ += increase * to_seconds(elapsed);
}

// If the queue was that of other viewers after all, this makes it grow, and all of them back off.
void RateController::reclaim_share(Duration elapsed) {
  if (share_ < max_reclaimed_share) share_ += reclaim_increase * to_seconds(elapsed);
  recovery_seconds_ += to_seconds(elapsed);
}

void RateController::decrease_share(const LinkEstimator& link, Duration queue_delay) {
  const double factor =
      std::max(max_decrease_factor - to_seconds(queue_delay), min_decrease_factor);
  const bool is_repeated = shared_line_rate_ && recovery_seconds_ == 0;
  share_ = is_repeated ? repeated_decrease_factor * share_
                       : std::min(share_, factor * link.get_busy_fraction() + fairness_share);
  initial_rate_ = recovery_seconds_ = 0;
  shared_line_rate_ = link.get_line_rate();
}

void RateController::update_ceiling(TimePoint now, const LinkEstimator& link,
                                    const TransmitCounters& counters) {
  if (congestion_time_) {
    const Duration elapsed = now - *congestion_time_;
    ceiling_ = congestion_rate_ * (1 + std::pow(to_seconds(elapsed) / ceiling_doubling_seconds, 3));
    if (elapsed > small_burst_duration_) {
      small_burst_duration_ = max_small_burst_duration;
      congestion_time_.reset();
      ceiling_ = std::numeric_limits<double>::infinity();
    }
  }
  const LossSnapshot current{now, counters.reported_packet_count, counters.lost_packet_count};
  if (now - interval_start_.time < loss_interval ||
      current.reported_packet_count - interval_start_.reported_packet_count <
          min_interval_packet_count) {
    return;
  }
  const auto get_loss_since = [&](const LossSnapshot& start) {
    return static_cast<double>(current.lost_packet_count - start.lost_packet_count) /
           static_cast<double>(current.reported_packet_count - start.reported_packet_count);
  };
  const bool is_lossy =
      get_loss_since(interval_start_) >= min_interval_loss &&
      (!congestion_time_ || now > *congestion_time_ + link.get_delays().get_round_trip_time());
  interval_start_ = current;
  if (is_lossy && ++lossy_interval_count_ < congestive_interval_count) return;

  if (const double loss = get_loss_since(lossy_run_start_); is_lossy && loss >= min_run_loss) {
    const auto packet_count =
        static_cast<double>(current.reported_packet_count - lossy_run_start_.reported_packet_count);
    const double delivery_rate =
        (1 - loss) * packet_count * full_packet_size / to_seconds(now - lossy_run_start_.time);
    ceiling_ = congestion_rate_ = std::max(delivery_rate, to_bytes_per_second(1));
    congestion_time_ = now;
  }
  lossy_interval_count_ = 0;
  lossy_run_start_ = current;
}

}  // namespace voxcast
