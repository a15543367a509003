#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/membership.h"
#include "control/log/command_log.h"
#include "control/log/stage_commands.h"
#include "protocol/node_messages.h"

namespace voxcast {

// An immutable set of one stage's commands. All results depend only on that set.
class StageLog {
 public:
  // Of two entries with one id, keeps the first.
  explicit StageLog(std::vector<StageEntry> entries);

  // Parents precede their children. Times order only commands that did not know of each other, and
  // never decide the state.
  const std::vector<StageEntry>& get_entries() const { return entries_; }
  std::vector<StageEntry> list_unsigned_entries() const;
  const StageEntry* find_entry(StageCommandId id) const;
  // The commands that no other supersedes, in ascending order of id.
  const std::vector<StageCommandId>& get_heads() const { return heads_; }
  // False for a command that has yielded to another. See StageCommandKind.
  bool is_effective(const StageEntry& entry) const { return !yielded_ids_.contains(entry.id); }

  // Returns null if there is no command. Any off-air head wins over Live, so no wrong clock can put
  // a held stage on air.
  const StageEntry* find_command_in_force() const;
  // Returns the last Live head if an off-air head keeps it from being in force, and otherwise null.
  const StageEntry* find_blocked_live_command() const;
  ShowBoundary compute_show_boundary() const;
  // Calls visit with each effective command, in order, and with the state before it.
  void visit_changes(const std::function<void(const StageEntry&, StageState)>& visit) const;

 private:
  void sort_entries(std::map<StageCommandId, StageEntry> entries);
  void find_yielded_commands();
  const StageEntry* find_last_head(bool is_live) const;

  std::vector<StageEntry> entries_;
  std::map<StageCommandId, std::size_t> indexes_;
  std::vector<StageCommandId> heads_;
  std::set<StageCommandId> yielded_ids_;
};

StageLog read_stage_log(const CommandLog& log, const StageName& stage);
SharedStageLog make_stage_log(std::vector<StageEntry> entries);
// Also for a null pointer.
const StageLog& get_stage_log(const SharedStageLog& log);
// Sets the log of stage, and the fields that follow from it. Without a command, stage keeps its
// initial state.
void apply_stage_commands(StageRecord& stage, std::vector<StageEntry> entries);
void apply_stage_commands(StageRecord& stage, const CommandLog& log);
StageStateVersion get_state_version(const StageRecord& stage);

// For the control node that appends entry, in one transaction with the read of log. Fails with
// Conflict unless entry supersedes every head, which a stalled request does not.
Status validate_stage_command(const StageLog& log, const StageEntry& entry);

// For a control node whose store has had a quorum ever since it appended own_id, so that no other
// store was in use. Returns an entry, without an id, that keeps that command in force if it is a
// Live and only commands of earlier stores block it.
std::optional<StageEntry> make_repeated_command(const StageLog& log, StageCommandId own_id);

// Returns the Live commands that no off-air command supersedes, directly or not. A disk that may be
// a backup from the middle of a show must not offer them.
std::set<StageCommandId> list_trailing_live_commands(const StageLog& log);

}  // namespace voxcast
