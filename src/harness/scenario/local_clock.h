#pragma once

#include <cmath>

#include "harness/scenario/run_time.h"

namespace voxcast {

// An emulated machine's monotonic clock, with an offset and a rate error against run time.
class LocalClock {
 public:
  explicit LocalClock(Duration offset = {}, double drift_ppm = 0)
      : origin_(uptime_at_time_zero + offset),
        drift_(drift_ppm * 1e-6),
        inverse_drift_(drift_ / (1 + drift_)) {}

  TimePoint get_local_time(RunTime time) const {
    return origin_ + time + Duration(static_cast<Duration::rep>(drift_ * time.count()));
  }

  // Returns a run time at which the clock has reached local_time, at most 2 us after the first.
  RunTime get_run_time(TimePoint local_time) const {
    if (local_time >= origin_ + infinite_run_time) return infinite_run_time;
    if (local_time <= origin_ - infinite_run_time) return -infinite_run_time;
    RunTime time = local_time - origin_;
    time -= Duration(static_cast<Duration::rep>(inverse_drift_ * time.count()));
    while (get_local_time(time) < local_time) ++time;
    return time;
  }

 private:
  static constexpr Duration uptime_at_time_zero = 24h;

  TimePoint origin_;
  double drift_;
  double inverse_drift_;
};

}  // namespace voxcast
