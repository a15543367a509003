#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "core/time.h"
#include "runtime/worker_pool.h"

namespace voxcast {

// Implements a ParallelFor. Unlike oneTBB's, idle threads do not spin by default, which matters
// under a CPU limit. Every method is thread-safe.
class ThreadPool {
 public:
  // thread_count includes the caller of run_tasks(). A worker that has run out of tasks polls for
  // the next call for spin_duration before it sleeps.
  explicit ThreadPool(int thread_count, Duration spin_duration = {})
      : thread_count_(thread_count), spin_duration_(spin_duration), workers_(thread_count - 1) {}

  // Starts the tasks in the order of their indices, and returns when all have finished.
  void run_tasks(int task_count, const std::function<void(int)>& task);

 private:
  struct TaskBatch;

  void run_worker(std::shared_ptr<TaskBatch> batch);
  // Returns a batch after previous, or null if none is submitted within spin_duration_.
  std::shared_ptr<TaskBatch> poll_batch(const TaskBatch& previous);

  int thread_count_;
  Duration spin_duration_;
  std::mutex mutex_;  // Guards the next two members, and changes of batch_count_.
  std::shared_ptr<TaskBatch> last_batch_;
  int spinning_count_ = 0;
  std::atomic<std::uint64_t> batch_count_ = 0;
  WorkerPool workers_;  // Last, since its destructor waits for the jobs.
};

}  // namespace voxcast
