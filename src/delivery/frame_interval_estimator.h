#pragma once

#include <optional>

#include "core/time.h"
#include "delivery/sample_window.h"

namespace voxcast {

// Estimates a stage's frame interval from capture times. A few missing frames do not lengthen it.
class FrameIntervalEstimator {
 public:
  void add_frame(ClusterTime capture_time) {
    if (newest_capture_time_ && capture_time <= *newest_capture_time_) return;
    if (newest_capture_time_) intervals_.add_sample(capture_time - *newest_capture_time_);
    newest_capture_time_ = capture_time;
    if (intervals_.size() >= 3) {
      interval_ = std::clamp(intervals_.get_quantile(0.4), min_interval, max_interval);
    }
  }

  Duration get_interval() const { return interval_; }

 private:
  static constexpr Duration min_interval = 4ms;
  static constexpr Duration max_interval = 1s;

  std::optional<ClusterTime> newest_capture_time_;
  SampleWindow<Duration, 9> intervals_;
  Duration interval_ = 33333us;
};

}  // namespace voxcast
