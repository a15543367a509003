#pragma once

#include "archive/job_runner.h"
#include "archive/replication/archive_peers.h"
#include "archive/segment_summary.h"
#include "archive/storage/segment_store.h"

namespace voxcast {

// One node's side of replication. It trusts nothing that its disk held before: each success is
// backed by a write that was just synced or by bytes that were just verified. That is why a node
// with an old, damaged or empty disk never counts as a copy that it does not have.
class SegmentReplica {
 public:
  using StampCallback = std::function<void(const StageName&, const std::vector<StageStamp>&)>;

  // handle_stamps is called with each segment's stamps before this node commits the segment.
  SegmentReplica(SegmentStore& store, ArchivePeers& peers, JobRunner& jobs,
                 StampCallback handle_stamps)
      : store_(store), peers_(peers), jobs_(jobs), handle_stamps_(std::move(handle_stamps)) {}

  // A candidate is this node's own or merged recording of an interval that is not yet reported.
  void add_candidate(SerializedSegment segment);
  void remove_candidate(const SegmentKey& key) { candidates_.erase(key); }
  // Moves a candidate from memory to the disk.
  Task<Status> save_candidate(SegmentKey key);

  // Returns the committed segment of an interval, or else the most complete candidate.
  Task<Result<std::optional<SegmentSummary>>> find_candidate(SegmentKey key);
  // Makes the segment durable here, fetching it if necessary. Fails with Conflict if this node has
  // committed another segment for the interval.
  Task<Status> store_segment(SegmentId id);
  // Writes the commit record of a stored segment that the manifest names.
  Task<Status> commit_segment(SegmentId id);
  // Does both for a segment that the manifest lists as reported. It replaces any other commit
  // record, which is damaged or remains from an interrupted commit.
  Task<Status> repair_segment(SegmentId id);

  Task<Result<SharedContents>> read_segment(SegmentId id);
  // Describes a segment that this node has, whether or not it has committed it.
  Task<Result<SegmentRecord>> read_record(SegmentId id);
  // Summarizes a segment that this node or another has.
  Task<Result<SegmentSummary>> fetch_summary(SegmentId id);
  // Succeeds if this node or a peer has a commit record of id, whatever the manifest says.
  Task<Status> confirm_commit(SegmentId id);
  // Returns the committed intervals in the bucket of key, except those known to be corrupt.
  Task<Result<std::vector<IntervalIndex>>> list_copies(SegmentKey key);
  // Returns the segments of the intact commit records in the bucket of key.
  Task<Result<std::vector<SegmentId>>> list_commits(SegmentKey key);

 private:
  struct Candidate {
    SegmentSummary summary;
    SharedContents contents;
  };

  Task<Result<SegmentSummary>> summarize_file(SegmentId id);
  Task<Status> write_commit_record(SegmentId id);
  Task<Status> check_no_conflict(SegmentId id);
  Task<Result<SharedContents>> fetch_segment(SegmentId id);

  SegmentStore& store_;
  ArchivePeers& peers_;
  JobRunner& jobs_;
  StampCallback handle_stamps_;
  std::map<SegmentKey, Candidate> candidates_;
  NodeName last_source_;  // The peer that served the last fetch.
};

}  // namespace voxcast
