#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/task.h"

namespace voxcast {

// Runs work whose duration grows with a segment's size. A second of 5 million voxels takes 50 to
// 200 ms, which would make an event loop drop packets. This base class runs each job synchronously;
// a subclass may use other threads.
class JobRunner {
 public:
  using Callback = std::function<void(TimePoint now, Status status)>;

  virtual ~JobRunner() = default;
  // job may run on any thread, and may outlive the caller. callback runs on the caller's thread.
  virtual void start_job(const std::function<void()>& job, const Callback& callback) {
    job();
    callback({}, {});
  }

  // job must own all that it uses.
  template <typename Job>
  Task<std::invoke_result_t<Job>> run_job(Job job) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Job>>>();
    Completion<Status> completion;
    // The job's thread also frees its input.
    start_job(
        [result, shared_job = std::make_shared<std::optional<Job>>(std::move(job))] {
          result->emplace((**shared_job)());
          shared_job->reset();
        },
        completion.make_callback());
    std::ignore = co_await completion;
    co_return std::move(**result);
  }
};

inline JobRunner& get_inline_job_runner() {
  static JobRunner runner;
  return runner;
}

}  // namespace voxcast
