#include "runtime/machine_governor.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

namespace voxcast {
namespace {

// The cap falls while less of the machine is idle than the first fraction, and rises above the
// second.
constexpr double saturated_idle_fraction = 0.2, spare_idle_fraction = 0.3;
// Of the sample's duration. A relay that uses less CPU would free too little of it, and one that
// waits less competes only with work of a lower priority.
constexpr double min_cpu_fraction = 0.12, min_wait_fraction = 0.05;
// At min_cap_mbps, a stage of 400,000 points loses about 1.5 dB. A cap above max_cap_mbps ends.
constexpr double initial_cap_mbps = 12, min_cap_mbps = 6, max_cap_mbps = 60;
// For each sample.
constexpr double decrease_factor = 0.75, increase_factor = 1.03;
// Above this idle fraction the other work has ended, so the cap ends within 2 s.
constexpr double recovered_idle_fraction = 0.45, recovery_factor = 1.4;
// So does the cap of a brief peak: at most this many saturated samples, after this long without
// any.
constexpr int max_peak_sample_count = 2;
constexpr Duration min_peak_distance = 10s;

}  // namespace

// The formats are those of proc(5) and of the kernel's Documentation/scheduler/sched-stats.rst.
MachineLoad read_machine_load(const std::filesystem::path& proc_directory) {
  std::string label;
  std::array<std::int64_t, 8> ticks{};  // user, nice, system, idle, iowait, irq, softirq, steal
  std::ifstream file(proc_directory / "stat");
  file >> label;
  for (std::int64_t& tick_count : ticks) file >> tick_count;
  const Duration tick = Duration(1s) / ::sysconf(_SC_CLK_TCK);

  std::int64_t cpu_time_ns = 0, wait_time_ns = 0;
  std::ifstream(proc_directory / "thread-self/schedstat") >> cpu_time_ns >> wait_time_ns;
  return {.machine_time = tick * std::reduce(ticks.begin(), ticks.end()),
          .machine_idle_time = tick * (ticks[3] + ticks[4]),
          .thread_cpu_time = std::chrono::floor<Duration>(cpu_time_ns * 1ns),
          .thread_wait_time = std::chrono::floor<Duration>(wait_time_ns * 1ns)};
}

void MachineGovernor::add_sample(TimePoint now, const MachineLoad& load) {
  const Duration duration = now - std::exchange(previous_time_, now);
  const std::optional<MachineLoad> previous = std::exchange(previous_load_, load);
  if (!previous || load.machine_time <= previous->machine_time) return;
  const auto compute_fraction = [&](Duration MachineLoad::* counter, Duration total) {
    return to_seconds(load.*counter - (*previous).*counter) / to_seconds(total);
  };
  const double idle_fraction =
      compute_fraction(&MachineLoad::machine_idle_time, load.machine_time - previous->machine_time);
  const bool is_competing =
      compute_fraction(&MachineLoad::thread_cpu_time, duration) >= min_cpu_fraction &&
      compute_fraction(&MachineLoad::thread_wait_time, duration) >= min_wait_fraction;
  const double cap_mbps = rate_cap_mbps_;
  if (idle_fraction < saturated_idle_fraction && is_competing) {
    if (now > std::exchange(saturation_time_, now) + min_peak_distance) saturated_sample_count_ = 0;
    saturated_sample_count_ = std::min(saturated_sample_count_, max_peak_sample_count) + 1;
    rate_cap_mbps_ = cap_mbps == 0
                         ? initial_cap_mbps
                         : std::clamp(decrease_factor * cap_mbps, min_cap_mbps, initial_cap_mbps);
  } else if (idle_fraction > spare_idle_fraction || !is_competing) {
    const bool has_recovered =
        idle_fraction > recovered_idle_fraction || saturated_sample_count_ <= max_peak_sample_count;
    const double factor = has_recovered ? recovery_factor : increase_factor;
    rate_cap_mbps_ = factor * cap_mbps < max_cap_mbps ? factor * cap_mbps : 0;
  }
}

}  // namespace voxcast
