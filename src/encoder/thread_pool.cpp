#include "encoder/thread_pool.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <utility>

#include "runtime/worker_pool.h"

namespace voxcast {
namespace {

// Shared with the worker threads, which may wake after all tasks have finished.
struct TaskBatch {
  void run_tasks() {
    for (int index = next_index++; index < task_count; index = next_index++) {
      (*task)(index);
      if (++finished_count == task_count) completion.set_value();
    }
  }

  const std::function<void(int)>* task;
  int task_count;
  std::atomic<int> next_index = 0, finished_count = 0;
  std::promise<void> completion;
};

}  // namespace

void ThreadPool::set_thread_count(int thread_count) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(thread_count_, thread_count) == thread_count) return;
  workers_ = thread_count > 1 ? std::make_shared<WorkerPool>(thread_count - 1) : nullptr;
}

void ThreadPool::run_tasks(int task_count, const std::function<void(int)>& task) {
  if (task_count == 0) return;
  std::unique_lock lock(mutex_);
  const int worker_count = std::min(task_count, thread_count_) - 1;
  const std::shared_ptr<WorkerPool> workers = workers_;
  lock.unlock();

  const auto batch = std::make_shared<TaskBatch>(&task, task_count);
  const std::future<void> completion = batch->completion.get_future();
  for (int index = 0; index < worker_count; ++index)
    workers->post_job([batch] { batch->run_tasks(); });
  batch->run_tasks();
  completion.wait();
}

}  // namespace voxcast
