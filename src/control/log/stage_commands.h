#pragma once

#include "control/log/command.h"

// The commands that set a stage's state. docs/stages.md has the model.
namespace voxcast {

enum class StageCommandKind : std::uint8_t {
  Change,
  // The initial_state of `stage add`. It yields to the commands of a stage that a rebuilt store
  // merely lacked.
  Addition,
  Removal,    // It yields to any command that it does not supersede.
  Migration,  // The record of an earlier release, which precedes every other command.
};
constexpr StageCommandKind get_max_value(StageCommandKind) { return StageCommandKind::Migration; }

enum class TimeSource : std::uint8_t {
  Node,       // A running node supplied the cluster time, so it is exact.
  Report,     // An encoder's last report to the store, plus the wall time since then.
  WallClock,  // The store had no report. The cluster time may lead the wall clock by any amount.
};
constexpr TimeSource get_max_value(TimeSource) { return TimeSource::WallClock; }

struct CommandTime {
  ClusterTime time;
  TimeSource source = TimeSource::Node;
  ClusterTime lower_bound = time;  // The audience receives only what was captured from then on.
  bool operator==(const CommandTime&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.time, self.source, self.lower_bound); }
};

// The payload of CommandKind::StageState.
struct StageCommand {
  StageState state = StageState::Hold;
  CommandTime time;
  StageState previous_state = StageState::Hold;  // As the author saw it.
  StageCommandKind kind = StageCommandKind::Change;
  std::string legacy_record;  // Only for Migration. See control/migration/stage_migration.h.
  bool operator==(const StageCommand&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.state, self.time, self.previous_state, self.kind, self.legacy_record);
  }
};

// A parsed command of CommandKind::StageState.
struct StageEntry {
  StageCommandId id = 0;
  std::vector<StageCommandId> parents;
  Duration wall_time{};
  StageCommand command;
  std::string signature;  // Of its run. Empty in the archive, and after a checkpoint.
  static auto get_fields(auto& self) {
    return std::tie(self.id, self.parents, self.wall_time, self.command, self.signature);
  }

  bool is_live() const { return command.state == StageState::Live; }
  bool has_exact_time() const { return command.time.source == TimeSource::Node; }
};

// batch must have one command. A payload that cannot be parsed counts as a hold.
StageEntry parse_stage_entry(const CommandBatch& batch);
CommandBatch make_stage_batch(const StageName& stage, const StageEntry& entry);

}  // namespace voxcast
