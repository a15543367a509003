#pragma once

#include <algorithm>

#include "harness/scenario/run_time.h"

namespace voxcast::simulation {

// The time that an event loop works or is stopped. A limit models loadtest's CpuLimiter, a token
// bucket: the process runs at full speed until a periodic check finds its budget spent, and then
// stops until the budget is positive again.
class CpuThrottle {
 public:
  using Nanoseconds = std::chrono::nanoseconds;

  // Limits the process to one packet for each packet_cost, on average; 0 removes the limit.
  void set_packet_cost(RunTime now, Nanoseconds packet_cost) {
    reset_budget(now);
    packet_cost_ = packet_cost;
  }

  // Limits the work of spend_time() to this fraction of the time; 0 removes the limit.
  void set_time_fraction(RunTime now, double fraction) {
    reset_budget(now);
    time_fraction_ = fraction;
  }

  // Returns the first time, from time on, at which the process can start new work.
  RunTime get_ready_time(RunTime time) const {
    if (time == infinite_run_time) return time;
    if (!has_limit()) return std::max(time, std::chrono::ceil<RunTime>(busy_until_));
    return std::chrono::ceil<RunTime>(get_start_time(time));
  }

  // Accounts for one packet, and returns when the process is done with it.
  RunTime spend_packet_time(RunTime now) {
    if (packet_cost_ == 0ns) return std::max(now, std::chrono::ceil<RunTime>(busy_until_));
    return spend_budget(now, std::min(packet_cpu_time, packet_cost_), packet_cost_);
  }

  void spend_time(RunTime now, Nanoseconds cpu_time) {
    if (time_fraction_ == 0) {
      busy_until_ = std::max<Nanoseconds>(now, busy_until_) + cpu_time;
      busy_time_ += cpu_time;
      cpu_time_ += cpu_time;
    } else {
      spend_budget(now, cpu_time, std::chrono::ceil<Nanoseconds>(cpu_time / time_fraction_));
    }
  }

  // Call at stall.begin. Like EventLoop, an idle process counts as busy from next_timeout on.
  void add_stall(Interval stall, RunTime next_timeout) {
    const bool is_idle = busy_until_ <= stall.begin;
    busy_time_ +=
        stall.end - (is_idle ? std::clamp(next_timeout, stall.begin, stall.end) : stall.begin);
    busy_until_ = is_idle ? stall.end : busy_until_ + stall.get_length();
  }

  // Returns the total time for which the process has run, or had work while it was stopped.
  Duration get_busy_time(RunTime now) const {
    return std::chrono::floor<Duration>(busy_time_ - std::max(0ns, busy_until_ - now));
  }

  // Returns the total time for which the process has run.
  Duration get_cpu_time(RunTime now) const {
    return std::chrono::floor<Duration>(cpu_time_ - std::max(0ns, busy_until_ - now));
  }

  Duration get_remaining_work(RunTime now) const {
    return std::chrono::floor<Duration>(std::max(0ns, busy_until_ - now));
  }

 private:
  // These two are CpuLimiter's.
  using CheckInterval = std::chrono::milliseconds;
  static constexpr Nanoseconds max_carry_over = Nanoseconds(1s) / 30;
  // A relay core carries about 2 Gbit/s. It sets how far a process overdraws between two checks.
  static constexpr Nanoseconds packet_cpu_time = 5us;

  bool has_limit() const { return packet_cost_ != 0ns || time_fraction_ != 0; }

  void reset_budget(RunTime now) {
    busy_time_ = get_busy_time(now);
    busy_until_ = next_check_time_ = zero_budget_time_ = now;
  }

  // budget_cost is the time in which the bucket regains cpu_time.
  RunTime spend_budget(RunTime now, Nanoseconds cpu_time, Nanoseconds budget_cost) {
    const Nanoseconds start_time = get_start_time(now);
    if (start_time >= next_check_time_)
      busy_time_ += std::max(0ns, get_resume_time() - std::max(next_check_time_, busy_until_));
    busy_until_ = start_time + cpu_time;
    busy_time_ += cpu_time;
    cpu_time_ += cpu_time;
    zero_budget_time_ = std::max(zero_budget_time_, start_time - max_carry_over) + budget_cost;
    next_check_time_ = std::chrono::floor<CheckInterval>(start_time) + CheckInterval(1);
    return std::chrono::ceil<RunTime>(busy_until_);
  }

  Nanoseconds get_resume_time() const {
    return std::chrono::ceil<CheckInterval>(zero_budget_time_);
  }

  Nanoseconds get_start_time(Nanoseconds time) const {
    time = std::max(time, busy_until_);
    return time < next_check_time_ ? time : std::max(time, get_resume_time());
  }

  Nanoseconds packet_cost_{};
  double time_fraction_ = 0;
  Nanoseconds busy_until_ = Nanoseconds::min() / 2;
  Nanoseconds next_check_time_{};   // The first check after the start of the last packet.
  Nanoseconds zero_budget_time_{};  // The budget is negative before this time.
  Nanoseconds busy_time_{};         // Up to busy_until_.
  Nanoseconds cpu_time_{};          // The same.
};

}  // namespace voxcast::simulation
