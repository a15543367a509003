#pragma once

#include <algorithm>
#include <functional>
#include <limits>
#include <optional>

#include "core/random.h"
#include "core/time.h"

namespace voxcast {

// One direction of an access link of a VirtualNetwork, with an unlimited buffer.
struct VirtualLink {
  static constexpr double unlimited_mbps = std::numeric_limits<double>::infinity();
  static constexpr double policer_bucket_size = 32'000;

  // Returns the arrival time of the message, or nothing if it is lost.
  std::optional<TimePoint> add_message(TimePoint now, std::size_t message_size) {
    const std::size_t size = message_size + overhead_size;
    sent_size += size;
    ++sent_message_count;
    const TimePoint refill_time =
        std::max(now, policer_refill_time) + from_seconds(8e-6 * size / policer_mbps);
    if (refill_time - now > from_seconds(8e-6 * policer_bucket_size / policer_mbps)) return {};
    policer_refill_time = refill_time;
    drain_time = std::max(now, drain_time) + from_seconds(8e-6 * size / rate_mbps);
    if (random.draw_bernoulli(loss_probability)) return {};
    TimePoint time = drain_time + delay + (random.draw_bernoulli(reorder_probability) ? 10ms : 0ms);
    if (batch_interval > 0us)
      time += batch_interval - drain_time.time_since_epoch() % batch_interval;
    if (draw_jitter) time = std::max(time + draw_jitter(), last_arrival_time);
    return last_arrival_time = std::max(time, stall_end_time);
  }

  double rate_mbps = unlimited_mbps;
  Duration delay{};
  double loss_probability = 0;
  double reorder_probability = 0;
  Duration batch_interval{};  // If positive, packets are handed over at multiples of this time.
  double policer_mbps = unlimited_mbps;
  std::size_t overhead_size = 0;                // Added to each message.
  TimePoint stall_end_time = TimePoint::min();  // No message arrives earlier.
  std::function<Duration()> draw_jitter;        // An extra delay that preserves the order.

  Random random{7};
  TimePoint drain_time;
  TimePoint policer_refill_time;
  TimePoint last_arrival_time;
  std::size_t sent_size = 0;
  std::size_t sent_message_count = 0;
};

}  // namespace voxcast
