#include "runtime/thread_pool.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <memory>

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

void ThreadPool::run_tasks(int task_count, const std::function<void(int)>& task) {
  if (task_count == 0) return;
  const int worker_count = std::min(task_count, thread_count_) - 1;
  const auto batch = std::make_shared<TaskBatch>(&task, task_count);
  const std::future<void> completion = batch->completion.get_future();
  for (int index = 0; index < worker_count; ++index)
    workers_.post_job([batch] { batch->run_tasks(); });
  batch->run_tasks();
  completion.wait();
}

}  // namespace voxcast
