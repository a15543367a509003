#pragma once

#include <functional>
#include <memory>
#include <mutex>

namespace voxcast {

class WorkerPool;

// Implements a ParallelFor. Unlike oneTBB's, idle threads do not spin, which matters under a CPU
// limit. Every method is thread-safe.
class ThreadPool {
 public:
  // thread_count includes the caller of run_tasks(), and is 1 at first.
  void set_thread_count(int thread_count);
  // Starts the tasks in the order of their indices, and returns when all have finished.
  void run_tasks(int task_count, const std::function<void(int)>& task);

 private:
  std::mutex mutex_;
  int thread_count_ = 1;
  std::shared_ptr<WorkerPool> workers_;
};

}  // namespace voxcast
