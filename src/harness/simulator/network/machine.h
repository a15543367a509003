#pragma once

#include <deque>
#include <optional>

#include "harness/scenario/link/emulated_link.h"
#include "harness/scenario/local_clock.h"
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
  // These three are those of CpuThrottle. Packets count when sent and when received.
  void set_packet_cost(std::chrono::nanoseconds packet_cost);
  RunTime spend_packet_time() { return throttle_.spend_packet_time(get_time()); }
  Duration get_busy_time() const { return throttle_.get_busy_time(get_time()); }
  // Returns when a state machine first kept asking for a timeout that was already due.
  std::optional<RunTime> get_busy_loop_time() const { return busy_loop_time_; }

  const LocalClock clock;
  bool is_powered = true;  // A machine without power sends no TCP reset.
  std::unique_ptr<EmulatedLink> link;

 private:
  void handle_alarm() override;
  void deliver_backlog();
  bool is_blocked() const {
    return is_paused_ || throttle_.get_ready_time(get_time()) > get_time();
  }
  RunTime get_next_timeout() const;

  boost::container::small_vector<Endpoint*, 1> endpoints_;
  bool is_paused_ = false;
  CpuThrottle throttle_;
  int immediate_timeout_count_ = 0;
  std::deque<std::unique_ptr<Input>> backlog_;
  std::size_t backlog_size_ = 0;
  std::optional<RunTime> busy_loop_time_;
};

}  // namespace voxcast::simulation
