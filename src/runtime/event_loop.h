#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "core/state_machine.h"
#include "runtime/idle_task.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace voxcast {

// Runs sockets, timers and state machines on one thread. Each iteration handles a batch of ready
// I/O and posted tasks, then every due timer and state machine, then flushes buffered output.
// Only post() and stop() may be called from another thread while the loop runs. The loop must
// outlive every object that was created with it.
class EventLoop {
 public:
  using Task = std::function<void(TimePoint now)>;
  using TimerId = std::uint64_t;

  // Buffers its output until the end of an iteration.
  class Flushable {
   public:
    virtual ~Flushable() = default;
    virtual void flush_output() = 0;
  };

  EventLoop();
  ~EventLoop();

  // Runs until stop().
  void run();
  // Runs until is_done, evaluated after each iteration, returns true; false on timeout or stop().
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);
  // Ends the current or the next run, after the tasks that were posted before this call.
  void stop();

  // Returns the total time for which the loop has had work, whether it ran or waited for a CPU.
  // That excludes the steps of idle tasks. now must be a time within the current iteration.
  Duration get_busy_time(TimePoint now) const;
  // Returns the CPU time of the calling thread, which must be the loop's, without idle tasks.
  Duration get_cpu_time() const;

  // Tasks run in the order of the calls, never during the call.
  void post(Task task);
  TimerId start_timer(Duration delay, Task task);
  // First runs after interval. Missed runs are skipped.
  TimerId start_periodic_timer(Duration interval, Task task);
  void cancel_timer(TimerId timer);
  // Runs task on this loop each time that the process receives the signal.
  void add_signal_handler(int signal_number, Task task);

  // Each iteration queries get_next_timeout() of every state machine, so put thousands of them
  // behind one that keeps a timer queue. Both calls are allowed inside a callback.
  void add_state_machine(StateMachine& state_machine);
  void remove_state_machine(StateMachine& state_machine);

  // In place of each sleep, the loop runs one step of a due task, round-robin.
  void add_idle_task(IdleTask& task);
  void remove_idle_task(IdleTask& task);

  // For socket drivers.
  void add_flushable(Flushable& flushable);
  void remove_flushable(Flushable& flushable);
  boost::asio::io_context& get_io_context();

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace voxcast
