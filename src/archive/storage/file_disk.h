#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <set>

#include "archive/disk.h"
#include "runtime/event_loop.h"
#include "runtime/worker_pool.h"

namespace voxcast {

// A Disk in a directory of the file system. Worker threads do the I/O; callbacks run on loop.
class FileDisk : public Disk {
 public:
  // A write fails rather than leave less than reserved_size free, which other programs on the same
  // file system, above all etcd, still need. The small state files directly in root are exempt.
  FileDisk(EventLoop& loop, std::filesystem::path root, std::uint64_t reserved_size);

  void write_file(std::string path, SharedContents contents, Callback<Status> callback) override;
  void append_file(std::string path, SharedContents contents, Callback<Status> callback) override;
  void sync_file(std::string path, Callback<Status> callback) override;
  void read_file(std::string path, Callback<Result<SharedContents>> callback) override;
  void read_file_size(std::string path, Callback<Result<std::size_t>> callback) override;
  void list_directory(std::string path,
                      Callback<Result<std::vector<std::string>>> callback) override;
  void remove_file(std::string path, Callback<Status> callback) override;

  // As of the last write or listing.
  std::uint64_t get_free_size() const { return free_size_; }

 private:
  template <typename Outcome, typename Job>
  void run_job(Callback<Outcome> callback, Job job);
  Status prepare_write(const std::filesystem::path& path, std::size_t size);
  Status prepare_directory(const std::filesystem::path& directory);
  void update_free_size();

  EventLoop& loop_;
  std::filesystem::path root_;
  std::uint64_t reserved_size_;
  const std::filesystem::file_time_type start_time_ = std::chrono::file_clock::now();
  std::atomic<std::uint64_t> free_size_ = 0;
  std::mutex directory_mutex_;
  std::set<std::filesystem::path> durable_directories_;
  WorkerPool workers_;
};

}  // namespace voxcast
