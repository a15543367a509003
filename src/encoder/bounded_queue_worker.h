#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

namespace voxcast {

// A thread that processes jobs in order. A job is superseded if a newer one is already waiting.
template <typename Job>
class BoundedQueueWorker {
 public:
  using JobHandler = std::function<void(Job job, bool is_superseded)>;

  explicit BoundedQueueWorker(JobHandler process_job)
      : thread_(
            [this, process_job](const std::stop_token& token) { run_jobs(token, process_job); }) {}

  // Drops the oldest waiting jobs beyond capacity, and returns their number.
  std::size_t submit_job(Job job, std::size_t capacity) {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    job_available_.notify_one();
    std::size_t dropped_count = 0;
    for (; jobs_.size() > capacity; ++dropped_count) jobs_.pop_front();
    return dropped_count;
  }

 private:
  void run_jobs(const std::stop_token& token, const JobHandler& process_job) {
    std::unique_lock lock(mutex_);
    while (job_available_.wait(lock, token, [&] { return !jobs_.empty(); }) &&
           !token.stop_requested()) {
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      const bool is_superseded = !jobs_.empty();
      lock.unlock();
      process_job(std::move(job), is_superseded);
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any job_available_;
  std::deque<Job> jobs_;
  std::jthread thread_;  // Last, so that it stops before the other members are destroyed.
};

}  // namespace voxcast
