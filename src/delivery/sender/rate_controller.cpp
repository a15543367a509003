#include "delivery/sender/rate_controller.h"

#include <algorithm>
#include <cmath>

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
constexpr Duration decrease_interval = 200ms;  // Beyond one round trip.
// Per second. Until the first decrease, the share reaches max_share in 1 s. Later the increase
// starts slowly and accelerates, which restores any share within 6 s without a queue.
constexpr double initial_share_increase = 0.4;
constexpr double min_share_increase = 0.015;
constexpr double share_increase_growth = 0.01;
// A longer time between two feedback messages is not evidence of spare capacity.
constexpr Duration max_update_interval = 150ms;
// A capacity that rises by this factor belongs to another bottleneck.
constexpr double new_bottleneck_factor = 2.5;

// A download takes whatever this stream yields. Once repeated decreases have led to a low share,
// the stream keeps between half and twice the rate of one such flow for competition_duration.
constexpr double starvation_decrease_count = 6;
constexpr double starvation_share = 0.25;
constexpr double min_competing_share = 0.42;
constexpr double max_competing_share = 0.66;
constexpr Duration competition_duration = 30s;
// The headroom is what a standing delay may grow by before frames are too late. The minimum share
// falls to zero between these two values.
constexpr Duration full_competition_headroom = 100ms;
constexpr Duration saturation_headroom = 25ms;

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
constexpr Duration small_burst_duration = 30s;
constexpr std::uint32_t small_burst_packet_count = 6;

}  // namespace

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

double RateController::get_target_rate(const LinkEstimator& link) const {
  return std::min(share_ * link.get_line_rate(),
                  max_share * std::min(link.get_capacity(), ceiling_));
}

Pacing RateController::get_pacing(const LinkEstimator& link) const {
  if (!congestion_time_) return {pacing_gain * link.get_capacity(), max_burst_packet_count};
  return {small_burst_pacing_gain * std::min(link.get_capacity(), ceiling_),
          small_burst_packet_count};
}

void RateController::update_share(TimePoint now, const LinkEstimator& link, Duration max_delay) {
  const DelayEstimator& delays = link.get_delays();
  const bool is_competing = now < competition_end_time_;
  const Duration standing_delay = delays.get_standing_delay() - delays.get_route_delay();
  const Duration queue_delay =
      is_competing ? delays.get_standing_delay() - delays.get_path_delay() : standing_delay;
  const Duration headroom = max_delay - delays.get_standing_delay();
  const bool has_queue = standing_delay > delays.get_queue_threshold();
  const bool has_shared_queue = has_queue && !delays.is_queue_draining() && !link.is_sole_flow();
  is_link_saturated_ = has_shared_queue && headroom < saturation_headroom;

  if (queue_delay < delays.get_queue_threshold()) {
    increase_share(std::min(now - *update_time_, max_update_interval));
  } else if (has_shared_queue &&
             now >= decrease_time_ + delays.get_min_round_trip_time() + decrease_interval) {
    decrease_share(now, link, queue_delay);
  }
  if (shared_capacity_ && link.get_capacity() > new_bottleneck_factor * *shared_capacity_) {
    share_ = std::max(share_, initial_share);
    shared_capacity_.reset();
  }
  if (is_competing) {
    const double fraction = to_seconds(headroom - saturation_headroom) /
                            to_seconds(full_competition_headroom - saturation_headroom);
    share_ = std::clamp(share_, std::clamp(fraction, 0.0, 1.0) * min_competing_share,
                        has_queue ? max_competing_share : max_share);
  }
  share_ = std::clamp(share_, min_share, max_share);
}

void RateController::increase_share(Duration elapsed) {
  const double seconds = to_seconds(elapsed);
  recovery_seconds_ += seconds;
  share_ +=
      seconds * (shared_capacity_ ? min_share_increase + share_increase_growth * recovery_seconds_ *
                                                             recovery_seconds_
                                  : initial_share_increase);
  recent_decrease_count_ = std::max(recent_decrease_count_ - seconds, 0.0);
}

void RateController::decrease_share(TimePoint now, const LinkEstimator& link,
                                    Duration queue_delay) {
  const double factor =
      std::max(max_decrease_factor - to_seconds(queue_delay), min_decrease_factor);
  share_ = factor * link.get_busy_fraction() + fairness_share;
  recovery_seconds_ = 0;
  decrease_time_ = now;
  shared_capacity_ = link.get_capacity();
  if (++recent_decrease_count_ >= starvation_decrease_count && share_ < starvation_share) {
    competition_end_time_ = now + competition_duration;
    recent_decrease_count_ = 0;
  }
}

void RateController::update_ceiling(TimePoint now, const LinkEstimator& link,
                                    const TransmitCounters& counters) {
  if (congestion_time_) {
    const Duration elapsed = now - *congestion_time_;
    ceiling_ = congestion_rate_ * (1 + std::pow(to_seconds(elapsed) / ceiling_doubling_seconds, 3));
    if (elapsed > small_burst_duration) {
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
