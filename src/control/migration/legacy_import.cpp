#include "control/migration/legacy_import.h"

#include <algorithm>

#include "cluster/topology.h"
#include "control/json_types.h"
#include "control/log/record_commands.h"
#include "control/migration/stage_migration.h"
#include "control/store_keys.h"

namespace voxcast {
namespace {

using namespace store_keys;
using Commands = std::vector<Command>;
using StoreVersion = std::pair<std::string, std::int64_t>;

// Keeps later commands within the times that messages between nodes can carry.
constexpr Duration max_imported_time(FieldCodec<Duration>::max_magnitude_us / 2);

struct ImportOptions {
  bool is_store = false;  // The snapshot is etcd's own.
  // A copy that does not list its holder is a backup of a machine that has been replaced.
  bool adds_nodes = true;
  bool restores_live_state = true;
};

// A version is a Unix time in microseconds, or 0 for a record from a configuration file.
Duration convert_version(std::int64_t version) {
  return version <= 0 ? 0us : std::clamp(Duration(version), min_command_time, max_imported_time);
}

bool is_later(const CommandLog& log, const CommandKey& key, Duration wall_time) {
  const LogEntry* head = find_latest_head(log.get_heads(key));
  return head == nullptr || head->command.wall_time < wall_time;
}

void import_revocations(const std::vector<std::string>& ids, const CommandLog& log,
                        Commands& commands) {
  std::vector<Revocation> revocations;
  for (const std::string& id : std::set(ids.begin(), ids.end())) {
    if (!log.get_revocations().contains_revocation({id})) revocations.push_back({id});
  }
  std::ranges::move(make_revocation_commands(revocations), std::back_inserter(commands));
}

void import_nodes(const LegacySnapshot& snapshot, const CommandLog& log, bool adds_nodes,
                  Commands& commands) {
  std::map<NodeName, std::int64_t> versions = snapshot.node_versions;
  std::map<NodeName, const NodeRecord*> nodes;
  for (const NodeRecord& node : snapshot.membership.nodes) {
    versions.try_emplace(node.name, 0);
    nodes[node.name] = &node;
  }
  for (const auto& [name, version] : versions) {
    const CommandKey key{CommandKind::Node, name};
    const Duration wall_time = convert_version(version);
    if (!validate_node_name(name) || !is_later(log, key, wall_time)) continue;
    if (!nodes.contains(name)) {
      commands.push_back(make_removal_command(log, key, wall_time));
    } else if (adds_nodes) {
      commands.push_back(make_node_command(log, *nodes[name], wall_time));
    }
  }
}

// Without a command version, the best substitute is a cluster time, which starts as a Unix time.
Duration get_settings_time(const LegacyStageRecord& stage) {
  const auto get_count = [](ClusterTime time) { return time.time_since_epoch().count(); };
  if (stage.is_removed && stage.state_change_time != ClusterTime()) {
    return convert_version(stage.state_command_version != 0 ? stage.state_command_version
                                                            : get_count(stage.state_change_time));
  }
  if (stage.settings_command_version != 0) return convert_version(stage.settings_command_version);
  if (stage.settings_change_time != ClusterTime())
    return convert_version(get_count(stage.settings_change_time));
  // The settings of 0.1.0 have no time. They outrank a configuration file, and any earlier copy.
  return is_from_configuration(stage)
             ? 0us
             : min_command_time +
                   get_configuration_time(stage.state_change_time.time_since_epoch());
}

void import_stage(const LegacyStageRecord& stage, const CommandLog& log,
                  const ImportOptions& options, Commands& commands) {
  if (!validate_stage_name(stage.name) || (is_from_configuration(stage) && !options.is_store) ||
      stage.state_change_time.time_since_epoch() > max_imported_time)
    return;
  // First, so that no node applies the settings' initial state meanwhile.
  if (options.is_store || stage.state_change_time != ClusterTime()) {
    if (const auto entry = make_migration_command(stage, read_stage_log(log, stage.name),
                                                  options.restores_live_state))
      commands.push_back(make_stage_batch(stage.name, *entry).commands[0]);
  }

  const CommandKey key{CommandKind::StageSettings, stage.name};
  const Duration wall_time = get_settings_time(stage);
  if (!is_later(log, key, wall_time)) return;
  StageRecord settings = stage;
  if (stage.state_change_time != ClusterTime()) settings.state = StageState::Hold;
  commands.push_back(make_settings_command(log, settings, wall_time));
}

Commands list_import_commands(const LegacySnapshot& snapshot, const CommandLog& log,
                              const ImportOptions& options) {
  Commands commands;
  for (const LegacyStageRecord& stage : snapshot.stages)
    import_stage(stage, log, options, commands);
  import_nodes(snapshot, log, options.adds_nodes, commands);
  import_revocations(snapshot.revoked_tickets, log, commands);
  return commands;
}

Commands list_configured_commands(const Membership& configuration, const CommandLog& log,
                                  Duration wall_time) {
  Commands commands;
  for (const StageRecord& stage : configuration.stages) {
    if (log.get_heads({CommandKind::StageSettings, stage.name}).empty())
      commands.push_back(make_settings_command(log, stage, get_configuration_time(wall_time)));
  }
  for (const NodeRecord& node : configuration.nodes) {
    if (log.get_heads({CommandKind::Node, node.name}).empty())
      commands.push_back(make_node_command(log, node, get_configuration_time(wall_time)));
  }
  return commands;
}

// Returns the tombstones of nodes, and the settings and tombstones of stages.
LegacySnapshot extract_records(const CommandLog& log) {
  LegacySnapshot snapshot;
  for (const auto& [key, heads] : log.get_all_heads()) {
    const Duration wall_time = find_latest_head(heads)->command.wall_time;
    if (wall_time < min_command_time || is_expired_node(heads)) continue;
    if (key.kind == CommandKind::Node && !find_node_record(log, key.subject))
      snapshot.node_versions[key.subject] = wall_time.count();
    if (key.kind != CommandKind::StageSettings) continue;
    if (std::optional<StageRecord> stage = find_settings_or_tombstone(log, key.subject)) {
      stage->state = StageState::Hold;
      snapshot.stages.push_back({*std::move(stage), {}, ClusterTime(wall_time)});
    }
  }
  return snapshot;
}

// Such a checkpoint would refuse tickets that are still valid, and nothing could undo that.
bool has_later_expiry_horizon(const std::vector<CommandBatch>& batches, Duration wall_time) {
  for (const CommandBatch& batch : batches) {
    for (const Command& command : batch.commands) {
      if (!is_checkpoint(command)) continue;
      const Result<Checkpoint> checkpoint = parse_fields<Checkpoint>(command.payload);
      if (checkpoint && checkpoint->expiry_horizon > wall_time) return true;
    }
  }
  return false;
}

struct Copy {
  LegacySnapshot snapshot;
  bool is_signed = false;
};

Result<std::vector<Copy>> list_copies(const ImportRequest& request, const DocumentSigner& signer) {
  std::vector<Copy> copies;
  if (!request.legacy_snapshot.empty()) {
    Result<LegacySnapshot> snapshot = parse_legacy_snapshot(request.legacy_snapshot);
    VOXCAST_RETURN_IF_ERROR(snapshot);
    for (const std::string& text : snapshot->signed_copies) {
      if (auto copy = verify_signed_copy(text, signer)) copies.push_back({*std::move(copy), true});
    }
    copies.push_back({*std::move(snapshot)});
  }
  if (!request.foreign_batches.empty()) {
    CommandLog unfiltered_log(signer), log(signer);
    merge_trusted_batches(unfiltered_log, request.foreign_batches);
    // No signature of a covered batch is verified, so its records must come from the checkpoint.
    merge_trusted_batches(log, unfiltered_log.list_missing_batches({}));
    copies.push_back(
        {extract_records(log), std::ranges::all_of(log.get_runs(), [&](const auto& run) {
           return log.has_valid_signature(run.second);
         })});
  }
  return copies;
}

}  // namespace

Task<Result<Commands>> list_initial_commands(KeyValueStore& store, const CommandLog& log,
                                             const Membership& configuration, Duration wall_time) {
  Result<std::optional<LegacySnapshot>> stored = co_await read_legacy_store(store);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  if (!*stored) co_return list_configured_commands(configuration, log, wall_time);
  LegacySnapshot& snapshot = **stored;
  // Release 0.1.0 left no tombstone. Any registration supersedes this one.
  for (const NodeRecord& node : configuration.nodes) {
    if (find_node(snapshot.membership, node.name) == nullptr)
      snapshot.node_versions.try_emplace(node.name, 1);
  }
  const Transaction write{
      .puts = {
          {migrated_version_key, dump_json(StoreVersion(snapshot.store_id, snapshot.revision))}}};
  VOXCAST_CO_RETURN_IF_ERROR(co_await store.await_transaction(write));
  co_return list_import_commands(snapshot, log, {.is_store = true});
}

Task<Result<std::size_t>> import_records(LogStore& log_store, KeyValueStore& store,
                                         DocumentSigner signer, Duration wall_time,
                                         HttpRequest request) {
  const bool is_operator = request.peer_role == Role::Operator;
  Result<ImportRequest> records = parse_fields<ImportRequest>(std::move(request.body));
  VOXCAST_CO_RETURN_IF_ERROR(records);
  Result<std::vector<Copy>> copies = list_copies(*records, signer);
  VOXCAST_CO_RETURN_IF_ERROR(copies);
  if (is_operator) {
    if (has_later_expiry_horizon(records->batches, wall_time)) {
      co_return make_error(ErrorCode::InvalidInput,
                           "the node's log has dropped revocations that expire after the present "
                           "time of the control node");
    }
    VOXCAST_CO_RETURN_IF_ERROR(
        co_await log_store.store_batches(std::move(records->batches), BatchTrust::Trusted));
  }

  const Transaction read{.reads = {{migrated_version_key}}};
  const Result<TransactionResult> stored = co_await store.await_transaction(read);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  const auto version =
      parse_json_value<StoreVersion>(stored->reads[0].empty() ? "" : stored->reads[0][0].value);
  const NodeName& holder_name = is_operator ? records->holder_name : request.peer_name;
  std::size_t refused_count = 0;
  for (Copy& copy : *copies) {
    LegacySnapshot& snapshot = copy.snapshot;
    // A copy yields to the store that it was read from, since it may be damaged, and since that
    // store itself drops expired relays. A node may have revocations directly from an operator.
    if (version && snapshot.store_id == version->first && snapshot.revision <= version->second) {
      snapshot.membership = {};
      snapshot.stages.clear();
      snapshot.node_versions.clear();
    }
    const bool is_accepted = copy.is_signed || is_operator;
    // A running node registers by itself, so a refused registration is no loss.
    const ImportOptions options{
        .adds_nodes = is_accepted && find_node(snapshot.membership, holder_name) != nullptr,
        .restores_live_state = is_accepted && request.peer_role == Role::Encoder};
    std::size_t count = 0;
    const LogStore::CommandFactory make_commands = [&](const CommandLog& log) {
      Commands commands = list_import_commands(snapshot, log, options);
      count = commands.size();
      return is_accepted ? commands : Commands();
    };
    VOXCAST_CO_RETURN_IF_ERROR(co_await log_store.append_commands(make_commands));
    if (!is_accepted) refused_count += count;
  }
  co_return refused_count;
}

}  // namespace voxcast
