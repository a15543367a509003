#pragma once

#include <optional>

#include "core/time.h"

namespace voxcast {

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
  bool detect_saturation(TimePoint now, Duration busy_time) {
    if (const auto sample = meter_.poll_sample(now, busy_time)) {
      is_saturated_ = sample->utilization >= saturated_utilization;
    }
    return is_saturated_;
  }

 private:
  static constexpr Duration min_sample_duration = 150ms;  // A relay has shed all detail by then.
  static constexpr double saturated_utilization = 0.9;

  UtilizationMeter meter_{min_sample_duration};
  bool is_saturated_ = false;
};

}  // namespace voxcast
