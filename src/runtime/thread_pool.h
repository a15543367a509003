#pragma once

#include <functional>

#include "runtime/worker_pool.h"

namespace voxcast {

// Implements a ParallelFor. Unlike oneTBB's, idle threads do not spin, which matters under a CPU
// limit. Every method is thread-safe.
class ThreadPool {
 public:
  // thread_count includes the caller of run_tasks().
  explicit ThreadPool(int thread_count) : thread_count_(thread_count), workers_(thread_count - 1) {}

  // Starts the tasks in the order of their indices, and returns when all have finished.
  void run_tasks(int task_count, const std::function<void(int)>& task);

 private:
  int thread_count_;
  WorkerPool workers_;
};

}  // namespace voxcast
