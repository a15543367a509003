#include "control/membership_store.h"

#include <algorithm>

#include "cluster/topology.h"
#include "control/json_types.h"
#include "control/revocations.h"
#include "control/stage_record.h"
#include "control/store_keys.h"
#include "protocol/message_codec.h"

namespace voxcast {
namespace {

using namespace store_keys;

constexpr std::size_t max_put_count = 100;  // Below the store's limit for one transaction.
// Keeps one value below etcd's request limit of 1.5 MiB, even if JSON escapes every byte of each
// id.
constexpr std::size_t max_revocation_list_size = 4000;
// Keeps an operator's later changes within the times that messages between nodes can carry.
constexpr ClusterTime max_restored_change_time(Duration(FieldCodec<Duration>::max_magnitude_us /
                                                        2));

template <typename Record>
Status parse_entries(const std::vector<KeyValue>& entries, std::vector<Record>& records) {
  for (const KeyValue& entry : entries) {
    Result<Record> record = parse_membership_json<Record>(entry.value);
    VOXCAST_RETURN_IF_ERROR(record);
    records.push_back(std::move(*record));
  }
  return {};
}

// Adds the ids of entries to ids, which stays sorted and free of duplicates.
Status merge_revocation_lists(const std::vector<KeyValue>& entries, std::vector<std::string>& ids) {
  if (entries.empty()) return {};
  for (const KeyValue& entry : entries) {
    auto list = parse_json_value<std::vector<std::string>>(entry.value);
    VOXCAST_RETURN_IF_ERROR(list);
    std::ranges::move(*list, std::back_inserter(ids));
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return {};
}

Result<std::int64_t> parse_node_version(const KeyValue& entry) {
  return convert_json(entry.value,
                      [](const nlohmann::json& json) { return json.get<std::int64_t>(); });
}

void update_settings(StageRecord& stage, const StageRecord& settings, ClusterTime change_time,
                     Duration wall_time) {
  copy_stage_settings(settings, stage);
  stage.settings_command_version = make_command_version(stage, wall_time);
  stage.settings_change_time = std::max(stage.settings_change_time + 1us, change_time);
}

// Requires that the first two reads are of store_id_key and version_key.
std::optional<MembershipSnapshot> get_snapshot_version(const TransactionResult& result) {
  if (result.reads[0].empty() || result.reads[1].empty()) return std::nullopt;
  return MembershipSnapshot{.store_id = result.reads[0][0].value,
                            .revision = result.reads[1][0].revision};
}

}  // namespace

MembershipStore::MembershipStore(KeyValueStore& store, MembershipSnapshot initial_snapshot,
                                 std::function<Duration()> get_wall_time)
    : store_(store),
      initial_snapshot_(std::move(initial_snapshot)),
      get_wall_time_(std::move(get_wall_time)) {}

Task<Result<std::optional<MembershipSnapshot>>> MembershipStore::read_snapshot(
    std::string known_version) {
  Transaction transaction{.reads = {{store_id_key}, {version_key}}};
  Result<TransactionResult> result = co_await store_.await_transaction(transaction);
  VOXCAST_CO_RETURN_IF_ERROR(result);
  std::optional<MembershipSnapshot> snapshot = get_snapshot_version(*result);
  if (snapshot && snapshot->get_version() == known_version)
    co_return std::optional<MembershipSnapshot>();
  if (!snapshot) VOXCAST_CO_RETURN_IF_ERROR(co_await fill_empty_store());

  transaction.reads.push_back(make_prefix_range(node_prefix));
  transaction.reads.push_back(make_prefix_range(stage_prefix));
  transaction.reads.push_back(make_prefix_range(revoked_ticket_prefix));
  transaction.reads.push_back(make_prefix_range(node_version_prefix));
  transaction.reads.push_back(make_prefix_range(revocation_list_prefix));
  result = co_await store_.await_transaction(transaction);
  VOXCAST_CO_RETURN_IF_ERROR(result);
  snapshot = get_snapshot_version(*result);
  if (!snapshot) co_return make_error(ErrorCode::Unavailable, "etcd has no membership");
  VOXCAST_CO_RETURN_IF_ERROR(parse_entries(result->reads[2], snapshot->membership.nodes));
  VOXCAST_CO_RETURN_IF_ERROR(parse_entries(result->reads[3], snapshot->membership.stages));
  for (KeyValue& entry : result->reads[4])
    snapshot->membership.revoked_tickets.push_back(std::move(entry.value));
  VOXCAST_CO_RETURN_IF_ERROR(
      merge_revocation_lists(result->reads[6], snapshot->membership.revoked_tickets));
  for (const KeyValue& entry : result->reads[5]) {
    const Result<std::int64_t> version = parse_node_version(entry);
    VOXCAST_CO_RETURN_IF_ERROR(version);
    snapshot->node_versions[entry.key.substr(node_version_prefix.size())] = *version;
  }
  co_return snapshot;
}

Task<Status> MembershipStore::put_node(NodeRecord node) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_node_name(node.name));
  co_return co_await write_node(node.name, node, std::nullopt);
}

