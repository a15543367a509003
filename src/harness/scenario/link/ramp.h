#pragma once

#include <algorithm>

#include "harness/scenario/run_time.h"

namespace voxcast {

// A change that takes effect linearly from interval.begin, and is reverted linearly from
// interval.end, each over duration.
struct Ramp {
  Interval interval;
  Duration duration{};

  // Returns 0 without the change and 1 at its full effect.
  double get_weight(RunTime time) const {
    return get_progress(time - interval.begin) - get_progress(time - interval.end);
  }

  double get_progress(Duration elapsed) const {
    if (elapsed < 0us) return 0;
    return elapsed >= duration ? 1 : to_seconds(elapsed) / to_seconds(duration);
  }
};

}  // namespace voxcast
