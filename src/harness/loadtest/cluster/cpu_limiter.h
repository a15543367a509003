#pragma once

#include <sys/types.h>

#include <thread>

namespace voxcast {

// Caps the CPU use of a process group for as long as it exists, by stopping the group whenever it
// has used more than its share. Unlike a cgroup quota, this needs no privileges.
class CpuLimiter {
 public:
  CpuLimiter(pid_t group_id, double core_count);

 private:
  std::jthread thread_;
};

}  // namespace voxcast
