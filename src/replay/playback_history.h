#pragma once

#include "replay/archive_reader.h"

namespace voxcast {

// Returns the history of the range's stage, in which the off-air periods that reach into range also
// cover what a recorder marked as on air because it had missed their start.
Result<StageHistory> fetch_playback_history(ArchiveReader& reader, const ReplayRange& range);

}  // namespace voxcast
