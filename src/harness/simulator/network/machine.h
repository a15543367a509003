#pragma once

#include <deque>
#include <optional>

#include "harness/scenario/faults/stall_schedule.h"
#include "harness/scenario/link/emulated_link.h"
#include "harness/scenario/local_clock.h"
#include "harness/simulator/cpu_costs.h"
#include "harness/simulator/network/cpu_throttle.h"
#include "harness/simulator/network/packet.h"

namespace voxcast::simulation {

// A server with one endpoint, or an access link with the endpoints of its viewers. It plays the
// part of the event loop: hands inputs and timeouts to the processes unless they are paused or
// short of CPU.
class Machine : public Host {
 public:
  Machine(Kernel& kernel, LocalClock clock, Duration link_delay = min_host_delay)
      : Host(kernel, link_delay), clock(clock) {}

  TimePoint get_local_time() const { return clock.get_local_time(get_time()); }
  void add_endpoint(Endpoint& endpoint) { endpoints_.push_back(&endpoint); }
  // Returns false if input must wait: the machine is paused, busy or has a backlog.
  bool try_deliver_input(Input& input);
  // Drops input if the socket buffer is full.
  void queue_input(std::unique_ptr<Input> input);
  // Call after changing a process from outside its own inputs and timeouts.
  void update_alarm();

  void set_paused(bool is_paused);
  void set_stalls(std::span<const CpuStall> stalls);
  bool has_stalls() const { return stalls_ != nullptr; }
  // Returns whether the machine is paused or in a stall.
  bool is_stopped() const { return is_paused_ || get_time() < stall_end_time_; }
  // Returns whether the event loop is still occupied with earlier work.
  bool is_busy() const { return throttle_.get_ready_time(get_time()) > get_time(); }
  bool has_backlog() const { return !backlog_.empty(); }
  // Returns for how long the work that has been charged keeps the event loop running.
  Duration get_remaining_work() const { return throttle_.get_remaining_work(get_time()); }

  // From now on, operations take their cpu_costs. The event loop stands for thread_count threads
  // that share all work evenly.
  void start_metering(int thread_count);
  bool is_metered() const { return meter_ != nullptr; }
  // Occupies the event loop, if the machine is metered.
  void charge_operation(CpuOperation operation, double count = 1) {
    if (meter_) spend_loop_time(count_operation(operation, count));
  }
  // For work on other threads: returns its CPU time. This and the next two require is_metered().
  std::chrono::nanoseconds count_operation(CpuOperation operation, double count);
  const OperationCounts& get_operation_counts() const { return meter_->counts; }
  void set_core_limit(std::optional<double> core_count);

  // These four forward to CpuThrottle. A packet is charged both when sent and when received.
  void set_packet_cost(std::chrono::nanoseconds packet_cost);
  RunTime spend_packet_time() { return throttle_.spend_packet_time(get_time()); }
  Duration get_busy_time() const { return throttle_.get_busy_time(get_time()); }
  Duration get_cpu_time() const { return throttle_.get_cpu_time(get_time()); }
  // Returns when a state machine first kept asking for a timeout that was already due.
  std::optional<RunTime> get_busy_loop_time() const { return busy_loop_time_; }

  const LocalClock clock;
  bool is_powered = true;  // A machine without power sends no TCP reset.
  std::unique_ptr<EmulatedLink> link;

 private:
  struct Meter {
    int thread_count = 1;
    OperationCounts counts{};
    RunTime next_wakeup_time = -infinite_run_time;
  };

  void handle_alarm() override;
  void deliver_backlog();
  void schedule_stall();
  std::size_t get_buffer_size(const Input& input) const;
  void spend_loop_time(std::chrono::nanoseconds cpu_time);
  RunTime get_next_timeout() const;

  boost::container::small_vector<Endpoint*, 1> endpoints_;
  bool is_paused_ = false;
  CpuThrottle throttle_;
  std::unique_ptr<Meter> meter_;
  std::shared_ptr<StallSchedule> stalls_;  // Replacing it cancels the next stall.
  RunTime stall_end_time_ = -infinite_run_time;
  int immediate_timeout_count_ = 0;
  std::deque<std::unique_ptr<Input>> backlog_;
  std::size_t backlog_size_ = 0;
  std::optional<RunTime> busy_loop_time_;
};

}  // namespace voxcast::simulation
