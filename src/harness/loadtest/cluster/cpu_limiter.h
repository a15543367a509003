#pragma once

#include <sys/types.h>

#include <optional>
#include <thread>

#include "harness/scenario/faults/stall_schedule.h"

namespace voxcast {

// For as long as it exists, stops a process group whenever it has used more than core_count, and
// during each burst of stalls. Unlike a cgroup quota, this needs no privileges.
class CpuLimiter {
 public:
  // time_zero is the origin of the run times in stalls.
  CpuLimiter(pid_t group_id, std::optional<double> core_count,
             StallSchedule stalls = StallSchedule(), TimePoint time_zero = {});

 private:
  std::jthread thread_;
};

}  // namespace voxcast
