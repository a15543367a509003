#pragma once

#include "codec/executor.h"
#include "runtime/platform.h"
#include "runtime/thread_pool.h"

namespace voxcast {

// Half of the cores, so that rendering keeps the others, and at most the three that a headset gives
// an application.
inline int get_default_decode_thread_count() {
  return std::clamp(count_available_cores() / 2, 1, 3);
}

// The threads of one FrameDecoder. They start with the first frame, and inherit the priority and
// the CPU affinity of the thread that decodes.
class DecodeThreads {
 public:
  // thread_count includes that thread.
  explicit DecodeThreads(int thread_count)
      : pool_(thread_count, spin_duration),
        executor_{thread_count, std::bind_front(&ThreadPool::run_tasks, &pool_)} {}

  const Executor& get_executor() const { return executor_; }

 private:
  // An unsliced frame has ten short parallel passes. A thread that sleeps between them is often
  // woken on a busy core (journal/decode-threads.md).
  static constexpr Duration spin_duration = 600us;

  ThreadPool pool_;
  Executor executor_;
};

}  // namespace voxcast
