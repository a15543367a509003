#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <limits>

#include "core/time.h"

namespace voxcast {

// Follows a clock that a time service slews, at a rate that differs from the hardware's by at most
// max_slew_rate_ppm. Lock-free, and safe on any number of threads.
class SlewLimiter {
 public:
  // With oscillators that are right to 100 ppm, any two clocks then differ by at most the 500 ppm
  // that P2 assumes.
  static constexpr std::int64_t max_slew_rate_ppm = 150;

  // Both arguments are readings of the same instant; hardware_time is not slewed. The result is
  // slewed_time, except from the start of a faster slew until it has caught up.
  TimePoint limit_time(TimePoint slewed_time, TimePoint hardware_time) {
    const std::int64_t hardware_us = hardware_time.time_since_epoch().count();
    const std::int64_t max_slew_us = hardware_us / 1000 * max_slew_rate_ppm / 1000;
    const std::int64_t slowest_us = hardware_us - max_slew_us;
    const std::int64_t fastest_us = hardware_us + max_slew_us;
    std::int64_t min_offset_us = min_offset_us_.load(std::memory_order_relaxed);
    std::int64_t max_offset_us = max_offset_us_.load(std::memory_order_relaxed);
    const std::int64_t time_us = std::min(
        std::max<std::int64_t>(slewed_time.time_since_epoch().count(), slowest_us + min_offset_us),
        fastest_us + max_offset_us);
    // If an exchange fails, another thread has just tightened the same limit.
    if (time_us - slowest_us > min_offset_us + tolerance_us)
      min_offset_us_.compare_exchange_strong(min_offset_us, time_us - slowest_us);
    if (time_us - fastest_us < max_offset_us - tolerance_us)
      max_offset_us_.compare_exchange_strong(max_offset_us, time_us - fastest_us);
    return TimePoint(Duration(time_us));
  }

 private:
  // The limits are tightened in steps of this size, so threads rarely write their cache line.
  static constexpr std::int64_t tolerance_us = 16;

  // Of the result from the slowest and from the fastest clock that the limit allows.
  std::atomic<std::int64_t> min_offset_us_ = std::numeric_limits<std::int64_t>::min() / 2;
  std::atomic<std::int64_t> max_offset_us_ = std::numeric_limits<std::int64_t>::max() / 2;
};

}  // namespace voxcast
