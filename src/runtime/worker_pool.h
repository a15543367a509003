#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <vector>

namespace voxcast {

// Threads for blocking or long work, such as disk I/O. The destructor waits for the queued jobs.
//
// Unlike Asio's, the threads start on demand and exit when idle: a CPU limit that stops and
// continues the process wakes every thread each time (journal/encoder-overload.md).
class WorkerPool {
 public:
  explicit WorkerPool(int max_thread_count) : max_thread_count_(max_thread_count) {}
  ~WorkerPool();

  // Thread-safe. With one thread, jobs run in the order of the calls.
  void post_job(std::function<void()> job);

 private:
  // An exception ends the process: stored in a future, it would silently stop the pool.
  void run_jobs() noexcept;

  std::size_t max_thread_count_;
  std::mutex mutex_;  // Guards all of the following.
  std::condition_variable job_available_;
  std::deque<std::function<void()>> jobs_;
  std::size_t thread_count_ = 0, running_job_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::future<void>> threads_;  // Last, since its destructor joins them.
};

}  // namespace voxcast
