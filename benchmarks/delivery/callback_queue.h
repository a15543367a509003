#pragma once

#include <functional>
#include <map>

#include "harness/scenario/run_time.h"

namespace voxcast {

// Runs callbacks in order of time, then of scheduling.
class CallbackQueue {
 public:
  RunTime get_time() const { return time_; }

  void schedule_callback(RunTime time, std::function<void()> callback) {
    callbacks_.emplace(std::max(time, time_), std::move(callback));
  }

  void run_until(RunTime end_time) {
    while (!callbacks_.empty() && callbacks_.begin()->first < end_time) {
      const auto entry = callbacks_.extract(callbacks_.begin());
      time_ = entry.key();
      entry.mapped()();
    }
  }

 private:
  RunTime time_{};
  std::multimap<RunTime, std::function<void()>> callbacks_;
};

}  // namespace voxcast
