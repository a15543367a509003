#include "control/migration/legacy_import.h"

#include <algorithm>

#include "cluster/topology.h"
#include "control/json_types.h"
#include "control/log/record_commands.h"
#include "control/migration/legacy_stage_record.h"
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
Duration get_settings_time(const StageRecord& stage) {
  const auto get_count = [](ClusterTime time) { return time.time_since_epoch().count(); };
  if (stage.is_removed) {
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

void import_stage(const StageRecord& stage, const CommandLog& log, const ImportOptions& options,
                  Commands& commands) {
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
  commands.push_back(stage.is_removed ? make_removal_command(log, key, wall_time)
                                      : make_settings_command(log, settings, wall_time));
}

Commands list_import_commands(const LegacySnapshot& snapshot, const CommandLog& log,
                              const ImportOptions& options) {
  Commands commands;
  for (const StageRecord& stage : snapshot.membership.stages)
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

Task<Result<std::size_t>> LegacyImporter::import_snapshot(HttpRequest request) {
  const Result<LegacySnapshot> snapshot = parse_legacy_snapshot(request.body);
  VOXCAST_CO_RETURN_IF_ERROR(snapshot);
  std::vector<LegacySnapshot> copies;
  for (const std::string& text : snapshot->signed_copies) {
    if (auto copy = verify_signed_copy(text, signer_)) copies.push_back(*std::move(copy));
  }
  const Result<bool> accepts_unsigned =
      co_await accepts_unsigned_records(request.peer_role, request.peer_name);
  VOXCAST_CO_RETURN_IF_ERROR(accepts_unsigned);
  if (*accepts_unsigned) copies.push_back(*snapshot);

  const Transaction read{.reads = {{migrated_version_key}}};
  const Result<TransactionResult> stored = co_await store_.await_transaction(read);
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  const auto version =
      parse_json_value<StoreVersion>(stored->reads[0].empty() ? "" : stored->reads[0][0].value);
  for (LegacySnapshot& copy : copies) {
    // A copy yields to the store that it was read from, since it may be damaged, and since that
    // store itself drops expired relays. A node may have revocations directly from an operator.
    if (version && copy.store_id == version->first && copy.revision <= version->second) {
      copy.membership = {};
      copy.node_versions.clear();
    }
    const ImportOptions options{
        .adds_nodes = find_node(copy.membership, request.peer_name) != nullptr,
        .restores_live_state = request.peer_role == Role::Encoder};
    const LogStore::CommandFactory make_commands = [&](const CommandLog& log) {
      return list_import_commands(copy, log, options);
    };
    VOXCAST_CO_RETURN_IF_ERROR(co_await log_store_.append_commands(make_commands));
  }
  co_return static_cast<std::size_t>(
      std::ranges::count_if(snapshot->revoked_tickets, [this](const std::string& id) {
        return !log_store_.get_log().get_revocations().contains_revocation({id});
      }));
}

Task<Status> LegacyImporter::finish_import(HttpRequest request) {
  if (!restores_unsigned_records(request.peer_role))
    co_return make_error(ErrorCode::PermissionDenied,
                         "the caller's role imports no unsigned record");
  // Another id would undo an earlier call.
  VOXCAST_CO_RETURN_IF_ERROR(co_await log_store_.wait_for_refresh());
  if (request.body != log_store_.get_store_id())
    co_return make_error(ErrorCode::Conflict, "the store has the id " + log_store_.get_store_id());
  const Transaction change{.puts = {{restored_node_prefix + request.peer_name, request.body}}};
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.await_transaction(change));
  co_return Status();
}

Task<Result<bool>> LegacyImporter::accepts_unsigned_records(Role role, NodeName name) {
  if (!restores_unsigned_records(role)) co_return false;
  const Transaction read{.reads = {{store_id_key}, {restored_node_prefix + name}}};
  const Result<TransactionResult> result = co_await store_.await_transaction(read);
  VOXCAST_CO_RETURN_IF_ERROR(result);
  co_return result->reads[0].empty() || result->reads[1].empty() ||
      result->reads[0][0].value != result->reads[1][0].value;
}

}  // namespace voxcast
