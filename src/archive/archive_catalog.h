#pragma once

#include "archive/replication/manifest_monitor.h"

namespace voxcast {

// Answers what the archive holds. The answers come from the manifest, never from this node's disk,
// and are refused unless it is known to be complete, so "absent" is never a guess.
class ArchiveCatalog {
 public:
  ArchiveCatalog(Manifest& manifest, ManifestMonitor& monitor)
      : manifest_(manifest), monitor_(monitor) {}

  Task<Result<std::vector<Show>>> list_shows();
  // See ArchiveClient::list_segments().
  Task<Result<std::vector<SegmentId>>> list_segments(SegmentKey first_key);

 private:
  Task<Status> append_shows(StageName stage, std::vector<Show>& shows);

  Manifest& manifest_;
  ManifestMonitor& monitor_;
};

}  // namespace voxcast
