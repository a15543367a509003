#pragma once

#include "control/log/stage_log.h"
#include "control/migration/legacy_stage_record.h"

// Earlier releases kept a stage's state in a mutable record. All copies of that record merge into
// one command of StageCommandKind::Migration.
namespace voxcast {

// Returns a record without a history if command has none that can be parsed.
LegacyStageRecord parse_legacy_record(const StageCommand& command);
// Returns the records of the Migration commands of log, in order.
std::vector<LegacyStageRecord> list_legacy_records(const StageLog& log);

// Returns the command, without an id, that adds copy to log, or nothing if log has all of it.
// Unless restores_live_state, copy may be a backup from the middle of a show.
std::optional<StageEntry> make_migration_command(const LegacyStageRecord& copy, const StageLog& log,
                                                 bool restores_live_state);

}  // namespace voxcast
