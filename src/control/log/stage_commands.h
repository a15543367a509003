#pragma once

#include <span>

#include "control/log/command.h"

// A stage's state, and which of its frames were on air, as functions of its commands.
namespace voxcast {

// The payload of CommandKind::StageState.
struct StageCommand {
  StageState state = StageState::Hold;
  // Off air: a capture time at or before the command, from which the stage was off air. Absent if
  // none is known.
  std::optional<ClusterTime> cutoff_time;
  // True if a running node supplied cutoff_time. Otherwise it is the last capture that an encoder
  // has reported to the author's store, and ends only the live time that directly precedes this.
  bool is_cutoff_exact = false;
  // Live: the parent that this command confirms as later than its other parents.
  std::optional<CommandId> repeated_id;
  static auto get_fields(auto& self) {
    return std::tie(self.state, self.cutoff_time, self.is_cutoff_exact, self.repeated_id);
  }
};

// A payload that cannot be parsed counts as a hold.
StageCommand parse_stage_command(const Command& command);

// Returns the head that decides the state, or nullptr if there is none and the configured initial
// state applies. Any off-air head wins over Live, so no wrong clock can put a held stage on air.
const LogEntry* find_command_in_force(std::span<const LogEntry> heads);

// For the control node that appends command, in one transaction with the read of its store's heads.
// Fails with Conflict if command is a Live whose parents lack an off-air head, as after a stalled
// request. make_repeated_command() would take that head for one of an earlier store.
Status validate_stage_command(std::span<const LogEntry> heads, const Command& command);

// For a control node whose store has had a quorum during all of own_run. Returns the command that
// keeps its own Live in force, if the stage's other heads are from earlier stores.
std::optional<Command> make_repeated_command(std::span<const LogEntry> heads, RunId own_run);

// Returns the capture time from which the frames that an encoder has stamped with stamp were off
// air: ClusterTime::max() if none was, and ClusterTime::min() if stamp is no known Live command.
// history has the stage's commands, including the superseded ones.
ClusterTime compute_off_air_time(std::span<const LogEntry> history, CommandId stamp);

}  // namespace voxcast
