#include "control/membership_view.h"

#include <algorithm>

#include "cluster/topology.h"
#include "control/log/record_commands.h"
#include "control/log/stage_log.h"

namespace voxcast {
namespace {

// Replaces, inserts or erases the record of name in the sorted records. Returns true on a change.
template <typename Record>
bool set_record(std::vector<Record>& records, const std::string& name,
                std::optional<Record> record) {
  const auto position = std::ranges::lower_bound(records, name, {}, &Record::name);
  const bool is_listed = position != records.end() && position->name == name;
  if (is_listed ? record == *position : !record) return false;
  if (!record) {
    records.erase(position);
  } else if (is_listed) {
    *position = *std::move(record);
  } else {
    records.insert(position, *std::move(record));
  }
  return true;
}

std::set<CommandKey> list_keys(const Membership& membership) {
  std::set<CommandKey> keys;
  for (const NodeRecord& node : membership.nodes) keys.insert({CommandKind::Node, node.name});
  for (const StageRecord& stage : membership.stages)
    keys.insert({CommandKind::StageSettings, stage.name});
  return keys;
}

}  // namespace

MembershipView::MembershipView(const CommandLog& log, Membership defaults)
    : log_(log), defaults_(std::move(defaults)) {
  std::set<CommandKey> keys = list_keys(defaults_);
  for (const auto& [key, heads] : log.get_all_heads()) keys.insert(key);
  apply_changes(keys);
}

bool MembershipView::apply_changes(const std::set<CommandKey>& keys, bool defers_live) {
  bool has_changed = false;
  std::set<StageName> stages;
  if (!defers_live) stages.swap(deferred_stages_);
  for (const CommandKey& key : keys) {
    if (key.kind == CommandKind::Node) {
      has_changed |= update_node(key.subject);
    } else {
      stages.insert(key.subject);
    }
  }
  for (const StageName& name : stages) has_changed |= update_stage(name, defers_live);
  return has_changed;
}

bool MembershipView::drop_defaults(bool keeps_stages) {
  const std::set<CommandKey> keys = list_keys(defaults_);
  defaults_.nodes = {};
  if (!keeps_stages) defaults_.stages = {};
  return apply_changes(keys, /*defers_live=*/true);
}

bool MembershipView::update_node(const NodeName& name) {
  std::optional<NodeRecord> node = find_node_record(log_, name);
  if (log_.get_heads({CommandKind::Node, name}).empty()) {
    if (const NodeRecord* default_node = find_node(defaults_, name)) node = *default_node;
  }
  return set_record(membership_.nodes, name, std::move(node));
}

bool MembershipView::update_stage(const StageName& name, bool defers_live) {
  const StageRecord* default_stage = find_stage(defaults_, name);
  std::optional<StageRecord> stage = find_settings_or_tombstone(log_, name);
  if (!stage && default_stage != nullptr) stage = *default_stage;
  const bool is_removed = stage && stage->is_removed;
  if (is_removed) stage->state = StageState::Ended;
  if (stage) {
    // The file of an earlier release has a state that the log does not have yet.
    if (log_.list_stage_batches(name).empty() && !is_removed && default_stage != nullptr &&
        default_stage->state_change_time != ClusterTime())
      stage = *default_stage;
    apply_stage_commands(*stage, log_);
    const StageRecord* previous = find_stage(membership_, name);
    // A checkpoint may drop every known command before the later ones arrive.
    if (!stage->log.pointer && previous != nullptr)
      apply_stage_commands(*stage, get_stage_log(previous->log).get_entries());
    stage->is_removed = is_removed;
    if (defers_live && !is_removed && stage->state == StageState::Live &&
        (previous == nullptr || previous->state != StageState::Live)) {
      deferred_stages_.insert(name);
      return false;
    }
  }
  const bool has_tombstone_changed =
      set_record(membership_.removed_stages, name, is_removed ? stage : std::nullopt);
  return set_record(membership_.stages, name, is_removed ? std::nullopt : stage) ||
         has_tombstone_changed;
}

MembershipSnapshot make_membership_snapshot(const CommandLog& log, const Membership& membership,
                                            std::string store_id) {
  MembershipSnapshot snapshot{std::move(store_id),
                              static_cast<std::int64_t>(log.get_change_count()),
                              {.nodes = membership.nodes}};
  std::ranges::merge(membership.stages, membership.removed_stages,
                     std::back_inserter(snapshot.membership.stages), {}, &StageRecord::name,
                     &StageRecord::name);
  for (const auto& [key, heads] : log.get_all_heads()) {
    const Duration wall_time = find_latest_head(heads)->command.wall_time;
    if (key.kind == CommandKind::Node && wall_time >= min_command_time && !is_expired_node(heads))
      snapshot.node_versions[key.subject] = wall_time.count();
  }
  return snapshot;
}

}  // namespace voxcast
