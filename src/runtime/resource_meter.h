#pragma once

#include <sys/types.h>

#include <map>

#include "core/time.h"

namespace voxcast {

// How the threads of a process, and the CPUs on which it may run, spent a period.
struct ResourceUse {
  Duration duration{};  // Of the period.
  // Sums over the threads.
  Duration user_time{};
  Duration kernel_time{};
  Duration disk_wait_time{};  // In the calls of sync_file().
  Duration cpu_wait_time{};   // Runnable, but not running.
  // Sums over the CPUs, whichever process ran on them.
  Duration machine_user_time{};
  Duration machine_kernel_time{};
  Duration machine_disk_wait_time{};  // Idle while a thread waited for a disk.
  Duration machine_stolen_time{};     // By the hypervisor.
  Duration machine_idle_time{};
  bool operator==(const ResourceUse&) const = default;

  ResourceUse& operator+=(const ResourceUse& other);
  // A member that would be negative is 0.
  ResourceUse operator-(const ResourceUse& other) const;
  Duration get_machine_time() const {
    return machine_user_time + machine_kernel_time + machine_disk_wait_time + machine_stolen_time +
           machine_idle_time;
  }
};

// Adds the totals of the CPUs on which this process may run to the machine_ members of use.
void add_machine_times(ResourceUse& use);

// Reads the kernel's counters for this process. A counter that /proc lacks stays 0.
class ResourceMeter {
 public:
  // includes_children adds the child processes of the main thread.
  explicit ResourceMeter(bool includes_children);

  // Returns totals that never decrease. Only the difference of two results is meaningful.
  ResourceUse read_totals();

 private:
  bool includes_children_;
  TimePoint start_time_;
  ResourceUse process_totals_;
  std::map<pid_t, ResourceUse> task_totals_;  // By thread, as of the last call.
};

// Calls fsync(), and adds the time that it blocks to ResourceUse::disk_wait_time.
int sync_file(int descriptor);

}  // namespace voxcast
