#include "control/migration/legacy_stage_record.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "control/json_types.h"
#include "control/membership_json.h"
#include "control/stage_record.h"

namespace voxcast {
namespace {

void truncate_changes(std::vector<StageStateChange>& changes) {
  if (changes.size() <= max_state_change_count) return;
  changes.erase(changes.begin(), changes.end() - max_state_change_count);
  changes.front().follows_gap = true;
}

// True if the state is an initial_state, from a configuration file or from adding the stage.
bool has_undated_initial_state(const LegacyStageRecord& stage) {
  return (stage.has_estimated_time || stage.state_change_time == ClusterTime()) &&
         list_state_changes(stage).back().command_id == 0;
}

// True if no command has set the state, also none before a removal.
bool has_only_initial_state(const LegacyStageRecord& stage) {
  return stage.state_command_version == 0 && has_undated_initial_state(stage);
}

// later may have been written to a rebuilt etcd, which lacked the boundary of earlier.
ShowBoundary merge_show_boundaries(const LegacyStageRecord& earlier,
                                   const LegacyStageRecord& later) {
  // Adding a stage that a rebuilt etcd merely lacked ends no show.
  if (has_only_initial_state(earlier)) return later.show;
  ShowBoundary show = earlier.show;
  StageState state = earlier.state;
  for (const StageStateChange& change : list_state_changes(later)) {
    if (change.time > earlier.state_change_time)
      show.record_change(std::exchange(state, change.state), change.state, change.time);
  }
  // A record of an earlier release has a boundary, but not the changes that led to it.
  const bool is_known =
      later.show.end_time > earlier.state_change_time || later.show.end_time >= show.end_time;
  return is_known ? later.show : show;
}

bool is_same_change(const StageStateChange& change, const StageStateChange& other) {
  return change.time == other.time && change.state == other.state &&
         change.command_id == other.command_id;
}

bool contains_change(const std::vector<StageStateChange>& changes, const StageStateChange& change) {
  return std::ranges::any_of(changes, std::bind_front(is_same_change, change));
}

// A merge may have repeated the command at another time.
bool contains_command(const LegacyStageRecord& stage, const StageStateChange& change) {
  return std::ranges::any_of(list_state_changes(stage), [&](const StageStateChange& other) {
    return other.state == change.state && other.command_id == change.command_id &&
           (change.command_id != 0 || other.time == change.time);
  });
}

// A change that only other has precedes the estimated changes that only stage has.
void mark_superseded_changes(std::vector<StageStateChange>& changes, const LegacyStageRecord& stage,
                             const LegacyStageRecord& other) {
  const std::vector<StageStateChange> stage_changes = list_state_changes(stage);
  const std::vector<StageStateChange> other_changes = list_state_changes(other);
  for (std::size_t index = changes.size() - 1; index > 0; --index) {
    StageStateChange& change = changes[index - 1];
    const StageStateChange& next = changes[index];
    if (change.accuracy == TimeAccuracy::Estimated && !contains_change(other_changes, change) &&
        (next.accuracy == TimeAccuracy::Superseded || !contains_change(stage_changes, next)))
      change.accuracy = TimeAccuracy::Superseded;
  }
}

bool has_later_settings(const LegacyStageRecord& stage, const LegacyStageRecord& other) {
  if (stage.settings_command_version == 0 || other.settings_command_version == 0)
    return stage.settings_change_time > other.settings_change_time;
  return stage.settings_command_version > other.settings_command_version;
}

// is_other_later gives the order of their change times, and breaks a tie.
LegacyStageRecord merge_by_change_time(const LegacyStageRecord& stage,
                                       const LegacyStageRecord& other, bool is_other_later) {
  LegacyStageRecord merged = is_other_later ? other : stage;
  const LegacyStageRecord& earlier = is_other_later ? stage : other;
  if (has_later_settings(earlier, merged)) {
    copy_stage_settings(earlier, merged);
    merged.settings_change_time = earlier.settings_change_time;
    merged.settings_command_version = earlier.settings_command_version;
  }
  // A record from a configuration file describes no past state.
  if (earlier.state_change_time == ClusterTime()) return merged;
  merged.show = merge_show_boundaries(earlier, merged);
  if (earlier.state_changes.empty()) return merged;

  std::vector<StageStateChange> changes = list_state_changes(merged);
  for (const StageStateChange& change : list_state_changes(earlier)) {
    const auto position =
        std::ranges::lower_bound(changes, change.time, {}, &StageStateChange::time);
    if (position != changes.end() && position->time == change.time) {
      position->follows_gap = position->follows_gap && change.follows_gap;
      if (is_same_change(*position, change))
        position->accuracy = std::max(position->accuracy, change.accuracy);
    } else {
      changes.insert(position, change);
    }
  }
  mark_superseded_changes(changes, stage, other);
  truncate_changes(changes);
  if (changes != list_state_changes(merged)) merged.state_changes = std::move(changes);
  return merged;
}

// Without a version, the best substitute is a Unix time: a command_id is a control node's, and the
// cluster time starts out as one.
std::int64_t get_command_version(const LegacyStageRecord& stage) {
  if (stage.state_command_version != 0) return stage.state_command_version;
  return std::max<std::int64_t>(stage.state_change_time.time_since_epoch().count(),
                                list_state_changes(stage).back().command_id);
}

// True if the state of stage may be the later one, although its change time is not.
bool may_be_later(const LegacyStageRecord& stage, const LegacyStageRecord& other) {
  if (!stage.has_estimated_time || stage.state_change_time > other.state_change_time) return false;
  // The version of stage may be that of a later command, which its last one has outranked.
  if (other.state_command_version != 0 && stage.state_command_version > other.state_command_version)
    return true;
  return (stage.state_change_time != other.state_change_time || stage.state != other.state) &&
         !contains_command(other, list_state_changes(stage).back());
}

bool outranks_copy(const LegacyStageRecord& stored, const LegacyStageRecord& copy) {
  if (has_only_initial_state(stored)) return false;
  return may_be_later(stored, copy) && (stored.state != StageState::Live ||
                                        get_command_version(stored) > get_command_version(copy));
}

// A record without a command version is an initial state or one of 0.1.0.
bool has_later_change(const LegacyStageRecord& copy, const LegacyStageRecord& stored) {
  if (copy.state_change_time != stored.state_change_time)
    return copy.state_change_time > stored.state_change_time;
  return (copy.state != StageState::Live || stored.state == StageState::Live) &&
         copy.state_change_time != ClusterTime() && copy.state_command_version != 0 &&
         stored.state_command_version == 0;
}

// A control node of 0.1.0 stores neither a version nor the changes that it has seen.
bool outranks_stored_record(const LegacyStageRecord& copy, const LegacyStageRecord& stored) {
  return may_be_later(copy, stored) && copy.state != StageState::Live &&
         stored.state_command_version != 0 &&
         copy.state_command_version > stored.state_command_version;
}

// Appends the last estimated changes of later, as far as earlier lacks them, except an initial
// state.
void repeat_estimated_changes(LegacyStageRecord& merged, const LegacyStageRecord& later,
                              const LegacyStageRecord& earlier) {
  const std::vector<StageStateChange> changes = list_state_changes(later);
  auto change = changes.end() - 1;
  while (change != changes.begin() && change[-1].accuracy == TimeAccuracy::Estimated &&
         change[-1].command_id != 0 && !contains_command(earlier, change[-1]))
    --change;
  for (; change != changes.end(); ++change)
    record_estimated_change(merged, change->state, merged.state_change_time + 1us,
                            change->command_id, ClusterTime(Duration(change->command_id)));
  merged.is_removed = later.is_removed;
  merged.state_command_version =
      std::max(later.state_command_version, earlier.state_command_version);
}

// The stage keeps the state of stored, except a Live that a command before the removal has set.
void repeat_addition(LegacyStageRecord& tombstone, const LegacyStageRecord& stored) {
  const bool keeps_state = stored.state != StageState::Live || has_undated_initial_state(stored);
  record_estimated_change(tombstone, keeps_state ? stored.state : StageState::Hold,
                          tombstone.state_change_time + 1us, 0,
                          ClusterTime(Duration(stored.settings_command_version)));
  tombstone.is_removed = false;
}

// True if a merge has only given the state of stored another estimated time in copy.
bool has_same_command(const LegacyStageRecord& stored, const LegacyStageRecord& copy) {
  return (stored.has_estimated_time || has_undated_initial_state(stored)) &&
         copy.has_estimated_time && stored.state == copy.state &&
         list_state_changes(stored).back().command_id == list_state_changes(copy).back().command_id;
}

// Keeps whether the next show has started.
void lower_end_time(ShowBoundary& show, ClusterTime end_time) {
  if (show.start_time < show.end_time) show.start_time = std::min(show.start_time, end_time - 1us);
  show.end_time = end_time;
}

}  // namespace

// An array, since a stage has hundreds of them.
static void to_json(nlohmann::json& json, const StageStateChange& change) {
  json = nlohmann::json::array({change.time, change.state, change.follows_gap});
  if (change.accuracy != TimeAccuracy::Exact)
    json.insert(json.end(), {change.accuracy == TimeAccuracy::Superseded, change.command_id});
}
static void from_json(const nlohmann::json& json, StageStateChange& change) {
  change = {json.at(0).get<ClusterTime>(), json.at(1).get<StageState>(), json.at(2).get<bool>()};
  if (json.size() == 3) return;
  change.accuracy = json.at(3).get<bool>() ? TimeAccuracy::Superseded : TimeAccuracy::Estimated;
  change.command_id = json.at(4).get<std::int64_t>();
}

static void visit_legacy_fields(auto& stage, const auto& visit) {
  visit("state_changes", stage.state_changes);
  visit("settings_change_time", stage.settings_change_time);
  visit("has_estimated_time", stage.has_estimated_time);
  visit("state_command_version", stage.state_command_version);
  visit("settings_command_version", stage.settings_command_version);
}

std::string format_legacy_stage(const LegacyStageRecord& stage) {
  auto json = nlohmann::json::parse(format_membership_json<StageRecord>(stage));
  visit_legacy_fields(stage, [&](const char* key, const auto& value) { json[key] = value; });
  return dump_json(json);
}

Result<LegacyStageRecord> parse_legacy_stage(std::string_view text) {
  Result<StageRecord> base = parse_membership_json<StageRecord>(text);
  VOXCAST_RETURN_IF_ERROR(base);
  return convert_json(text, [&](const nlohmann::json& json) {
    LegacyStageRecord stage{*std::move(base)};
    stage.log = {};
    // Release 0.1.0 stored none of them.
    visit_legacy_fields(stage,
                        [&](const char* key, auto& value) { value = json.value(key, value); });
    return stage;
  });
}

std::vector<StageStateChange> list_state_changes(const LegacyStageRecord& stage) {
  std::vector<StageStateChange> changes = stage.state_changes;
  const ClusterTime time = stage.state_change_time;
  if (changes.empty()) return {{time, stage.state, time != ClusterTime()}};
  // After clear_change_time(), the current state has no entry, and its time is unknown.
  if (changes.back().state != stage.state)
    changes.push_back({std::max(time, changes.back().time + 1us), stage.state, true});
  return changes;
}

void record_state_change(LegacyStageRecord& stage, StageState state, ClusterTime change_time) {
  stage.state_changes = list_state_changes(stage);
  const std::size_t erased_count =
      std::erase_if(stage.state_changes,
                    [&](const StageStateChange& change) { return change.time >= change_time; });
  stage.state_changes.push_back({change_time, state, erased_count > 0});
  truncate_changes(stage.state_changes);
  if (stage.show.end_time > change_time) lower_end_time(stage.show, change_time - 1us);
  stage.show.record_change(stage.state, state, change_time);
  stage.state = state;
  stage.state_change_time = change_time;
  stage.has_estimated_time = false;
}

void record_estimated_change(LegacyStageRecord& stage, StageState state, ClusterTime change_time,
                             std::int64_t command_id, ClusterTime command_time) {
  ShowBoundary show = stage.show;
  show.record_change(stage.state, state, std::max(change_time, command_time));
  record_state_change(stage, state, change_time);
  stage.show = show;
  stage.state_changes.back().accuracy = TimeAccuracy::Estimated;
  stage.state_changes.back().command_id = command_id;
  stage.has_estimated_time = true;
}

LegacyStageRecord merge_stage_records(const LegacyStageRecord& stage,
                                      const LegacyStageRecord& other) {
  const bool outranks_other = outranks_copy(stage, other);
  LegacyStageRecord merged =
      merge_by_change_time(stage, other, outranks_other || has_later_change(other, stage));
  if (outranks_other) {
    repeat_estimated_changes(merged, stage, other);
  } else if (outranks_stored_record(other, stage)) {
    repeat_estimated_changes(merged, other, stage);
  }
  if (merged.is_removed && !stage.is_removed &&
      stage.settings_command_version > get_command_version(other))
    repeat_addition(merged, stage);
  return merged;
}

LegacyStageRecord merge_old_stage_copy(const LegacyStageRecord* stored, LegacyStageRecord copy) {
  const ClusterTime stored_time = stored != nullptr ? stored->state_change_time : ClusterTime();
  if (copy.state == StageState::Live && copy.state_change_time > stored_time &&
      (stored == nullptr || !has_same_command(*stored, copy))) {
    std::vector<StageStateChange>& changes = copy.state_changes;
    while (!changes.empty() && changes.back().state == StageState::Live) changes.pop_back();
    copy.state_change_time = changes.empty() ? ClusterTime() : changes.back().time;
    copy.state = copy.state_change_time == ClusterTime() ? StageState::Hold : changes.back().state;
    copy.has_estimated_time =
        !changes.empty() && changes.back().accuracy == TimeAccuracy::Estimated;
    // The remaining change preceded the command to go live, and a command_id is a wall time.
    if (copy.state_command_version > 0) --copy.state_command_version;
    if (copy.has_estimated_time)
      copy.state_command_version = std::min(copy.state_command_version, changes.back().command_id);
    // Marks a stage that was added on air as an operator's.
    if (stored == nullptr && is_from_configuration(copy)) copy.settings_change_time += 1us;
  }
  return stored != nullptr ? merge_stage_records(*stored, copy) : copy;
}

bool is_from_configuration(const LegacyStageRecord& stage) {
  return stage.state_change_time == ClusterTime() && stage.settings_change_time == ClusterTime();
}

}  // namespace voxcast
