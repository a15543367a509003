#include "cluster/stage_record.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace voxcast {
namespace {

auto get_settings(auto& stage) {
  return std::tie(stage.frame_rate_hz, stage.volume_m, stage.voxel_size_m,
                  stage.base_layer_cap_mbps, stage.color_quality);
}

void truncate_changes(std::vector<StageStateChange>& changes) {
  if (changes.size() <= max_state_change_count) return;
  changes.erase(changes.begin(), changes.end() - max_state_change_count);
  changes.front().follows_gap = true;
}

// later may have been written to a rebuilt etcd, which lacked the boundary of earlier.
ShowBoundary merge_show_boundaries(const StageRecord& earlier, const StageRecord& later) {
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

// A change that only other has precedes the estimated changes that only stage has.
void mark_superseded_changes(std::vector<StageStateChange>& changes, const StageRecord& stage,
                             const StageRecord& other) {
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

StageRecord merge_by_change_time(const StageRecord& stage, const StageRecord& other) {
  const bool is_other_later = other.state_change_time > stage.state_change_time;
  StageRecord merged = is_other_later ? other : stage;
  const StageRecord& earlier = is_other_later ? stage : other;
  if (earlier.settings_change_time > merged.settings_change_time) {
    copy_stage_settings(earlier, merged);
    merged.settings_change_time = earlier.settings_change_time;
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

// A command_id is a control node's Unix time, and the cluster time starts out as Unix time.
ClusterTime get_command_time(const StageRecord& stage) {
  return std::max(stage.state_change_time,
                  ClusterTime(Duration(list_state_changes(stage).back().command_id)));
}

bool outranks_later_copy(const StageRecord& stage, const StageRecord& other) {
  return stage.has_estimated_time && other.state_change_time > stage.state_change_time &&
         !contains_change(list_state_changes(other), list_state_changes(stage).back()) &&
         (stage.state != StageState::Live || get_command_time(stage) > get_command_time(other));
}

// True if both have their state from one estimated change, which a merge may have dated again.
bool has_same_command(const StageRecord& stage, const StageRecord& other) {
  return stage.has_estimated_time && other.has_estimated_time && stage.state == other.state &&
         list_state_changes(stage).back().command_id == list_state_changes(other).back().command_id;
}

}  // namespace

std::vector<StageStateChange> list_state_changes(const StageRecord& stage) {
  std::vector<StageStateChange> changes = stage.state_changes;
  const ClusterTime time = stage.state_change_time;
  if (changes.empty()) return {{time, stage.state, time != ClusterTime()}};
  // After clear_change_time(), the current state has no entry, and its time is unknown.
  if (changes.back().state != stage.state)
    changes.push_back({std::max(time, changes.back().time + 1us), stage.state, true});
  return changes;
}

void record_state_change(StageRecord& stage, StageState state, ClusterTime change_time) {
  stage.state_changes = list_state_changes(stage);
  const std::size_t erased_count =
      std::erase_if(stage.state_changes,
                    [&](const StageStateChange& change) { return change.time >= change_time; });
  stage.state_changes.push_back({change_time, state, erased_count > 0});
  truncate_changes(stage.state_changes);
  stage.show.record_change(stage.state, state, change_time);
  stage.state = state;
  stage.state_change_time = change_time;
  stage.has_estimated_time = false;
}

void record_estimated_change(StageRecord& stage, StageState state, ClusterTime change_time,
                             std::int64_t command_id) {
  record_state_change(stage, state, change_time);
  stage.state_changes.back().accuracy = TimeAccuracy::Estimated;
  stage.state_changes.back().command_id = command_id;
  stage.has_estimated_time = true;
}

void advance_show_start(StageRecord& stage, ClusterTime command_time) {
  if (stage.show.start_time == stage.state_change_time)
    stage.show.start_time = std::max(stage.show.start_time, command_time);
}

void clear_change_time(StageRecord& stage) {
  std::erase_if(stage.state_changes, [&](const StageStateChange& change) {
    return change.time >= stage.state_change_time;
  });
  stage.state_change_time = ClusterTime();
}

void copy_stage_settings(const StageRecord& source, StageRecord& target) {
  get_settings(target) = get_settings(source);
}

bool has_same_settings(const StageRecord& stage, const StageRecord& other) {
  return get_settings(stage) == get_settings(other);
}

StageRecord merge_stage_records(const StageRecord& stage, const StageRecord& other) {
  StageRecord merged = merge_by_change_time(stage, other);
  if (!outranks_later_copy(stage, other)) return merged;
  const std::vector<StageStateChange> changes = list_state_changes(stage);
  const std::vector<StageStateChange> other_changes = list_state_changes(other);
  auto change = changes.end() - 1;
  while (change != changes.begin() && change[-1].accuracy == TimeAccuracy::Estimated &&
         !contains_change(other_changes, change[-1]))
    --change;
  for (; change != changes.end(); ++change)
    record_estimated_change(merged, change->state, merged.state_change_time + 1us,
                            change->command_id);
  advance_show_start(merged, get_command_time(stage));
  merged.is_removed = stage.is_removed;
  return merged;
}

StageRecord merge_old_stage_copy(const StageRecord* stored, StageRecord copy) {
  const ClusterTime stored_time = stored != nullptr ? stored->state_change_time : ClusterTime();
  if (copy.state == StageState::Live && copy.state_change_time > stored_time &&
      (stored == nullptr || !has_same_command(*stored, copy))) {
    std::vector<StageStateChange>& changes = copy.state_changes;
    while (!changes.empty() && changes.back().state == StageState::Live) changes.pop_back();
    copy.state_change_time = changes.empty() ? ClusterTime() : changes.back().time;
    copy.state = copy.state_change_time == ClusterTime() ? StageState::Hold : changes.back().state;
    copy.has_estimated_time =
        !changes.empty() && changes.back().accuracy == TimeAccuracy::Estimated;
    // Marks a stage that was added on air as an operator's.
    if (stored == nullptr && is_from_configuration(copy)) copy.settings_change_time += 1us;
  }
  return stored != nullptr ? merge_stage_records(*stored, copy) : copy;
}

bool is_from_configuration(const StageRecord& stage) {
  return stage.state_change_time == ClusterTime() && stage.settings_change_time == ClusterTime();
}

}  // namespace voxcast
