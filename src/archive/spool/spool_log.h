#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "archive/disk.h"
#include "archive/segment.h"
#include "core/task.h"

namespace voxcast {

// Append-only files that hold a spool's in-memory media, so that it survives a crash of the
// process and, once synced, a power loss. One append or removal runs at a time, and the next record
// combines what was added meanwhile. Neither waits for a sync.
class SpoolLog {
 public:
  explicit SpoolLog(Disk& disk) : disk_(disk) {}

  // Returns the next record of the file at path, to which the caller adds media in any order.
  Segment& get_pending_record(const std::string& path, const SegmentKey& key);
  // Until this call nothing is written, so a listing shows only the files of earlier runs.
  void enable_writes() {
    is_enabled_ = true;
    start_flush();
  }
  // Appends the pending records. A failed append is not retried.
  void start_flush();
  // Syncs the files with new records, unless the previous call's syncs are still running.
  void start_sync();
  // Also discards the pending record.
  void remove_file(const std::string& path);

 private:
  Task<Status> apply_pending_changes();
  Task<Status> sync_files(std::set<std::string> paths);

  Disk& disk_;
  std::map<std::string, Segment> pending_records_;
  std::set<std::string> pending_removals_;
  std::set<std::string> unsynced_paths_;
  bool is_enabled_ = false;
  bool is_flushing_ = false;
  bool is_syncing_ = false;
  TaskGroup tasks_;
};

// segment_contents are the bytes of a segment file.
std::string make_log_record(std::string_view segment_contents);
// Returns the union of the intact records of key, and skips torn and damaged ones.
Segment parse_spool_log(const SegmentKey& key, std::string_view contents);

}  // namespace voxcast
