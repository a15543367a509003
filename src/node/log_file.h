#pragma once

#include <filesystem>
#include <mutex>

#include "control/log/log_replica.h"
#include "runtime/file_descriptor.h"
#include "runtime/worker_pool.h"

namespace voxcast {

// A file is a sequence of records, each a batch with a marker, its size and a checksum.
std::string format_log_record(const CommandBatch& batch);

struct LogFileContents {
  std::vector<CommandBatch> batches;
  std::size_t size = 0;     // Up to the end of the last valid record.
  bool is_damaged = false;  // An interrupted last record is no damage.
};
// Skips the damaged records.
LogFileContents parse_log_file(std::string_view bytes);

// A node's log on its disk, written on another thread. commands.bin has all batches. membership.bin
// has those without revocations again, so that a hold outlasts damage to one file, and does not
// depend on space for the revocations. Both files reserve space ahead, for a full disk.
class LogFiles : public LogStorage {
 public:
  // Quarantines a damaged file, and writes it again from the valid records of both. handle_error
  // is also called on the writing thread, once for each series of failures.
  LogFiles(const std::filesystem::path& directory, std::function<void(const Error&)> handle_error);
  ~LogFiles() override { retry_failed_writes(); }

  std::vector<CommandBatch> take_loaded_batches() { return std::move(loaded_batches_); }
  void append_batch(const CommandBatch& batch) override;
  void drop_covered_batches(std::vector<CommandId> first_ids) override;
  void retry_failed_writes();
  // Runs job on the writing thread, once every earlier batch is on the disk.
  void run_when_saved(std::function<void()> job);

 private:
  struct File {
    std::filesystem::path path;
    bool has_revocations = false;
    std::size_t reserve_size = 0;
    std::string pending_records;  // Guarded by mutex_.
    FileDescriptor descriptor{};
    std::size_t size = 0;
    std::size_t reserved_end = 0;
    bool has_failed = false;

    bool accepts_batch(const CommandBatch& batch) const;
    Status append_records(std::string_view records);
    Status drop_covered_batches(std::span<const CommandId> first_ids);
  };

  void write_pending_records();

  std::function<void(const Error&)> handle_error_;
  std::vector<CommandBatch> loaded_batches_;
  std::array<File, 2> files_;
  std::mutex mutex_;  // For the next three members.
  std::optional<std::vector<CommandId>> pending_first_ids_;
  std::vector<std::function<void()>> pending_jobs_;
  bool has_pending_work_ = false, is_job_queued_ = false;
  WorkerPool worker_{1};
};

}  // namespace voxcast
