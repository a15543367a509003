#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <utility>

#include "runtime/worker_pool.h"

namespace voxcast {

struct JobOptions {
  std::size_t queue_capacity = 1;       // The oldest waiting jobs beyond this number are dropped.
  bool prefers_calling_thread = false;  // Applies only if no other job is running.
};

// Processes jobs in order, one at a time.
template <typename Job>
class BoundedQueueWorker {
 public:
  using JobHandler = std::function<void(Job job)>;

  explicit BoundedQueueWorker(JobHandler process_job) : process_job_(std::move(process_job)) {}
  // Drops the waiting jobs, and waits for the running one.
  ~BoundedQueueWorker() { drop_waiting_jobs(); }

  void drop_waiting_jobs() {
    const std::lock_guard lock(mutex_);
    jobs_.clear();
  }

  // Returns the number of dropped jobs.
  std::size_t submit_job(Job job, JobOptions options) {
    std::unique_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    std::size_t dropped_count = 0;
    for (; jobs_.size() > options.queue_capacity; ++dropped_count) jobs_.pop_front();
    if (std::exchange(is_running_, true)) return dropped_count;
    lock.unlock();
    if (options.prefers_calling_thread) {
      run_jobs();
    } else {
      worker_pool_.post_job([this] { run_jobs(); });
    }
    return dropped_count;
  }

 private:
  void run_jobs() {
    std::unique_lock lock(mutex_);
    while (!jobs_.empty()) {
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      process_job_(std::move(job));
      lock.lock();
    }
    is_running_ = false;
  }

  JobHandler process_job_;
  std::mutex mutex_;  // Guards the following two.
  std::deque<Job> jobs_;
  bool is_running_ = false;
  WorkerPool worker_pool_{1};  // Last, so that it stops before the other members are destroyed.
};

}  // namespace voxcast
