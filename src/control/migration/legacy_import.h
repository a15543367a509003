#pragma once

#include "control/log/log_store.h"
#include "control/migration/legacy_snapshot.h"
#include "transport/http.h"

// Turns the records of earlier releases into commands. Each step omits what the log has, so it can
// be repeated, and any number of copies can arrive in any order.
namespace voxcast {

// The disks of 0.1.0 have no signatures: it relies on the encoders' copies, and its backup is an
// archive node's. The same holds for a backup whose signatures are no longer valid.
constexpr bool restores_unsigned_records(Role role) {
  return role == Role::Encoder || role == Role::Archive;
}

// For LogStoreOptions::list_initial_commands: the records that an earlier release has left in
// store, or else those of configuration.
Task<Result<std::vector<Command>>> list_initial_commands(KeyValueStore& store,
                                                         const CommandLog& log,
                                                         const Membership& configuration,
                                                         Duration wall_time);

// Serves control_routes::import_snapshot and finish_import.
class LegacyImporter {
 public:
  LegacyImporter(LogStore& log_store, KeyValueStore& store, DocumentSigner signer)
      : log_store_(log_store), store_(store), signer_(std::move(signer)) {}

  // Returns the number of the snapshot's revocations that were refused for lack of a signature.
  Task<Result<std::size_t>> import_snapshot(HttpRequest request);
  Task<Status> finish_import(HttpRequest request);
  // True for an encoder or archive node, until its finish_import() in this store.
  Task<Result<bool>> accepts_unsigned_records(Role role, NodeName name);

 private:
  LogStore& log_store_;
  KeyValueStore& store_;
  DocumentSigner signer_;
};

}  // namespace voxcast
