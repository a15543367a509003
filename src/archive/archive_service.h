#pragma once

#include "archive/archive_catalog.h"
#include "archive/idle_detector.h"
#include "archive/replication/archive_repairer.h"
#include "archive/replication/archive_scrubber.h"
#include "archive/report_feed.h"
#include "archive/rewind/rewind_service.h"
#include "archive/spool/backfiller.h"

namespace voxcast {

struct ArchiveServiceStatus {
  RepairStatus repair;
  ScrubStatus scrub;
  Status write_status;
  std::size_t pending_segment_count = 0;  // Cut, and not yet reported.
  std::uint64_t reported_segment_count = 0;
  std::uint64_t rewind_read_count = 0;  // Segments read from the disk for relays.
  std::map<StageName, IntervalIndex> last_reported_intervals;
};

// The durable half of an archive node: replicates the segments that it is given, backfills those
// that it missed, repairs and scrubs its disk, and serves archive_routes.h.
class ArchiveService : public StateMachine {
 public:
  // run_id must differ between runs of the node.
  ArchiveService(HttpClient& client, KeyValueStore& store, Disk& disk, NodeName name,
                 std::uint64_t run_id, DocumentSigner signer,
                 JobRunner& jobs = get_inline_job_runner(), const RewindResources& rewind = {});

  void set_membership(const Membership& membership);
  bool is_holder(const StageName& stage) const { return peers_.is_holder(stage); }
  void add_segment(const Segment& segment);
  // The same for a segment with both forms, of which a job selects the stored ones.
  void add_recording(Segment segment);
  // Dates the commands that have no exact time.
  void record_time(TimePoint now, std::optional<ClusterTime> cluster_time,
                   ClusterTime run_start_time = {}) {
    event_log_.record_time(now, cluster_time, run_start_time);
  }
  void handle_request(HttpRequest request, HttpResponder responder);
  ArchiveServiceStatus get_status() const;
  std::uint64_t count_missing_intervals(const StageName& stage,
                                        IntervalIndex current_index = max_interval_index) const {
    return catalog_.count_missing_intervals(stage, current_index);
  }

  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

 private:
  void add_wall_time_overrides(const SegmentKey& key);
  Task<Status> commit_recording(Segment segment);
  Task<Result<std::string>> serve_request(Role peer_role, std::string target, std::string body);
  Task<Result<std::string>> serve_operator(std::string target, std::string body);
  Task<Result<std::string>> serve_peer(std::string target, std::string body);
  // Includes the reported intervals that are lost.
  Task<Result<std::vector<IntervalRange>>> list_gaps(Show show);
  // Leaves a missing commit record to a sweep, since its commit may still be in progress.
  Task<Result<bool>> is_commit_damaged(SegmentId id);
  void handle_report(const SegmentRecord& record);

  JobRunner& jobs_;
  TaskTimer timer_;
  Manifest manifest_;
  SegmentStore segment_store_;
  ArchivePeers peers_;
  SpoolClient spools_;
  ManifestMonitor monitor_;
  ShowEventLog event_log_;
  SegmentReplica replica_;
  CandidateSelector selector_;
  SegmentCommitter committer_;
  Backfiller backfiller_;
  ArchiveRepairer repairer_;
  ArchiveScrubber scrubber_;
  ArchiveCatalog catalog_;
  IdleDetector idle_detector_;
  RewindService rewind_;
  ReportFeed report_feed_;
  ArchiveServiceStatus status_;            // The fields about reports.
  std::set<SegmentKey> serializing_keys_;  // Of add_recording(), until they are candidates.
  bool has_started_ = false;
  TaskGroup tasks_;
};

}  // namespace voxcast
