#pragma once

#include <algorithm>

#include "core/time.h"

namespace voxcast {

// A capture time further ahead of a node's clock than this is rejected. It exceeds the error
// between two nodes, and bounds the freeze that an accepted future timestamp can cause.
inline constexpr Duration max_future_capture_time = 20ms;

// Maps a node's monotonic clock to the cluster timebase. It is a value, so that other threads can
// hold a copy. Its offset moves to a target at a bounded rate, so the result never decreases.
struct TimebaseClock {
  // 1/20: a correction of 40 ms takes 0.8 s and changes a frame interval by under 2 ms.
  static constexpr int slew_rate_divisor = 20;

  TimePoint slew_start_time;
  Duration start_offset{};
  Duration target_offset{};
  bool operator==(const TimebaseClock&) const = default;

  Duration get_offset(TimePoint now) const {
    const Duration max_change = std::max(now - slew_start_time, 0us) / slew_rate_divisor;
    return std::clamp(target_offset, start_offset - max_change, start_offset + max_change);
  }
  ClusterTime get_cluster_time(TimePoint now) const {
    return ClusterTime(now.time_since_epoch() + get_offset(now));
  }
};

}  // namespace voxcast
