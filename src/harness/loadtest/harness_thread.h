#pragma once

#include <future>
#include <thread>

#include "runtime/event_loop.h"

namespace voxcast {

// The harness emulates networks and headsets, so its threads must not wait for the cluster's CPUs.
// AboveNodes and RealTime exceed every MediaPriority.
enum class ThreadPriority : std::uint8_t { Normal, High, AboveNodes, RealTime };

// name has at most 15 characters.
void configure_current_thread(const char* name, ThreadPriority priority);
// A raised priority needs CAP_SYS_NICE. Without it, this lowers that of a node's process group.
void schedule_below_harness(pid_t group_id);
// Gives the current threads of a process group ThreadPriority::High, if that is permitted.
void raise_group_priority(pid_t group_id);

void sleep_until(TimePoint time);

// An EventLoop with its own thread. Objects on the loop are created before start() and destroyed
// after stop(), and before this object.
class HarnessThread {
 public:
  ~HarnessThread() { stop(); }

  EventLoop& get_loop() { return loop_; }
  void start(const char* name, ThreadPriority priority);
  void stop();

  // Calls function on the started thread, and waits for its result.
  template <typename Function>
  auto call_function(Function function) {
    const auto task =
        std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
    auto result = task->get_future();
    loop_.post([task](TimePoint) { (*task)(); });
    return result.get();
  }

 private:
  EventLoop loop_;
  std::thread thread_;
};

}  // namespace voxcast
