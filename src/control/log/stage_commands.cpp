#include "control/log/stage_commands.h"

namespace voxcast {

StageEntry parse_stage_entry(const CommandBatch& batch) {
  const LogEntry entry{batch.first_id, batch.commands.at(0)};
  StageEntry parsed{.id = entry.id.run,
                    .wall_time = entry.command.wall_time,
                    .command = {.time = {.source = TimeSource::WallClock}},
                    .signature = batch.signature};
  for (const CommandId parent : entry.command.parents) parsed.parents.push_back(parent.run);
  if (Result<StageCommand> command = parse_fields<StageCommand>(entry.command.payload))
    parsed.command = *std::move(command);
  return parsed;
}

CommandBatch make_stage_batch(const StageName& stage, const StageEntry& entry) {
  Command command{.key = {CommandKind::StageState, stage},
                  .wall_time = entry.wall_time,
                  .payload = serialize_fields(entry.command)};
  for (const StageCommandId parent : entry.parents) command.parents.push_back({parent, 1});
  return {{entry.id, 1}, {std::move(command)}, entry.signature};
}

}  // namespace voxcast
