#pragma once

#include <set>

#include "archive/replication/candidate_selector.h"
#include "archive/storage/manifest.h"

namespace voxcast {

// Takes an interval from candidates to a report (promise P4). Any holder may run these steps, at
// the same time as the others and after a crash at any point:
//   1. The CandidateSelector's segment is synced on two machines, after a short wait for the third.
//   2. A compare-and-swap in the manifest makes it the interval's only segment.
//   3. Two holders verify their copies and sync a commit record; then the segment is reported.
class SegmentCommitter {
 public:
  using ReportCallback = std::function<void(const SegmentRecord& record)>;

  SegmentCommitter(Manifest& manifest, SegmentReplica& replica, CandidateSelector& selector,
                   ArchivePeers& peers, TaskTimer& timer, ReportCallback handle_report);

  // Retries for a while, then leaves the candidate on the disk for ArchiveRepairer.
  Task<Status> commit_candidate(SerializedSegment candidate);
  // Makes one attempt, with whatever the holders have.
  Task<Status> commit_interval(SegmentKey key);
  // Makes one attempt. It also succeeds if another segment is committed for the same key.
  Task<Status> commit_supplement(SerializedSegment supplement);

  // The intervals for which commit_candidate() is running.
  const std::set<SegmentKey>& get_active_keys() const { return active_keys_; }
  // Whether the manifest may say that key is reported although handle_report was not called.
  bool is_report_pending(const SegmentKey& key) const { return pending_report_keys_.contains(key); }

 private:
  Task<Status> wait_for_turn(SegmentKey key);
  Task<Result<ManifestEntry>> propose_segment(SegmentKey key);
  Task<Result<ManifestEntry>> store_and_swap_entry(SegmentId id);
  Task<Result<SegmentRecord>> fetch_record(SegmentId id);
  Task<Status> call_quorum(const char* target, SegmentId id);

  Manifest& manifest_;
  SegmentReplica& replica_;
  CandidateSelector& selector_;
  ArchivePeers& peers_;
  TaskTimer& timer_;
  ReportCallback handle_report_;
  std::set<SegmentKey> active_keys_;
  std::set<SegmentKey> pending_report_keys_;
  int running_retry_count_ = 0;
  TaskGroup save_tasks_;
};

}  // namespace voxcast
