#include "runtime/worker_pool.h"

#include <utility>

#include "core/time.h"

namespace voxcast {
namespace {

// Longer than a frame interval, so that threads that work on every frame stay.
constexpr Duration idle_timeout = 100ms;

}  // namespace

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  job_available_.notify_all();
}

void WorkerPool::post_job(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (!is_stopping_ &&
      thread_count_ < std::min(running_job_count_ + jobs_.size(), max_thread_count_)) {
    std::erase_if(threads_, [](const std::future<void>& thread) {
      return thread.wait_for(0s) == std::future_status::ready;
    });
    threads_.push_back(std::async(std::launch::async, &WorkerPool::run_jobs, this));
    ++thread_count_;
  }
  lock.unlock();
  job_available_.notify_one();
}

void WorkerPool::run_jobs() noexcept {
  std::unique_lock lock(mutex_);
  while (true) {
    job_available_.wait_for(lock, idle_timeout, [&] { return !jobs_.empty() || is_stopping_; });
    if (jobs_.empty()) break;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    ++running_job_count_;
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    --running_job_count_;
  }
  --thread_count_;
}

}  // namespace voxcast
