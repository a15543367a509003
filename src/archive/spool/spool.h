#pragma once

#include "archive/disk.h"
#include "archive/segment_cutter.h"
#include "archive/segment_summary.h"
#include "archive/show.h"
#include "archive/spool/drop_log.h"
#include "archive/spool/spool_log.h"
#include "archive/spool/spool_routes.h"
#include "backbone/media_recorder.h"
#include "core/state_machine.h"
#include "core/task.h"
#include "transport/http.h"

namespace voxcast {

struct SpoolOptions {
  Duration max_duration{};  // For each stage. Zero leaves only the disk as the limit.
  std::size_t max_memory_size = 512 << 20;  // Of the segments that the disk has not taken.
};

struct SpoolStatus {
  std::size_t segment_count = 0;
  std::map<StageName, std::size_t> stage_segment_counts;
  std::map<StageName, TimePoint> live_report_times;  // See MediaRecorder.
  std::uint64_t stored_size = 0;                     // On the disk.
  double usage_ratio = 0;                            // Of the nearest limit of SpoolOptions.
  std::uint64_t dropped_segment_count = 0;           // Over a limit of SpoolOptions, or damaged.
  Status write_status;

  // Raises usage_ratio to stored_size / (stored_size + available_size).
  void add_disk_limit(std::uint64_t available_size);
  TimePoint get_live_report_time(const StageName& stage) const {
    return live_report_times.contains(stage) ? live_report_times.at(stage) : TimePoint::min();
  }
};

// Keeps each second that an encoder node has published, in both forms, until the archive has
// reported it. That normally happens while the segment is still in memory; once one is overdue, the
// stage's segments go to the disk. A SpoolLog holds a copy of what is in memory. Over a limit, the
// oldest is dropped.
class Spool : public MediaRecorder, public StateMachine {
 public:
  Spool(Disk& disk, const SpoolOptions& options);

  void record_media(TimePoint now, RecordedMedia media) override;
  void record_uptime(const StageName& stage, ClusterTime time) override;
  TimePoint get_live_report_time(const StageName& stage) const override;
  // The HttpHandler for spool_routes::prefix.
  void handle_request(TimePoint now, HttpRequest request, HttpResponder responder);
  // For a node that stops: cuts and writes all that it holds.
  void start_flush(TimePoint now);
  bool is_writing() const {
    return is_writing_ || drop_log_.is_saving() || release_log_.is_saving();
  }
  SpoolStatus get_status() const;

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override { return next_update_time_; }

 private:
  struct Entry {
    std::optional<Segment> segment;         // Until it is on the disk.
    std::optional<SegmentSummary> summary;  // Absent for a file of an earlier run.
    std::size_t size = 0;
    TimePoint write_time;
    TimePoint claim_time = TimePoint::min();     // From which it may be claimed.
    std::optional<TimePoint> read_failure_time;  // Of the first read that failed.
  };
  using EntryMap = std::map<SegmentKey, Entry>;

  void cut_segments(TimePoint now, SegmentCutter& cutter, IntervalIndex last_index);
  void add_entry(TimePoint now, Segment segment);
  void enforce_limits(const StageName& stage);
  void remove_files(const SegmentKey& key);
  EntryMap::iterator remove_entry(EntryMap::iterator entry);
  EntryMap::iterator drop_entry(EntryMap::iterator entry);
  void release_segment(TimePoint now, const SegmentKey& key);
  SpoolClaim claim_segments(TimePoint now);
  std::vector<IntervalRange> list_dropped_ranges() const;
  bool may_have_captured(const IntervalRange& range) const;
  Task<Status> load_entries();
  Task<Status> recover_log(SegmentKey key);
  void reopen_recovered_segments(TimePoint now);
  Task<Result<SharedContents>> read_file(std::string path);
  void start_writes(TimePoint max_write_time);
  Task<Status> write_segments();
  Task<Result<std::string>> serve_request(TimePoint now, HttpRequest request);
  Task<Result<std::string>> read_segment(TimePoint now, SegmentKey key);

  Disk& disk_;
  SpoolOptions options_;
  SpoolLog log_{disk_};
  DropLog drop_log_{disk_, "dropped-seconds"};  // Includes those that the disk has refused.
  // The archive lacks these after the restore of an older backup.
  DropLog release_log_{disk_, "released-seconds"};
  TimePoint release_log_save_time_ = no_timeout;
  std::map<StageName, SegmentCutter> cutters_;
  CoverageIndex uptime_intervals_;  // Only of this run.
  EntryMap entries_;
  std::set<SegmentKey> write_queue_;  // Keys of entries_ that are in memory.
  // The cluster time minus the local time. Until this run records media, a lower bound.
  std::optional<Duration> cluster_time_offset_;
  std::vector<Segment> recovered_segments_;  // From the logs of an earlier run.
  TimePoint next_update_time_;
  TimePoint last_write_time_ = TimePoint::min();
  bool is_loaded_ = false;
  bool is_writing_ = false;
  bool is_stopping_ = false;
  SpoolStatus status_;  // Without segment_count.
  TaskGroup tasks_;
};

}  // namespace voxcast
