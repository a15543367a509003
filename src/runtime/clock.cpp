#include "runtime/clock.h"

#include <ctime>

#ifdef _WIN32
#include <windows.h>
#endif

namespace voxcast {

TimePoint get_monotonic_time() {
#ifdef _WIN32
  // Like CLOCK_BOOTTIME, the performance counter includes standby and hibernation.
  LARGE_INTEGER tick_count, frequency_hz;
  QueryPerformanceCounter(&tick_count);
  QueryPerformanceFrequency(&frequency_hz);
  return TimePoint(std::chrono::seconds(tick_count.QuadPart / frequency_hz.QuadPart) +
                   Duration(1s) * (tick_count.QuadPart % frequency_hz.QuadPart) /
                       frequency_hz.QuadPart);
#else
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
#endif
}

}  // namespace voxcast
