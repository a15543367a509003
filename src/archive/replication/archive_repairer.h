#pragma once

#include "archive/replication/manifest_monitor.h"
#include "archive/replication/segment_committer.h"
#include "archive/replication/show_event_log.h"

namespace voxcast {

struct RepairStatus {
  bool is_caught_up =
      false;  // The last sweep found, or made, every copy that this node should hold.
  // Unlike !is_caught_up, this is false while the node has yet to compare its disk with etcd.
  bool lacks_copies = false;
  std::uint64_t repaired_count = 0;
  std::uint64_t restored_count = 0;  // Manifest entries rebuilt from commit records.
  std::size_t lost_count = 0;  // Reported segments of which every node says that it has no copy.
  Status sweep_status;
};

// Keeps one node's disk and the manifest in agreement. A sweep compares them a bucket at a time, so
// its memory does not grow with the archive. It fetches missing copies, those with the fewest
// copies first; finishes interrupted commits; rebuilds lost manifest entries from commit records;
// and removes the files of deleted shows.
class ArchiveRepairer {
 public:
  ArchiveRepairer(Manifest& manifest, ManifestMonitor& monitor, ShowEventLog& event_log,
                  SegmentStore& store, SegmentReplica& replica, SegmentCommitter& committer,
                  ArchivePeers& peers, TaskTimer& timer);

  // Never returns.
  Task<Status> sweep_periodically();
  // Other sweeps cover only the newest buckets, and those from the first one that failed or has a
  // new entry.
  void request_full_sweep() { is_full_sweep_requested_ = true; }
  // Makes the next two sweeps cover key, since the first may precede its report.
  void request_sweep(const SegmentKey& key);
  const RepairStatus& get_status() const { return status_; }
  // Those of RepairStatus::lost_count. Only the holders of a stage know them.
  const CoverageIndex& get_lost_intervals() const { return lost_intervals_; }

 private:
  // The state of one pass over all stages.
  struct Pass {
    std::size_t max_copy_count = 0;  // Segments with more copies are left to a later pass.
    std::size_t deferred_count = 0;
    std::size_t lost_count = 0;
    CoverageIndex lost_intervals;
    Status repair_status;  // The last failure to repair or commit; the pass goes on after it.
    std::map<StageName, IntervalIndex> next_start_indexes;
  };

  struct CopyCounts {
    std::map<IntervalIndex, std::size_t> by_interval;
    bool has_all_answers = true;
  };

  Task<Status> sweep_archive(std::uint64_t epoch);
  Task<Status> sweep_stages(Pass& pass);
  Task<Status> sweep_stage(Pass& pass, StageName stage);
  Task<Status> sweep_bucket(Pass& pass, SegmentKey bucket_key);
  Task<Status> include_new_entries(StageName stage);
  Task<Status> restore_manifest();
  Task<Status> restore_uncovered_bucket(SegmentKey bucket_key);
  Task<Status> apply_events(StageName stage);
  Task<Result<ManifestBucket>> restore_bucket(SegmentKey bucket_key, const StoredBucket& files);
  Task<Result<std::vector<ManifestEntry>>> find_lost_entries(SegmentKey bucket_key,
                                                             const StoredBucket& files,
                                                             const ManifestBucket& bucket);
  Task<Status> remove_deleted_files(StageName stage, const StoredBucket& files,
                                    ManifestBucket& bucket);
  Task<bool> has_copy(const StoredBucket& files, SegmentId id);
  Task<Status> search_lost_segment(Pass& pass, SegmentId id);
  Task<CopyCounts> count_copies(SegmentKey bucket_key);
  Task<Status> repair_segment(SegmentId id);
  Task<Status> finish_commit(SegmentKey key);
  Task<Status> run_in_batches(std::vector<Task<Status>> tasks);

  Manifest& manifest_;
  ManifestMonitor& monitor_;
  ShowEventLog& event_log_;
  SegmentStore& store_;
  SegmentReplica& replica_;
  SegmentCommitter& committer_;
  ArchivePeers& peers_;
  TaskTimer& timer_;
  bool is_full_sweep_requested_ = false;
  std::map<StageName, IntervalIndex> start_indexes_;
  std::map<SegmentKey, int> requested_sweep_counts_;  // By the key of a bucket.
  CoverageIndex swept_intervals_;  // The reported intervals that a sweep has visited.
  CoverageIndex lost_intervals_;
  std::set<ShowEvent> seen_deletions_;
  RepairStatus status_;
};

}  // namespace voxcast
