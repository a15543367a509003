#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/time.h"
#include "transport/utilization_meter.h"

namespace voxcast {

// Estimates how long the messages of one connection wait to be read. Transit time above its minimum
// is queueing, whatever the offset between the two monotonic clocks.
class SocketDelayEstimator {
 public:
  SocketDelayEstimator() = default;
  explicit SocketDelayEstimator(TimePoint connect_time) : arrival_time_(connect_time) {}

  // send_time is on the sender's clock, and busy_time is Transport::get_busy_time(). is_limited is
  // true while the sender has been asked to send less.
  void record_message(TimePoint now, TimePoint send_time, Duration busy_time, bool is_limited) {
    const Duration transit_time = now - send_time;
    window_transit_time_ = std::min(window_transit_time_, transit_time);
    if (const auto window = meter_.poll_sample(now, busy_time))
      end_window(is_limited && window->utilization < normal_utilization);
    min_transit_time_ =
        std::min(min_transit_time_.value_or(transit_time) + max_drift_per_message, transit_time);
    delay_ = transit_time - *min_transit_time_;
    arrival_time_ = now - delay_;
  }

  // Both describe the message that was read last.
  Duration get_delay() const { return delay_; }
  TimePoint get_arrival_time() const { return arrival_time_; }

 private:
  // Lets the minimum follow clock drift and a slightly longer route: 3 ms a second at 30 fps.
  static constexpr Duration max_drift_per_message = 100us;
  static constexpr Duration window_duration = 300ms;
  static constexpr Duration max_steady_change = 5ms;

  // A queue drains while less is sent and the reader has time to spare, or grows if the link is
  // still too slow. A delay that does neither is a longer route.
  void end_window(bool can_drain) {
    const Duration transit_time = std::exchange(window_transit_time_, Duration::max());
    const std::optional<Duration> previous = std::exchange(previous_transit_time_, transit_time);
    if (can_drain && previous && std::chrono::abs(transit_time - *previous) <= max_steady_change)
      min_transit_time_ = std::min(transit_time, *previous);
  }

  UtilizationMeter meter_{window_duration};
  Duration window_transit_time_ = Duration::max();  // The least of the current window.
  std::optional<Duration> previous_transit_time_;   // The least of the window before it.
  std::optional<Duration> min_transit_time_;
  Duration delay_{};
  TimePoint arrival_time_;
};

}  // namespace voxcast
