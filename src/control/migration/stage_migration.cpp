#include "control/migration/stage_migration.h"

#include <algorithm>

namespace voxcast {

LegacyStageRecord parse_legacy_record(const StageCommand& command) {
  Result<LegacyStageRecord> record = parse_legacy_stage(command.legacy_record);
  return record ? *std::move(record) : LegacyStageRecord{{.state = command.state}};
}

std::vector<LegacyStageRecord> list_legacy_records(const StageLog& log) {
  std::vector<LegacyStageRecord> records;
  for (const StageEntry& entry : log.get_entries()) {
    if (entry.command.kind == StageCommandKind::Migration)
      records.push_back(parse_legacy_record(entry.command));
  }
  return records;
}

std::optional<StageEntry> make_migration_command(const LegacyStageRecord& copy, const StageLog& log,
                                                 bool restores_live_state) {
  if (is_from_configuration(copy)) return std::nullopt;
  std::vector<const StageEntry*> heads;  // Among the Migration commands.
  for (const StageEntry& entry : log.get_entries()) {
    if (entry.command.kind != StageCommandKind::Migration) continue;
    std::erase_if(heads, [&](const StageEntry* head) {
      return std::ranges::count(entry.parents, head->id) > 0;
    });
    heads.push_back(&entry);
  }
  StageEntry entry{.command = {.kind = StageCommandKind::Migration}};
  std::optional<LegacyStageRecord> stored;
  for (const StageEntry* head : heads) {
    const LegacyStageRecord record = parse_legacy_record(head->command);
    stored = stored ? merge_stage_records(*stored, record) : record;
    entry.parents.push_back(head->id);
  }
  LegacyStageRecord merged = copy;
  if (!restores_live_state) {
    merged = merge_old_stage_copy(stored ? &*stored : nullptr, copy);
  } else if (stored) {
    merged = merge_stage_records(*stored, copy);
  }
  if (heads.size() == 1 && merged == *stored) return std::nullopt;
  // Its time stays zero: every node restarts for the upgrade, so no earlier capture is in flight.
  entry.command.state = entry.command.previous_state = merged.state;
  entry.command.legacy_record = format_legacy_stage(merged);
  return entry;
}

}  // namespace voxcast
