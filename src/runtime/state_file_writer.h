#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <string>

#include "core/result.h"
#include "runtime/worker_pool.h"

namespace voxcast {

// Writes state files on another thread, and keeps the latest contents of each until they are on the
// disk. Use it from one thread. The destructor makes a last attempt.
class StateFileWriter {
 public:
  // handle_error is called on the writing thread, once for each series of failures of a file.
  explicit StateFileWriter(std::function<void(const Error&)> handle_error = [](const Error&) {})
      : handle_error_(std::move(handle_error)) {}
  ~StateFileWriter() { retry_failed_writes(); }

  void save_file(const std::filesystem::path& path, std::string contents);
  void retry_failed_writes();
  // Runs job on the writing thread, once each earlier save_file() has been attempted.
  void run_after_writes(std::function<void()> job) { worker_.post_job(std::move(job)); }

 private:
  struct PendingFile {
    std::string contents;
    bool has_failed = false;
  };

  void write_pending_files();

  std::function<void(const Error&)> handle_error_;
  std::mutex mutex_;  // For the next two members.
  std::map<std::filesystem::path, PendingFile> pending_files_;
  bool is_job_queued_ = false;
  WorkerPool worker_{1};
};

}  // namespace voxcast
