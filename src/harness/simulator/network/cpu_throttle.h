#pragma once

#include <algorithm>

#include "harness/scenario/run_time.h"

namespace voxcast::simulation {

// Models loadtest's CpuLimiter, a token bucket. The process runs at full speed until a periodic
// check finds its budget spent, and then stops until the budget is positive again.
class CpuThrottle {
 public:
  using Nanoseconds = std::chrono::nanoseconds;

  // Limits the process to one packet for each packet_cost, on average; 0 removes the limit.
  void set_packet_cost(RunTime now, Nanoseconds packet_cost) {
    busy_time_ = get_busy_time(now);
    packet_cost_ = packet_cost;
    busy_until_ = next_check_time_ = zero_budget_time_ = now;
  }

  // Returns the first time, from time on, at which the process can start new work.
  RunTime get_ready_time(RunTime time) const {
    if (packet_cost_ == 0ns || time == infinite_run_time) return time;
    return std::chrono::ceil<RunTime>(get_start_time(time));
  }

  // Accounts for one packet, and returns when the process is done with it.
  RunTime spend_packet_time(RunTime now) {
    if (packet_cost_ == 0ns) return now;
    const Nanoseconds start_time = get_start_time(now);
    if (start_time >= next_check_time_)
      busy_time_ += std::max(0ns, get_resume_time() - std::max(next_check_time_, busy_until_));
    busy_until_ = start_time + std::min(packet_cpu_time, packet_cost_);
    busy_time_ += busy_until_ - start_time;
    zero_budget_time_ = std::max(zero_budget_time_, start_time - max_carry_over) + packet_cost_;
    next_check_time_ = std::chrono::floor<CheckInterval>(start_time) + CheckInterval(1);
    return std::chrono::ceil<RunTime>(busy_until_);
  }

  // Returns the total time for which the process has run under a limit or been stopped by it.
  Duration get_busy_time(RunTime now) const {
    const Nanoseconds remaining_time = packet_cost_ == 0ns ? 0ns : std::max(0ns, busy_until_ - now);
    return std::chrono::floor<Duration>(busy_time_ - remaining_time);
  }

 private:
  // These two are CpuLimiter's.
  using CheckInterval = std::chrono::milliseconds;
  static constexpr Nanoseconds max_carry_over = Nanoseconds(1s) / 30;
  // A relay core carries about 2 Gbit/s. It sets how far a process overdraws between two checks.
  static constexpr Nanoseconds packet_cpu_time = 5us;

  Nanoseconds get_resume_time() const {
    return std::chrono::ceil<CheckInterval>(zero_budget_time_);
  }

  Nanoseconds get_start_time(Nanoseconds time) const {
    time = std::max(time, busy_until_);
    return time < next_check_time_ ? time : std::max(time, get_resume_time());
  }

  Nanoseconds packet_cost_{};
  Nanoseconds busy_until_{};
  Nanoseconds next_check_time_{};   // The first check after the start of the last packet.
  Nanoseconds zero_budget_time_{};  // The budget is negative before this time.
  Nanoseconds busy_time_{};         // Up to busy_until_.
};

}  // namespace voxcast::simulation
