#pragma once

#include "archive/replication/manifest_monitor.h"
#include "archive/replication/segment_committer.h"
#include "archive/replication/show_event_log.h"

namespace voxcast {

// Commits the intervals that remain in the encoders' spools because no archive node recorded them,
// and as supplements those of which a spool holds more than was reported.
class Backfiller {
 public:
  Backfiller(Manifest& manifest, ManifestMonitor& monitor, ShowEventLog& event_log,
             SegmentReplica& replica, CandidateSelector& selector, SegmentCommitter& committer,
             SpoolClient& spools, TaskTimer& timer)
      : manifest_(manifest),
        monitor_(monitor),
        event_log_(event_log),
        replica_(replica),
        selector_(selector),
        committer_(committer),
        spools_(spools),
        timer_(timer) {}

  // Never returns.
  Task<Status> poll_periodically();

 private:
  Task<Status> backfill_from_spool(NodeRecord encoder);
  Task<Status> backfill_interval(NodeRecord encoder, SegmentKey key);
  // Succeeds once the reported segment or a supplement contains the encoder's recording.
  Task<Status> supplement_interval(NodeRecord encoder, SegmentKey key);
  // Returns the reported segment with this supplement number. Commits the encoder's if there is
  // none. reported is the summary of number 0.
  Task<Result<SegmentId>> find_or_commit_supplement(NodeRecord encoder, SegmentKey key, int number,
                                                    SegmentSummary reported);

  Manifest& manifest_;
  ManifestMonitor& monitor_;
  ShowEventLog& event_log_;
  SegmentReplica& replica_;
  CandidateSelector& selector_;
  SegmentCommitter& committer_;
  SpoolClient& spools_;
  TaskTimer& timer_;
  std::set<NodeName> active_encoder_names_;
  std::set<SegmentKey> active_keys_;
  TaskGroup tasks_;
};

}  // namespace voxcast
