#pragma once

#include "core/time.h"

namespace voxcast {

// A reading of the harness's own clock. Time 0 is the first capture; start-up is negative.
using RunTime = Duration;

// The end of what is never reverted. Adding a duration to it does not overflow.
inline constexpr RunTime infinite_run_time = RunTime::max() / 8;

// The half-open interval [begin, end).
struct Interval {
  RunTime begin{};
  RunTime end = infinite_run_time;

  bool contains(RunTime time) const { return begin <= time && time < end; }
  bool overlaps(const Interval& other) const { return begin < other.end && other.begin < end; }
  Duration get_length() const { return end - begin; }
  bool operator==(const Interval&) const = default;
};

}  // namespace voxcast
