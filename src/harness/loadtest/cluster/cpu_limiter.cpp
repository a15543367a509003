#include "harness/loadtest/cluster/cpu_limiter.h"

#include <algorithm>
#include <csignal>

#include "harness/loadtest/cluster/process_inspection.h"
#include "harness/loadtest/harness_thread.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 1ms;
// Unused CPU time carries over for one frame interval, since a node works in a burst per frame.
constexpr double carry_over_s = 1.0 / 30;

void limit_process_group(const std::stop_token& stop_token, pid_t group_id, double core_count) {
  const std::vector<pid_t> process_ids = list_process_group(group_id);
  configure_current_thread("cpu-limiter", ThreadPriority::RealTime);
  const auto get_cpu_time = [&] {
    Duration total{};
    for (const pid_t process_id : process_ids) total += get_process_cpu_time(process_id);
    return total;
  };
  TimePoint time = get_monotonic_time();
  Duration cpu_time = get_cpu_time();
  double budget_s = 0;
  bool is_stopped = false;
  while (!stop_token.stop_requested()) {
    sleep_until(time + check_interval);
    const TimePoint previous_time = std::exchange(time, get_monotonic_time());
    const Duration previous_cpu_time = std::exchange(cpu_time, get_cpu_time());
    budget_s +=
        core_count * to_seconds(time - previous_time) - to_seconds(cpu_time - previous_cpu_time);
    budget_s = std::min(budget_s, core_count * carry_over_s);
    if (is_stopped != (budget_s <= 0)) {
      is_stopped = !is_stopped;
      ::kill(-group_id, is_stopped ? SIGSTOP : SIGCONT);
    }
  }
  if (is_stopped) ::kill(-group_id, SIGCONT);
}

}  // namespace

CpuLimiter::CpuLimiter(pid_t group_id, double core_count)
    : thread_(limit_process_group, group_id, core_count) {}

}  // namespace voxcast
