#pragma once

#include "archive/archive_catalog.h"
#include "archive/spool/spool_client.h"

namespace voxcast {

// Unrecorded live time is a gap while an encoder may hold it. This adds a ShowEvent::Kind::Idle for
// each of StageHistory::list_idle_candidates() once every encoder has denied capturing it. The
// start of a show also needs an encoder that ran the stage: without one, captures may be lost.
class IdleDetector {
 public:
  IdleDetector(ManifestMonitor& monitor, ShowEventLog& event_log, ArchiveCatalog& catalog,
               SpoolClient& spools, TaskTimer& timer)
      : monitor_(monitor),
        event_log_(event_log),
        catalog_(catalog),
        spools_(spools),
        timer_(timer) {}

  // Never returns.
  Task<Status> check_periodically();

 private:
  Task<bool> had_encoder_outage(IntervalRange range);
  Task<bool> is_range_idle(IntervalRange range);

  ManifestMonitor& monitor_;
  ShowEventLog& event_log_;
  ArchiveCatalog& catalog_;
  SpoolClient& spools_;
  TaskTimer& timer_;
};

}  // namespace voxcast
