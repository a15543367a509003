#pragma once

#include "control/log/log_store.h"
#include "control/migration/legacy_snapshot.h"
#include "transport/http.h"

// Turns the records of earlier releases into commands. Each step omits what the log has, so it can
// be repeated, and any number of copies can arrive in any order.
namespace voxcast {

// What a node holds besides commands with a valid signature.
struct ImportRequest {
  NodeName holder_name;
  std::string legacy_snapshot;                // Empty, or a result of format_legacy_snapshot().
  std::vector<CommandBatch> foreign_batches;  // As in SavedMembership.
  std::vector<CommandBatch> batches;          // Only from an operator: the node's log.
  static auto get_fields(auto& self) {
    return std::tie(self.holder_name, self.legacy_snapshot, self.foreign_batches, self.batches);
  }
};

// For LogStoreOptions::list_initial_commands: the records that an earlier release has left in
// store, or else those of configuration.
Task<Result<std::vector<Command>>> list_initial_commands(KeyValueStore& store,
                                                         const CommandLog& log,
                                                         const Membership& configuration,
                                                         Duration wall_time);

// Serves control_routes::import_records. A node's request counts only as far as a control node or
// an operator has signed it; the result is the number of commands that the rest would add. All of
// an operator's request counts, since the disks of 0.1.0 have no signatures, and those of a backup
// may no longer be valid.
Task<Result<std::size_t>> import_records(LogStore& log_store, KeyValueStore& store,
                                         DocumentSigner signer, Duration wall_time,
                                         HttpRequest request);

}  // namespace voxcast
