#pragma once

#include "core/time.h"

namespace voxcast {

// Work that runs only while its thread has no ready input and no due timeout.
class IdleTask {
 public:
  virtual ~IdleTask() = default;

  // Returns the earliest time for run_idle_step(), or no_timeout if there is no work.
  virtual TimePoint get_next_idle_step_time() const = 0;
  // Delays the thread's other work by its duration, which should be under a millisecond.
  virtual void run_idle_step(TimePoint now) = 0;
};

}  // namespace voxcast
