#include "runtime/thread_pool.h"

#include <algorithm>
#include <future>
#include <thread>

#include "runtime/clock.h"

namespace voxcast {

// Shared with the worker threads, which may wake after all tasks have finished.
struct ThreadPool::TaskBatch {
  void run_tasks() {
    for (int index = next_index++; index < task_count; index = next_index++) {
      (*task)(index);
      if (++finished_count == task_count) completion.set_value();
    }
  }

  const std::function<void(int)>* task;
  int task_count;
  std::uint64_t sequence_number = 0;
  std::atomic<int> next_index = 0, finished_count = 0;
  std::promise<void> completion;
};

namespace {

void spin_until(Duration timeout, const auto& is_done) {
  const TimePoint deadline = get_monotonic_time() + timeout;
  while (!is_done() && get_monotonic_time() < deadline) std::this_thread::yield();
}

}  // namespace

void ThreadPool::run_tasks(int task_count, const std::function<void(int)>& task) {
  if (task_count == 0) return;
  int wakeup_count = std::min(task_count, thread_count_) - 1;
  const auto batch = std::make_shared<TaskBatch>(&task, task_count);
  const std::future<void> completion = batch->completion.get_future();
  if (spin_duration_ > 0us) {
    const std::lock_guard lock(mutex_);
    last_batch_ = batch;
    batch->sequence_number = ++batch_count_;
    wakeup_count -= spinning_count_;
  }
  for (int index = 0; index < wakeup_count; ++index)
    workers_.post_job([this, batch] { run_worker(batch); });
  batch->run_tasks();
  spin_until(spin_duration_, [&] { return batch->finished_count == task_count; });
  completion.wait();
}

void ThreadPool::run_worker(std::shared_ptr<TaskBatch> batch) {
  for (; batch != nullptr; batch = poll_batch(*batch)) batch->run_tasks();
}

std::shared_ptr<ThreadPool::TaskBatch> ThreadPool::poll_batch(const TaskBatch& previous) {
  if (spin_duration_ == 0us) return nullptr;
  const auto has_new_batch = [&] { return batch_count_ != previous.sequence_number; };
  std::unique_lock lock(mutex_);
  ++spinning_count_;
  lock.unlock();
  spin_until(spin_duration_, has_new_batch);
  lock.lock();
  --spinning_count_;
  return has_new_batch() ? last_batch_ : nullptr;
}

}  // namespace voxcast
