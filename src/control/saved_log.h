#pragma once

#include "control/log/command_log.h"
#include "control/migration/legacy_snapshot.h"

namespace voxcast {

// What a node finds on its disk.
struct SavedMembership {
  std::vector<CommandBatch> batches;
  std::optional<LegacySnapshot> legacy_snapshot;
  // Set by load_saved_log(). Only their settings and removals are imported.
  std::vector<CommandBatch> foreign_batches;
};

// Returns the log of saved.batches, without what must not return from a backup:
// - On an archive node or a rig, the commands that leave a stage on air, since the show may have
//   ended long ago. If it has not, the other nodes supply them again.
// - If the log does not list the node, which is then a replacement of its holder, the registrations
//   of machines that may be lost too. Their runs move to saved.foreign_batches.
CommandLog load_saved_log(SavedMembership& saved, const NodeRecord& own_record,
                          const DocumentSigner& signer);

}  // namespace voxcast
