#pragma once

#include <algorithm>
#include <vector>

#include "harness/scenario/run_time.h"

namespace voxcast {

// Disjoint, non-empty intervals in ascending order.
using IntervalSet = std::vector<Interval>;

inline IntervalSet intersect_intervals(const IntervalSet& intervals, Interval window) {
  IntervalSet result;
  for (const Interval& interval : intervals) {
    const Interval overlap{std::max(interval.begin, window.begin),
                           std::min(interval.end, window.end)};
    if (overlap.begin < overlap.end) result.push_back(overlap);
  }
  return result;
}

inline void remove_interval(IntervalSet& intervals, Interval removed) {
  const IntervalSet later = intersect_intervals(intervals, {removed.end, infinite_run_time});
  intervals = intersect_intervals(intervals, {-infinite_run_time, removed.begin});
  intervals.insert(intervals.end(), later.begin(), later.end());
}

inline bool contains_time(const IntervalSet& intervals, RunTime time) {
  const auto interval = std::ranges::upper_bound(intervals, time, {}, &Interval::end);
  return interval != intervals.end() && interval->contains(time);
}

}  // namespace voxcast