Task<Status> MembershipStore::remove_node(NodeName name) {
  const std::string key = node_prefix + name;
  const Result<TransactionResult> result = co_await store_.await_transaction({.reads = {{key}}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  if (result->reads[0].empty())
    co_return make_error(ErrorCode::NotFound, "the cluster has no node \"" + name + '"');
  co_return co_await write_node(name, std::nullopt, std::nullopt);
}

Task<Status> MembershipStore::remove_expired_node(const NodeName& name) {
  return apply_change({.deletes = {{node_prefix + name}, {node_version_prefix + name}}});
}

Task<Status> MembershipStore::write_node(NodeName name, std::optional<NodeRecord> node,
                                         std::optional<std::int64_t> restored_version) {
  const std::string record_key = node_prefix + name, key = node_version_prefix + name;
  const Transaction read{.reads = {{record_key}, {key}}};
  const Result<TransactionResult> stored = co_await store_.await_transaction(read);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  const KeyValue entry = stored->reads[1].empty()
                             ? KeyValue{key, stored->reads[0].empty() ? "-1" : "0"}
                             : stored->reads[1][0];
  const Result<std::int64_t> stored_version = parse_node_version(entry);
  VOXCAST_CO_RETURN_IF_ERROR(stored_version);
  if (restored_version && *restored_version <= *stored_version) co_return Status();

  const std::int64_t min_version = get_wall_time_ ? get_wall_time_().count() : 1;
  const std::int64_t version =
      restored_version.value_or(std::max(*stored_version + 1, min_version));
  Transaction change{.conditions = {{key, entry.revision}},
                     .puts = {{key, std::to_string(version)}}};
  if (node) {
    change.puts.push_back({record_key, format_membership_json(*node)});
  } else {
    change.deletes.push_back({record_key});
  }
  co_return co_await apply_change(std::move(change));
}

Task<Status> MembershipStore::record_missing_nodes(const MembershipSnapshot& stored) {
  MembershipSnapshot tombstones;
  for (const NodeRecord& node : initial_snapshot_.membership.nodes) {
    if (!stored.node_versions.contains(node.name) &&
        find_node(stored.membership, node.name) == nullptr)
      tombstones.node_versions[node.name] = 1;
  }
  return restore_records(std::move(tombstones));
}

Task<Status> MembershipStore::restore_records(MembershipSnapshot lost) {
  for (const StageRecord& stage : lost.membership.stages)
    VOXCAST_CO_RETURN_IF_ERROR(co_await restore_stage(stage));
  VOXCAST_CO_RETURN_IF_ERROR(
      co_await restore_revocations(std::move(lost.membership.revoked_tickets)));
  for (const auto& [name, version] : lost.node_versions) {
    std::optional<NodeRecord> node;
    if (const NodeRecord* record = find_node(lost.membership, name)) node = *record;
    VOXCAST_CO_RETURN_IF_ERROR(co_await write_node(name, node, version));
  }
  co_return Status();
}

// With one key for each id, 20,000 ids take 200 transactions, during which a relay with an empty
// disk would be served a partial list.
Task<Status> MembershipStore::restore_revocations(std::vector<std::string> ids) {
  if (ids.empty()) co_return Status();
  if (ids.size() <= max_put_count) co_return co_await revoke_tickets(std::move(ids));
  for (std::span remaining(ids); !remaining.empty();) {
    const std::size_t count = std::min(remaining.size(), max_revocation_list_size);
    const std::string list = format_ticket_ids(remaining.first(count));
    const std::string key = revocation_list_prefix + std::to_string(std::hash<std::string>()(list));
    const Transaction change{.puts = {{key, list}}};
    VOXCAST_CO_RETURN_IF_ERROR(co_await apply_change(change));
    remaining = remaining.subspan(count);
  }
  co_return Status();
}

Task<Status> MembershipStore::put_stage(StageRecord stage,
                                        std::optional<ClusterTime> expected_change_time,
                                        ClusterTime command_time) {
  const Result<StoredStage> stored = co_await read_stage(stage.name);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  StageRecord changed = stored->record;
  if (expected_change_time && !changed.is_removed) copy_stage_settings(changed, stage);
  if (!changed.is_removed && changed.state == stage.state &&
      changed.state_change_time == stage.state_change_time && has_same_settings(changed, stage))
    co_return Status();
  if (expected_change_time && *expected_change_time != changed.state_change_time)
    co_return make_error(ErrorCode::Conflict,
                         "stage \"" + stage.name + "\" was changed concurrently");
  if (stored->record.state_change_time >= stage.state_change_time) {
    if (!stored->record.is_removed)
      co_return make_error(ErrorCode::Conflict, "stage \"" + stage.name + "\" has a later change");
    stage.state_change_time = stored->record.state_change_time + 1us;
  }
  // A rebuilt store may merely lack the stage, so an undated initial state must outrank no copy.
  const bool is_undated_addition = stored->revision == 0 && stage.has_estimated_time;
  const Duration wall_time = read_wall_time();
  if (stage.has_estimated_time) {
    record_estimated_change(changed, stage.state, stage.state_change_time,
                            is_undated_addition ? 0 : wall_time.count(), command_time);
  } else {
    record_state_change(changed, stage.state, stage.state_change_time);
  }
  if (!is_undated_addition &&
      (!changed.is_removed || stage.state != StageState::Live || !stage.has_estimated_time))
    changed.state_command_version = make_command_version(changed, wall_time);
  // The show may be running already, and a relay's copy of it would not replace this boundary.
  if (is_undated_addition && stage.state == StageState::Live) changed.show = {};
  if (!has_same_settings(changed, stage) || changed.is_removed)
    update_settings(changed, stage, std::max(stage.state_change_time, command_time), wall_time);
  changed.is_removed = false;
  co_return co_await swap_stage(stored->revision, changed);
}

Task<Status> MembershipStore::put_stage_settings(StageRecord stage) {
  Result<StoredStage> stored = co_await read_stage(stage.name);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  if (stored->record.is_removed)
    co_return make_error(ErrorCode::NotFound, "the cluster has no stage \"" + stage.name + '"');
  update_settings(stored->record, stage, stage.settings_change_time, read_wall_time());
  co_return co_await swap_stage(stored->revision, stored->record);
}

Task<Status> MembershipStore::restore_stage(StageRecord stage) {
  const Duration version(std::max(stage.state_command_version, stage.settings_command_version));
  if (std::max({stage.state_change_time, stage.settings_change_time, ClusterTime(version)}) >
      max_restored_change_time)
    co_return make_error(ErrorCode::InvalidInput, "a change time of the stage is out of range");
  const Result<StoredStage> stored = co_await read_stage(stage.name);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  const StageRecord merged =
      stored->revision == 0 ? stage : merge_stage_records(stored->record, stage);
  if (merged == stored->record) co_return Status();
  co_return co_await swap_stage(stored->revision, merged);
}

Task<Status> MembershipStore::reset_change_time(StageRecord stage) {
  const Result<StoredStage> stored = co_await read_stage(stage.name);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  if (stored->record != stage) co_return Status();
  clear_change_time(stage);
  co_return co_await swap_stage(stored->revision, stage);
}

Task<Status> MembershipStore::limit_show_end(StageName name, ClusterTime max_time) {
  Result<StoredStage> stored = co_await read_stage(name);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  if (!limit_extrapolated_end(stored->record, max_time)) co_return Status();
  co_return co_await swap_stage(stored->revision, stored->record);
}

Task<Status> MembershipStore::remove_stage(StageName name) {
  const Result<StoredStage> stored = co_await read_stage(name);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  if (stored->record.is_removed)
    co_return make_error(ErrorCode::NotFound, "the cluster has no stage \"" + name + '"');
  StageRecord tombstone = stored->record;
  const ClusterTime time = tombstone.state_change_time + 1us;
  if (tombstone.has_estimated_time) {
    record_estimated_change(tombstone, StageState::Ended, time, read_wall_time().count());
  } else {
    record_state_change(tombstone, StageState::Ended, time);
  }
  tombstone.is_removed = true;
  tombstone.state_command_version = make_command_version(tombstone, read_wall_time());
  co_return co_await swap_stage(stored->revision, tombstone);
}

Task<Status> MembershipStore::revoke_tickets(std::vector<std::string> ids) {
  Transaction change;
  for (std::string& id : ids) change.puts.push_back({revoked_ticket_prefix + id, std::move(id)});
  return apply_change(std::move(change));
}

Task<Status> MembershipStore::finish_restore(NodeName name, std::string store_id) {
  const Transaction change{.puts = {{restored_node_prefix + name, std::move(store_id)}}};
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.await_transaction(change));
  co_return Status();
}

Task<Result<bool>> MembershipStore::has_finished_restore(NodeName name) {
  const Transaction read{.reads = {{store_id_key}, {restored_node_prefix + name}}};
  const Result<TransactionResult> result = co_await store_.await_transaction(read);
  VOXCAST_CO_RETURN_IF_ERROR(result);
  co_return !result->reads[0].empty() && !result->reads[1].empty() &&
      result->reads[0][0].value == result->reads[1][0].value;
}

Task<Result<MembershipStore::StoredStage>> MembershipStore::read_stage(StageName name) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_stage_name(name));
  const auto result = co_await store_.await_transaction({.reads = {{stage_prefix + name}}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  if (result->reads[0].empty())
    co_return StoredStage{{.name = name, .state = StageState::Ended, .is_removed = true}};
  const Result<StageRecord> record = parse_membership_json<StageRecord>(result->reads[0][0].value);
  VOXCAST_CO_RETURN_IF_ERROR(record);
  co_return StoredStage{*record, result->reads[0][0].revision};
}

Task<Status> MembershipStore::swap_stage(std::int64_t expected_revision, StageRecord stage) {
  stage.state_signature = {};
  const std::string key = stage_prefix + stage.name;
  return apply_change(
      {.conditions = {{key, expected_revision}}, .puts = {{key, format_membership_json(stage)}}});
}

Task<Status> MembershipStore::fill_empty_store() {
  std::vector<KeyValue> puts;
  for (const NodeRecord& node : initial_snapshot_.membership.nodes) {
    puts.push_back({node_prefix + node.name, format_membership_json(node)});
  }
  for (const StageRecord& stage : initial_snapshot_.membership.stages) {
    puts.push_back({stage_prefix + stage.name, format_membership_json(stage)});
  }
  // Last, so that no one reads a partial membership.
  puts.push_back({store_id_key, initial_snapshot_.store_id});
  for (std::size_t index = 0; index < puts.size(); index += max_put_count) {
    Transaction batch{.conditions = {{store_id_key, 0}}};
    batch.puts.assign(puts.begin() + index,
                      puts.begin() + std::min(index + max_put_count, puts.size()));
    VOXCAST_CO_RETURN_IF_ERROR(co_await apply_change(std::move(batch)));
  }
  co_return Status();
}

Task<Status> MembershipStore::apply_change(Transaction change) {
  change.puts.push_back({version_key});
  const Result<TransactionResult> result = co_await store_.await_transaction(std::move(change));
  VOXCAST_CO_RETURN_IF_ERROR(result);
  if (!result->has_succeeded)
    co_return make_error(ErrorCode::Conflict, "the membership was changed concurrently");
  co_return Status();
}

}  // namespace voxcast
