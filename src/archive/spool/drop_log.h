#pragma once

#include "archive/coverage_index.h"
#include "archive/disk.h"
#include "core/task.h"

namespace voxcast {

// A set of intervals that a spool may no longer hold, of this run or an earlier one. Without it,
// the archive would take their loss for time in which nothing was captured.
class DropLog {
 public:
  DropLog(Disk& disk, std::string file_path);

  void add_interval(const SegmentKey& key);
  // True for any range until the file has been read.
  bool overlaps_range(const IntervalRange& range) const;
  const CoverageIndex& get_intervals() const { return intervals_; }
  // Writes the file if it is out of date. Call it again after a failure.
  void start_save();
  bool is_saving() const { return is_saving_; }

 private:
  Task<Status> load_ranges();
  Task<Status> save_ranges();

  Disk& disk_;
  std::string file_path_;
  CoverageIndex intervals_;
  bool is_loaded_ = false;
  bool is_saved_ = true;
  bool is_saving_ = false;
  TaskGroup tasks_;
};

}  // namespace voxcast
