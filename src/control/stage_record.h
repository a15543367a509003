#pragma once

#include "cluster/membership.h"

// How a stage's record changes, and how two copies of it merge.
namespace voxcast {

// Every node receives the lists of all stages after each change of the membership.
inline constexpr std::size_t max_state_change_count = 512;

// Never empty: the last entry is the current state. A complete list starts at time zero, with the
// configured initial state, or with Ended for a stage that was added later.
std::vector<StageStateChange> list_state_changes(const StageRecord& stage);

// change_time must be later than stage.state_change_time.
void record_state_change(StageRecord& stage, StageState state, ClusterTime change_time);
// The same if change_time is only a lower bound. A later command_time dates the show boundary.
void record_estimated_change(StageRecord& stage, StageState state, ClusterTime change_time,
                             std::int64_t command_id, ClusterTime command_time = {});
// Moves an extrapolated end of the last show back to max_time. Returns true on a change.
bool limit_extrapolated_end(StageRecord& stage, ClusterTime max_time);

// Returns the version of a command that a control node applies to stage: a hybrid logical clock. It
// exceeds that of every command in stage, and wall_time orders the commands of different stores.
std::int64_t make_command_version(const StageRecord& stage, Duration wall_time);

// Sets state_change_time, which is in the future, to zero, and drops its entry of state_changes.
void clear_change_time(StageRecord& stage);

// Copies the fields that a configuration file sets, except the name and the state.
void copy_stage_settings(const StageRecord& source, StageRecord& target);
bool has_same_settings(const StageRecord& stage, const StageRecord& other);

// Returns the later state and the later settings of two copies, with the state changes and show
// boundaries of both. stage, which is the stored copy, wins a tie, unless only other has a command
// version and does not put the stage on air. An estimated time is only a lower bound, so a change
// with such a time is repeated after a copy that lacks it:
// - that of stage, if a command has taken it off air, or if it has the higher command version;
// - that of other, if it is off air and has the higher command version.
// Settings of stage with a higher version than a removal in other add the stage again.
StageRecord merge_stage_records(const StageRecord& stage, const StageRecord& other);

// The same for a copy of unknown age, which may predate the end of its show: a change to Live that
// stored lacks is left out. stored is null if the store has no record of the stage.
StageRecord merge_old_stage_copy(const StageRecord* stored, StageRecord copy);

// Returns true if no operator has changed the record.
bool is_from_configuration(const StageRecord& stage);

}  // namespace voxcast
