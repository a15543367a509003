#pragma once

#include <algorithm>

#include "control/migration/stage_migration.h"
#include "control/stage_record.h"

namespace voxcast {

// Gives entry an id that no other command of this process has, and adds it to the log of stage.
inline StageCommandId add_stage_entry(StageRecord& stage, StageEntry entry) {
  static StageCommandId last_id = 1ULL << 40;  // Above the runs that tests number themselves.
  entry.id = ++last_id;
  std::vector<StageEntry> entries = get_stage_log(stage.log).get_entries();
  entries.push_back(std::move(entry));
  apply_stage_commands(stage, std::move(entries));
  return last_id;
}

// Appends a command as a control node does whose wall clock equals time.
inline StageCommandId append_stage_command(StageRecord& stage, StageState state, ClusterTime time,
                                           TimeSource source = TimeSource::Node,
                                           StageCommandKind kind = StageCommandKind::Change) {
  const ClusterTime lower_bound = source == TimeSource::Node ? time : stage.state_change_time + 1us;
  return add_stage_entry(stage,
                         {.parents = get_stage_log(stage.log).get_heads(),
                          .wall_time = time.time_since_epoch(),
                          .command = {state, {time, source, lower_bound}, stage.state, kind}});
}

// Returns stage with the commands of other too.
inline StageRecord unite_stage_logs(StageRecord stage, const StageRecord& other) {
  std::vector<StageEntry> entries = get_stage_log(stage.log).get_entries();
  std::ranges::copy(get_stage_log(other.log).get_entries(), std::back_inserter(entries));
  apply_stage_commands(stage, std::move(entries));
  return stage;
}

// Adds the record of an earlier release to stage, as the import of that record does.
inline void migrate_stage_record(StageRecord& stage, const LegacyStageRecord& record) {
  stage.state = record.state;
  if (auto entry = make_migration_command(record, get_stage_log(stage.log), true))
    add_stage_entry(stage, *std::move(entry));
}

}  // namespace voxcast
