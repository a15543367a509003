#pragma once

#include <algorithm>
#include <optional>

#include "core/time.h"

namespace voxcast {

// Estimates how long the messages of one connection wait to be read. Transit time above its minimum
// is queueing, whatever the offset between the two monotonic clocks.
class SocketDelayEstimator {
 public:
  SocketDelayEstimator() = default;
  explicit SocketDelayEstimator(TimePoint connect_time) : arrival_time_(connect_time) {}

  // send_time is on the sender's clock.
  void record_message(TimePoint now, TimePoint send_time) {
    const Duration transit_time = now - send_time;
    min_transit_time_ =
        std::min(min_transit_time_.value_or(transit_time) + max_drift_per_message, transit_time);
    delay_ = transit_time - *min_transit_time_;
    arrival_time_ = now - delay_;
  }

  // Both describe the message that was read last.
  Duration get_delay() const { return delay_; }
  TimePoint get_arrival_time() const { return arrival_time_; }

 private:
  // Lets the minimum follow clock drift and a longer route: 3 ms a second at 30 fps.
  static constexpr Duration max_drift_per_message = 100us;

  std::optional<Duration> min_transit_time_;
  Duration delay_{};
  TimePoint arrival_time_;
};

}  // namespace voxcast
