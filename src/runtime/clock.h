#pragma once

#include "core/time.h"

namespace voxcast {

// Counts sleep. It is CLOCK_BOOTTIME, and so the same for every process of a machine, unless a time
// service has slewed that clock faster than SlewLimiter allows.
TimePoint get_monotonic_time();

struct ClockReading {
  TimePoint system_time;     // CLOCK_BOOTTIME, which is the clock of the C API.
  TimePoint monotonic_time;  // Of get_monotonic_time().

  Duration get_offset() const { return monotonic_time - system_time; }
};

ClockReading read_clocks();

}  // namespace voxcast
