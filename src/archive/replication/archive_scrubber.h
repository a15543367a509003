#pragma once

#include "archive/replication/segment_replica.h"
#include "archive/storage/manifest.h"

namespace voxcast {

struct ScrubStatus {
  std::uint64_t verified_count = 0;
  std::uint64_t damaged_count = 0;
};

// Reads every committed segment of one node in the background, and replaces damaged files.
class ArchiveScrubber {
 public:
  ArchiveScrubber(Manifest& manifest, SegmentStore& store, SegmentReplica& replica,
                  TaskTimer& timer)
      : manifest_(manifest), store_(store), replica_(replica), timer_(timer) {}

  // Never returns.
  Task<Status> scrub_periodically();
  // Replaces a damaged or missing copy by that of another node.
  Task<Status> repair_interval(SegmentKey key);
  const ScrubStatus& get_status() const { return status_; }

 private:
  // These fail only if a directory cannot be listed.
  Task<Status> scrub_stages();
  Task<Status> scrub_bucket(SegmentKey bucket_key);
  // Adds key to failed_keys_ on failure.
  Task<Status> scrub_interval(SegmentKey key);

  Manifest& manifest_;
  SegmentStore& store_;
  SegmentReplica& replica_;
  TaskTimer& timer_;
  ScrubStatus status_;
  std::vector<SegmentKey> failed_keys_;  // Retried between passes.
  std::set<SegmentKey> damaged_keys_;    // Included in damaged_count, and not repaired yet.
};

}  // namespace voxcast
