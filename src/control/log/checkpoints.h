#pragma once

#include "control/log/command_log.h"

// The commands with which a control node bounds the log. Each result is a run of its own.
namespace voxcast {

// The superseded states of each stage that a checkpoint leaves in the log.
inline constexpr std::size_t retained_stage_command_count = 512;

struct CheckpointPlan {
  std::vector<Command> commands;
  // True if the commands are under half the size of those that they replace, which bounds both the
  // log and the traffic of all checkpoints by twice the size of the commands. Also true if the log
  // has too many runs, or one whose signature is no longer valid.
  bool is_due = false;
};

// Covers the runs of revocations, and omits the revocations that have expired at wall_time.
CheckpointPlan plan_revocation_checkpoint(const CommandLog& log, Duration wall_time);
// Covers the other runs, except those of recent stage states. Omits expired nodes. The result of
// list_live_runs() gets a checkpoint of its own, which comes first.
CheckpointPlan plan_record_checkpoint(const CommandLog& log);

// Returns the runs that leave a stage on air: those of list_trailing_live_commands(), and the
// checkpoints that retain one of them.
std::set<RunId> list_live_runs(const CommandLog& log);

}  // namespace voxcast
