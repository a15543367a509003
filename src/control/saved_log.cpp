#include "control/saved_log.h"

#include <algorithm>

#include "control/log/checkpoints.h"

namespace voxcast {

CommandLog load_saved_log(SavedMembership& saved, const NodeRecord& own_record,
                          const DocumentSigner& signer) {
  const auto has_revocations = [](const CommandBatch& batch) {
    return batch.commands.empty() || is_revocation_kind(batch.commands[0].key.kind);
  };
  std::vector<CommandBatch> batches = std::exchange(saved.batches, {});
  std::vector<CommandBatch> other_batches;
  std::ranges::remove_copy_if(batches, std::back_inserter(other_batches), has_revocations);
  CommandLog records(signer);
  merge_trusted_batches(records, std::move(other_batches));

  const bool may_be_backup = own_record.role == Role::Archive || own_record.role == Role::Rig;
  const std::set<RunId> omitted_runs = may_be_backup ? list_live_runs(records) : std::set<RunId>();
  const bool has_nodes = std::ranges::any_of(records.get_all_heads(), [](const auto& key_heads) {
    return key_heads.first.kind == CommandKind::Node;
  });
  const bool is_foreign =
      has_nodes && records.get_heads({CommandKind::Node, own_record.name}).empty();
  std::erase_if(batches, [&](const CommandBatch& batch) {
    if (has_revocations(batch)) return false;
    if (!is_foreign || batch.commands[0].key.kind == CommandKind::StageState)
      return omitted_runs.contains(batch.first_id.run);
    saved.foreign_batches.push_back(batch);
    return true;
  });
  CommandLog log(signer);
  merge_trusted_batches(log, std::move(batches));
  return log;
}

}  // namespace voxcast
