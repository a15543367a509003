#pragma once

#include <ctime>

#include "core/time.h"

namespace voxcast {

inline Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::floor<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

}  // namespace voxcast
