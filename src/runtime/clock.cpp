#include "runtime/clock.h"

#include <ctime>

#ifdef _WIN32
#include <windows.h>
#else
#include <algorithm>
#include <atomic>
#include <chrono>

#include "runtime/slew_limiter.h"
#endif

namespace voxcast {

#ifdef _WIN32

// Like CLOCK_BOOTTIME, the performance counter includes standby and hibernation. It is not slewed.
ClockReading read_clocks() {
  LARGE_INTEGER tick_count, frequency_hz;
  QueryPerformanceCounter(&tick_count);
  QueryPerformanceFrequency(&frequency_hz);
  const TimePoint time(std::chrono::seconds(tick_count.QuadPart / frequency_hz.QuadPart) +
                       Duration(1s) * (tick_count.QuadPart % frequency_hz.QuadPart) /
                           frequency_hz.QuadPart);
  return {time, time};
}

#else

namespace {

// Preemption between two readings makes their difference too low, so the highest one counts.
struct KernelClocks {
  std::chrono::nanoseconds boot_time = read_clock(CLOCK_BOOTTIME);
  std::chrono::nanoseconds sleep_time = boot_time - read_clock(CLOCK_MONOTONIC);
  std::chrono::nanoseconds raw_time = read_clock(CLOCK_MONOTONIC_RAW);  // Without sleep or slew.

  static std::chrono::nanoseconds read_clock(clockid_t clock_id) {
    timespec time{};
    clock_gettime(clock_id, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
};

class SlewLimitedClock {
 public:
  // The first reading sets the limits, so it is the least disturbed of several.
  SlewLimitedClock() {
    const KernelClocks clocks =
        std::ranges::max({KernelClocks(), KernelClocks(), KernelClocks()}, {},
                         [](const auto& sample) { return sample.boot_time - sample.raw_time; });
    sleep_time_ = clocks.sleep_time;
    convert_reading(clocks);
  }

  ClockReading convert_reading(const KernelClocks& clocks) {
    std::chrono::nanoseconds sleep_time = sleep_time_.load(std::memory_order_relaxed);
    while (clocks.sleep_time > sleep_time + 1us &&
           !sleep_time_.compare_exchange_weak(sleep_time, clocks.sleep_time)) {
    }
    const TimePoint boot_time(std::chrono::floor<Duration>(clocks.boot_time));
    const TimePoint hardware_time(
        std::chrono::floor<Duration>(clocks.raw_time + sleep_time_.load()));
    return {boot_time, limiter_.limit_time(boot_time, hardware_time)};
  }

 private:
  std::atomic<std::chrono::nanoseconds> sleep_time_;
  SlewLimiter limiter_;
};

}  // namespace

ClockReading read_clocks() {
  static SlewLimitedClock clock;
  return clock.convert_reading(KernelClocks());
}

#endif

TimePoint get_monotonic_time() { return read_clocks().monotonic_time; }

}  // namespace voxcast
