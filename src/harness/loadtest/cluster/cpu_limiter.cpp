#include "harness/loadtest/cluster/cpu_limiter.h"

#include <algorithm>
#include <condition_variable>
#include <csignal>

#include "harness/loadtest/cluster/process_inspection.h"
#include "harness/loadtest/harness_thread.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 1ms;
// Unused CPU time carries over for one frame interval, since a node works in a burst per frame.
constexpr double carry_over_s = 1.0 / 30;

// A token bucket of the CPU time of a process group.
class CpuBudget {
 public:
  CpuBudget(pid_t group_id, double core_count)
      : process_ids_(list_process_group(group_id)), core_count_(core_count) {}

  // Returns false while the group has used more than its share.
  bool update_balance(TimePoint now) {
    const TimePoint previous_time = std::exchange(time_, now);
    const Duration previous_cpu_time = std::exchange(cpu_time_, get_cpu_time());
    balance_s_ +=
        core_count_ * to_seconds(now - previous_time) - to_seconds(cpu_time_ - previous_cpu_time);
    balance_s_ = std::min(balance_s_, core_count_ * carry_over_s);
    return balance_s_ >= 0;
  }

 private:
  Duration get_cpu_time() const {
    Duration total{};
    for (const pid_t process_id : process_ids_) total += get_process_cpu_time(process_id);
    return total;
  }

  std::vector<pid_t> process_ids_;
  double core_count_;
  TimePoint time_ = get_monotonic_time();
  Duration cpu_time_ = get_cpu_time();
  double balance_s_ = 0;
};

void limit_process_group(const std::stop_token& stop_token, pid_t group_id,
                         std::optional<double> core_count, StallSchedule stalls,
                         TimePoint time_zero) {
  std::optional<CpuBudget> budget;
  if (core_count) budget.emplace(group_id, *core_count);
  configure_current_thread("cpu-limiter", ThreadPriority::RealTime);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  bool is_stopped = false;
  while (!stop_token.stop_requested()) {
    const TimePoint now = get_monotonic_time();
    const RunTime time = now - time_zero;
    const Interval burst = stalls.find_next_burst(time);
    const bool has_budget = !budget || budget->update_balance(now);
    if (is_stopped != (!has_budget || burst.contains(time))) {
      is_stopped = !is_stopped;
      ::kill(-group_id, is_stopped ? SIGSTOP : SIGCONT);
    }
    const Duration delay = (burst.contains(time) ? burst.end : burst.begin) - time;
    stop_condition.wait_for(lock, stop_token, std::min(delay, budget ? check_interval : 1s),
                            [] { return false; });
  }
  if (is_stopped) ::kill(-group_id, SIGCONT);
}

}  // namespace

CpuLimiter::CpuLimiter(pid_t group_id, std::optional<double> core_count, StallSchedule stalls,
                       TimePoint time_zero)
    : thread_(limit_process_group, group_id, core_count, std::move(stalls), time_zero) {}

}  // namespace voxcast
