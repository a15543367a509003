#pragma once

#include <map>

#include "archive/disk.h"
#include "harness/simulator/network/endpoint.h"

namespace voxcast::simulation {

// A node's disk, which outlives its processes. Operations take time and complete out of order.
class SimulatedDisk : public Disk {
 public:
  SimulatedDisk(Endpoint& endpoint, Random random) : endpoint_(endpoint), random_(random) {}

  void write_file(std::string path, SharedContents contents, Callback<Status> callback) override;
  void append_file(std::string path, SharedContents contents, Callback<Status> callback) override;
  void sync_file(std::string path, Callback<Status> callback) override;
  void read_file(std::string path, Callback<Result<SharedContents>> callback) override;
  void read_file_size(std::string path, Callback<Result<std::size_t>> callback) override;
  void list_directory(std::string path,
                      Callback<Result<std::vector<std::string>>> callback) override;
  void remove_file(std::string path, Callback<Status> callback) override;

  // Reads without delay. Returns null if the file does not exist.
  SharedContents load_file(const std::string& path) const;
  void set_conditions(bool is_stalled, bool is_full);
  // For a process that stops: each unfinished change is applied or lost at random.
  void interrupt_changes();
  // For a power loss: removes what append_file() has written and sync_file() has not covered.
  void erase_unsynced_files();
  void erase_files() { files_.clear(); }
  std::uint64_t get_written_size() const { return written_size_; }
  std::size_t get_memory_size() const;

 private:
  struct Change {
    std::string path;
    SharedContents contents;  // Null for a removal.
    Callback<Status> callback;
    bool is_append = false;
  };

  Duration draw_latency(std::size_t size);
  void schedule_change(std::uint64_t change_id);
  Status apply_change(const Change& change);

  Endpoint& endpoint_;
  Random random_;
  std::map<std::string, SparseBytes> files_;
  std::map<std::string, std::size_t> synced_sizes_;  // Of the files that append_file() wrote.
  std::map<std::uint64_t, Change> unfinished_changes_;
  std::uint64_t last_change_id_ = 0;
  RunTime busy_until_ = -infinite_run_time;
  std::uint64_t written_size_ = 0;
  bool is_stalled_ = false;
  bool is_full_ = false;
};

}  // namespace voxcast::simulation
