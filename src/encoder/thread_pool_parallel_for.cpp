#include "encoder/thread_pool_parallel_for.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "runtime/worker_pool.h"

namespace voxcast {
namespace {

// Shared with the helper threads, which may wake after all tasks have finished.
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

ParallelFor make_thread_pool_parallel_for(int thread_count) {
  if (thread_count <= 1) return {};
  return [thread_count, pool = std::make_shared<WorkerPool>(thread_count - 1)](
             int task_count, const std::function<void(int)>& task) {
    if (task_count == 0) return;
    const auto batch = std::make_shared<TaskBatch>(&task, task_count);
    const std::future<void> completion = batch->completion.get_future();
    for (int helper = 1; helper < std::min(task_count, thread_count); ++helper) {
      pool->post_job([batch] { batch->run_tasks(); });
    }
    batch->run_tasks();
    completion.wait();
  };
}

}  // namespace voxcast
