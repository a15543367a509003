#pragma once

#include "archive/replication/manifest_monitor.h"
#include "archive/replication/show_event_log.h"

namespace voxcast {

// Answers what the archive holds. The answers come from the manifest, never from this node's disk,
// and are refused unless it is known to be complete, so "absent" is never a guess.
class ArchiveCatalog {
 public:
  ArchiveCatalog(Manifest& manifest, ManifestMonitor& monitor, ShowEventLog& event_log)
      : manifest_(manifest), monitor_(monitor), event_log_(event_log) {}

  Task<Result<std::vector<Show>>> list_shows();
  // See ArchiveClient::list_segments().
  Task<Result<std::vector<SegmentId>>> list_segments(SegmentKey first_key);
  Task<Result<std::optional<IntervalRange>>> find_show_remainder(SegmentKey key);
  Task<Result<std::vector<IntervalRange>>> list_gaps(Show show);
  // Returns the gaps' size in the stage's latest show, from memory: it lags by up to one sweep.
  // A gap at the show's end counts only once that lag cannot explain it at current_index.
  std::uint64_t count_missing_intervals(const StageName& stage, IntervalIndex current_index) const;

 private:
  Task<Result<StageHistory>> fetch_resolved_history(StageName stage);
  Task<Status> append_shows(StageName stage, std::vector<Show>& shows);
  // Each range starts and ends with an entry of the manifest, and lies within one show.
  Task<Result<std::vector<IntervalRange>>> list_recorded_ranges(const StageHistory& history,
                                                                SegmentKey first_key,
                                                                bool stops_after_show);

  Manifest& manifest_;
  ManifestMonitor& monitor_;
  ShowEventLog& event_log_;
};

}  // namespace voxcast
