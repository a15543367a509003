#pragma once

#include "archive/replication/manifest_monitor.h"
#include "archive/replication/segment_committer.h"

namespace voxcast {

// Commits the intervals that remain in the encoders' spools because no archive node recorded them.
class Backfiller {
 public:
  Backfiller(Manifest& manifest, ManifestMonitor& monitor, SegmentCommitter& committer,
             SpoolClient& spools, TaskTimer& timer)
      : manifest_(manifest),
        monitor_(monitor),
        committer_(committer),
        spools_(spools),
        timer_(timer) {}

  // Never returns.
  Task<Status> poll_periodically();

 private:
  Task<Status> backfill_from_spool(NodeRecord encoder);
  Task<Status> backfill_interval(SegmentKey key);

  Manifest& manifest_;
  ManifestMonitor& monitor_;
  SegmentCommitter& committer_;
  SpoolClient& spools_;
  TaskTimer& timer_;
  std::set<NodeName> active_encoder_names_;
  std::set<SegmentKey> active_keys_;
  TaskGroup tasks_;
};

}  // namespace voxcast
