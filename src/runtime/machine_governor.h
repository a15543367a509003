#pragma once

#include <atomic>
#include <filesystem>
#include <optional>

#include "core/time.h"

namespace voxcast {

// The kernel's counters since the boot, or since the start of the thread.
struct MachineLoad {
  Duration machine_time{};  // Summed over all CPUs of the machine.
  Duration machine_idle_time{};
  Duration thread_cpu_time{};
  Duration thread_wait_time{};  // Runnable, but not running.
};

// Reads them for the calling thread. A counter that proc_directory lacks is 0.
MachineLoad read_machine_load(const std::filesystem::path& proc_directory = "/proc");

// Caps the rate of a relay's viewers while other processes compete with the relay for a saturated
// machine. The relay's own threads may still keep up then, but an encoder on that machine drops
// every fine layer, which costs all viewers far more detail than this cap. A relay that has its
// machine to itself does not wait for a CPU, so it is never capped. See
// journal/world-on-one-machine.md.
class MachineGovernor {
 public:
  static constexpr Duration update_interval = 250ms;

  void add_sample(TimePoint now, const MachineLoad& load);
  // Returns 0 for no cap. Any thread may call it.
  double get_rate_cap_mbps() const { return rate_cap_mbps_; }

 private:
  std::optional<MachineLoad> previous_load_;
  TimePoint previous_time_;
  TimePoint saturation_time_ = TimePoint::min();  // Of the last saturated sample.
  int saturated_sample_count_ = 0;                // Since the last long pause between such samples.
  std::atomic<double> rate_cap_mbps_ = 0;
};

}  // namespace voxcast
