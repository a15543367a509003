#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "harness/scenario/run_time.h"

namespace voxcast::simulation {

class Kernel;

// The least delay from one host to another, which is also the latency within a site.
inline constexpr Duration min_host_delay = 500us;

inline constexpr std::size_t cache_line_size = 64;

class Event {
 public:
  virtual ~Event() = default;
  // self owns this event, which may post itself again.
  virtual void execute(std::unique_ptr<Event> self) = 0;
};

struct ScheduledEvent {
  RunTime time;
  std::uint64_t order;  // Breaks ties by the posting host, then by its order of posting.
  std::unique_ptr<Event> event;
};

// A sequential part of a simulation, with its own event queue and virtual time. Hosts share no
// mutable state, so the order in which the kernel runs them cannot change a result.
class Host {
 public:
  // link_delay, at least min_host_delay, is the least delay to and from any other host.
  explicit Host(Kernel& kernel, Duration link_delay = min_host_delay);
  Host(const Host&) = delete;
  virtual ~Host() = default;

  RunTime get_time() const { return now_; }
  // Returns the part of link_delay above min_host_delay.
  Duration get_lookahead() const { return link_delay_ - min_host_delay; }
  // Raises time to the current time, plus both link delays if destination is another host.
  void post_event(Host& destination, RunTime time, std::unique_ptr<Event> event);
  void post_task(Host& destination, RunTime time, std::function<void()> task);

  // Returns the last event posted to another host while it may still be changed; otherwise null.
  Event* get_pending_output() const { return pending_output_; }

  // Advances to time and returns true if nothing else is due until then.
  bool try_advance_to(RunTime time) {
    if (time >= std::min(get_next_time(), end_time_)) return false;
    now_ = std::max(now_, time);
    return true;
  }

 protected:
  // Replaces the pending call of handle_alarm(). It follows the events of the same time.
  void set_alarm(RunTime time) { alarm_time_ = std::max(time, now_); }
  virtual void handle_alarm() {}

 private:
  friend class Kernel;

  void enqueue_event(ScheduledEvent event);
  void run_until(RunTime end_time);
  RunTime get_next_time() const {
    return events_.empty() ? alarm_time_ : std::min(alarm_time_, events_.front().time);
  }

  Kernel& kernel_;
  Duration link_delay_;
  int index_;
  alignas(cache_line_size) RunTime now_;  // Other threads read only the members above.
  RunTime end_time_{};                    // Of the current run_until().

  std::uint64_t next_order_;
  RunTime alarm_time_ = infinite_run_time;
  Event* pending_output_ = nullptr;
  std::vector<ScheduledEvent> events_;  // A min-heap.
};

}  // namespace voxcast::simulation
