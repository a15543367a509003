#pragma once

#include "replay/archive_reader.h"

namespace voxcast {

// Checks the estimates of earlier releases against the recording. The off-air periods that reach
// into played_range, which may be null, then also cover what a recorder marked as on air because it
// had missed their start.
Status check_legacy_recording(ArchiveReader& reader, StageTimeline& timeline,
                              const ReplayRange* played_range);

}  // namespace voxcast
