#include "control/saved_log.h"

#include <algorithm>

#include "control/log/record_commands.h"
#include "control/log/stage_log.h"
#include "control/membership_view.h"

namespace voxcast {
namespace {

// Returns the tombstones of nodes, and the settings and tombstones of stages.
LegacySnapshot extract_records(const CommandLog& log) {
  LegacySnapshot snapshot;
  for (const auto& [key, heads] : log.get_all_heads()) {
    const Duration wall_time = find_latest_head(heads)->command.wall_time;
    if (wall_time < min_command_time || is_expired_node(heads)) continue;
    if (key.kind == CommandKind::Node && !find_node_record(log, key.subject))
      snapshot.node_versions[key.subject] = wall_time.count();
    if (key.kind != CommandKind::StageSettings) continue;
    StageRecord stage = find_stage_settings(log, key.subject)
                            .value_or(StageRecord{.name = key.subject, .is_removed = true});
    stage.state = StageState::Hold;
    stage.settings_change_time = ClusterTime(wall_time);
    snapshot.membership.stages.push_back(std::move(stage));
  }
  return snapshot;
}

}  // namespace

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

  std::set<RunId> omitted_runs;
  bool has_nodes = false;
  for (const auto& [key, heads] : records.get_all_heads()) {
    has_nodes |= key.kind == CommandKind::Node;
    if (key.kind == CommandKind::StageState &&
        (own_record.role == Role::Archive || own_record.role == Role::Rig))
      omitted_runs.merge(list_trailing_live_commands(read_stage_log(records, key.subject)));
  }
  const bool is_foreign =
      has_nodes && records.get_heads({CommandKind::Node, own_record.name}).empty();
  if (is_foreign && !saved.legacy_snapshot) saved.legacy_snapshot = extract_records(records);
  std::erase_if(batches, [&](const CommandBatch& batch) {
    return !has_revocations(batch) &&
           (omitted_runs.contains(batch.first_id.run) ||
            (is_foreign && batch.commands[0].key.kind != CommandKind::StageState));
  });
  CommandLog log(signer);
  merge_trusted_batches(log, std::move(batches));
  return log;
}

}  // namespace voxcast
