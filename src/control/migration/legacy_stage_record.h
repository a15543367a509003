#pragma once

#include "cluster/membership.h"
#include "core/result.h"

// A stage's mutable record in releases up to 0.2.0, and how two copies of it merge.
namespace voxcast {

// In ascending order of precedence, when two copies of a change merge.
enum class TimeAccuracy : std::uint8_t {
  Exact,
  Estimated,   // No node had the cluster time. The change occurred at or after its time.
  Superseded,  // Estimated, and the change occurred after the entry that follows it.
};

// One entry of a stage's history. A removal is recorded as Ended.
struct StageStateChange {
  ClusterTime time;
  StageState state = StageState::Ended;
  bool follows_gap = false;  // Changes that directly precede this one may be missing.
  TimeAccuracy accuracy = TimeAccuracy::Exact;
  std::int64_t command_id = 0;  // Distinguishes commands with the same estimated time.
  bool operator==(const StageStateChange&) const = default;
};

struct LegacyStageRecord : StageRecord {
  // In ascending order of time. Read it with list_state_changes().
  std::vector<StageStateChange> state_changes;
  ClusterTime settings_change_time;  // Orders copies of the settings that lack a command version.
  // No node had the cluster time, so state_change_time may be too early.
  bool has_estimated_time = false;
  // A hybrid logical clock of the last commands that set the state and the settings, or 0.
  std::int64_t state_command_version = 0;
  std::int64_t settings_command_version = 0;
  bool operator==(const LegacyStageRecord&) const = default;
};

std::string format_legacy_stage(const LegacyStageRecord& stage);
Result<LegacyStageRecord> parse_legacy_stage(std::string_view text);

inline constexpr std::size_t max_state_change_count = 512;

// Never empty: the last entry is the current state. A complete list starts at time zero, with the
// configured initial state, or with Ended for a stage that was added later.
std::vector<StageStateChange> list_state_changes(const LegacyStageRecord& stage);

// change_time must be later than stage.state_change_time.
void record_state_change(LegacyStageRecord& stage, StageState state, ClusterTime change_time);
// The same if change_time is only a lower bound. A later command_time dates the show boundary.
void record_estimated_change(LegacyStageRecord& stage, StageState state, ClusterTime change_time,
                             std::int64_t command_id, ClusterTime command_time = {});

// Returns the later state and the later settings of two copies, with the state changes and show
// boundaries of both. stage, which is the stored copy, wins a tie, unless only other has a command
// version and does not put the stage on air. An estimated time is only a lower bound, so a change
// with such a time is repeated after a copy that lacks it:
// - that of stage, if a command has taken it off air, or if it has the higher command version;
// - that of other, if it is off air and has the higher command version.
// Settings of stage with a higher version than a removal in other add the stage again.
LegacyStageRecord merge_stage_records(const LegacyStageRecord& stage,
                                      const LegacyStageRecord& other);

// The same for a copy of unknown age, which may predate the end of its show: a change to Live that
// stored lacks is left out. stored is null if the store has no record of the stage.
LegacyStageRecord merge_old_stage_copy(const LegacyStageRecord* stored, LegacyStageRecord copy);

// Returns true if no operator has changed the record.
bool is_from_configuration(const LegacyStageRecord& stage);

}  // namespace voxcast
