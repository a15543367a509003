#pragma once

#include "transport/utilization_meter.h"

namespace voxcast {

// Tells a relay's thread when to refuse handshakes that are not urgent. Under a CPU quota, even its
// idle time is not free, and one handshake costs as much as a base layer for dozens of viewers.
class SaturationDetector {
 public:
  // Call at least every 100 ms. busy_time is Transport::get_busy_time().
  void update_utilization(TimePoint now, Duration busy_time) {
    const auto sample = meter_.poll_sample(now, busy_time);
    if (!sample) return;
    const bool is_saturated =
        sample->utilization >= (hello_limit_ == 0 ? normal_utilization : overload_utilization);
    hello_limit_ =
        is_saturated ? 0 : std::clamp(hello_limit_ * hello_limit_growth, 1, max_hello_limit);
    hello_count_ = 0;
  }

  // The viewers that waited for the end of a saturation must not cause the next one together.
  bool admit_hello() { return ++hello_count_ <= hello_limit_; }

 private:
  static constexpr Duration min_sample_duration = 150ms;  // A relay has shed all detail by then.
  static constexpr int hello_limit_growth = 8;            // For each sample.
  static constexpr int max_hello_limit = 1 << 20;

  UtilizationMeter meter_{min_sample_duration};
  int hello_limit_ = max_hello_limit;  // 0 while the thread is saturated.
  int hello_count_ = 0;                // In the current sample.
};

}  // namespace voxcast
