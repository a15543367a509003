#pragma once

#include "archive/archive_catalog.h"
#include "archive/spool/spool_client.h"

namespace voxcast {

// Asks the encoders what their spools have dropped, and adds a ShowEvent::Kind::Dropped for each
// of StageHistory::list_hidden_losses(). Never returns.
Task<Status> collect_drops_periodically(ManifestMonitor& monitor, ShowEventLog& event_log,
                                        SpoolClient& spools, TaskTimer& timer);

}  // namespace voxcast
