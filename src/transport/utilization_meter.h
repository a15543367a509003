#pragma once

#include <algorithm>
#include <optional>

#include "core/time.h"

namespace voxcast {

inline constexpr double overload_utilization = 0.9;
// Ends an overload, and leaves room for another layer, which adds up to a third of the work.
inline constexpr double normal_utilization = 0.7;

// Turns the total busy time of a thread into consecutive samples of its utilization.
class UtilizationMeter {
 public:
  struct Sample {
    Duration duration;
    double utilization;
  };

  explicit UtilizationMeter(Duration min_sample_duration)
      : min_sample_duration_(min_sample_duration) {}

  // Ends the current sample if it is long enough.
  std::optional<Sample> poll_sample(TimePoint now, Duration busy_time) {
    if (start_time_ && now - *start_time_ < min_sample_duration_) return std::nullopt;
    std::optional<Sample> sample;
    if (start_time_) {
      const Duration duration = now - *start_time_;
      sample = {duration, to_seconds(busy_time - start_busy_time_) / to_seconds(duration)};
    }
    start_time_ = now;
    start_busy_time_ = busy_time;
    return sample;
  }

 private:
  Duration min_sample_duration_;
  std::optional<TimePoint> start_time_;
  Duration start_busy_time_{};
};

// Tells a transport when to drop viewers' handshakes. One costs as much as a base layer for dozens
// of established sessions, and a thread this busy could not serve another viewer.
class SaturationDetector {
 public:
  static constexpr Duration min_sample_duration = 150ms;  // A relay has shed all detail by then.

  bool detect_saturation(TimePoint now, Duration busy_time) {
    if (const auto sample = meter_.poll_sample(now, busy_time)) {
      is_saturated_ =
          sample->utilization >= (is_saturated_ ? normal_utilization : overload_utilization);
      hello_limit_ =
          is_saturated_ ? 0 : std::clamp(hello_limit_ * hello_limit_growth, 1, max_hello_limit);
      hello_count_ = 0;
    }
    return is_saturated_;
  }
  // Call for each handshake datagram of a viewer. The viewers that waited for the end of a
  // saturation must not cause the next one together.
  bool admit_handshake(bool is_hello) {
    return !is_saturated_ && (!is_hello || ++hello_count_ <= hello_limit_);
  }

 private:
  static constexpr int hello_limit_growth = 8;  // For each sample.
  static constexpr int max_hello_limit = 1 << 20;

  UtilizationMeter meter_{min_sample_duration};
  bool is_saturated_ = false;
  int hello_limit_ = max_hello_limit;
  int hello_count_ = 0;  // In the current sample.
};

}  // namespace voxcast
