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

}  // namespace voxcast
