#include "control/stage_service.h"

#include <algorithm>

#include <fmt/core.h>

#include "control/json_types.h"
#include "control/log/record_commands.h"
#include "control/membership_json.h"

namespace voxcast {
namespace {

using Commands = std::vector<Command>;

// A stage that does not exist is removed and Ended.
StageRecord find_stage_record(const CommandLog& log, const StageName& name) {
  const std::optional<StageRecord> settings = find_stage_settings(log, name);
  StageRecord stage = settings.value_or(StageRecord{.name = name, .is_removed = true});
  apply_stage_commands(stage, log);
  if (!settings) stage.state = StageState::Ended;
  return stage;
}

Error make_unknown_stage_error(const StageName& name) {
  return make_error(ErrorCode::NotFound, "the cluster has no stage " + quote_text(name));
}

Command make_command(const StageName& name, const StageEntry& entry) {
  return make_stage_batch(name, entry).commands[0];
}

}  // namespace

StageService::StageService(LogStore& log_store, KeyValueStore& store,
                           std::function<Duration()> get_wall_time, std::uint64_t seed)
    : log_store_(log_store),
      get_wall_time_(get_wall_time),
      time_record_(store, std::move(get_wall_time)),
      run_id_(seed) {}

bool StageService::handles_target(std::string_view target) {
  return target.starts_with("/control/stages/") || target == stage_routes::report_cluster_time;
}

Task<Result<std::string>> StageService::serve_request(HttpRequest request) {
  const bool is_report = request.target == stage_routes::report_cluster_time;
  if (request.peer_role != (is_report ? Role::Encoder : Role::Operator)) {
    co_return make_error(ErrorCode::PermissionDenied,
                         fmt::format("role {} may not request {}", get_role_name(request.peer_role),
                                     request.target));
  }
  if (request.target == stage_routes::read_stage) co_return co_await read_stage(request.body);
  if (request.target == stage_routes::change_state) co_return co_await change_state(request.body);
  if (request.target == stage_routes::put_stage) co_return co_await put_stage(request.body);
  if (request.target == stage_routes::remove_stage) co_return co_await remove_stage(request.body);
  if (!is_report) co_return make_error(ErrorCode::NotFound, "unknown target " + request.target);
  VOXCAST_CO_RETURN_IF_ERROR(log_store_.get_status());
  const Result<ClusterTime> time = parse_json_value<ClusterTime>(request.body);
  VOXCAST_CO_RETURN_IF_ERROR(time);
  VOXCAST_CO_RETURN_IF_ERROR(co_await time_record_.store_time(*time));
  co_return std::string();
}

Task<Result<std::string>> StageService::read_stage(StageName name) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await log_store_.wait_for_refresh());
  co_return serialize_fields(
      stage_routes::StageReading{read_stage_log(log_store_.get_log(), name).list_unsigned_entries(),
                                 {run_id_, get_wall_time_()}});
}

Task<Result<std::string>> StageService::change_state(std::string body) {
  const auto request = parse_fields<stage_routes::StageRequest>(std::move(body));
  VOXCAST_CO_RETURN_IF_ERROR(request);
  const Result<CommandTime> time = co_await get_command_time(request->time);
  VOXCAST_CO_RETURN_IF_ERROR(time);
  const LogStore::CommandFactory make_commands = [&](const CommandLog& log) -> Result<Commands> {
    const StageRecord stage = find_stage_record(log, request->stage);
    if (stage.is_removed) return make_unknown_stage_error(stage.name);
    VOXCAST_RETURN_IF_ERROR(
        validate_stage_command(get_stage_log(stage.log), {.parents = request->parents}));
    if (request->state == StageState::Live &&
        (request->deadline.run_id != run_id_ || get_wall_time_() > request->deadline.time))
      return make_error(ErrorCode::Conflict, "the request to go live has missed its deadline");
    return Commands{make_command(stage.name, make_entry(stage, request->state, *time))};
  };
  const auto ids = co_await append_commands(request->stage, make_commands);
  VOXCAST_CO_RETURN_IF_ERROR(ids);
  co_return serialize_fields(ids->front());
}

Task<Result<std::string>> StageService::put_stage(std::string body) {
  const auto arguments = convert_json(body, [](const nlohmann::json& json) {
    std::optional<ClusterTime> time;
    if (!json.at(1).is_null()) time = json[1].get<ClusterTime>();
    return std::pair(parse_membership_json<StageRecord>(dump_json(json[0])), time);
  });
  VOXCAST_CO_RETURN_IF_ERROR(arguments);
  VOXCAST_CO_RETURN_IF_ERROR(arguments->first);
  const StageRecord& added = *arguments->first;
  VOXCAST_CO_RETURN_IF_ERROR(validate_stage_name(added.name));
  const Result<CommandTime> time = co_await get_command_time(arguments->second);
  VOXCAST_CO_RETURN_IF_ERROR(time);
  const LogStore::CommandFactory make_commands = [&](const CommandLog& log) {
    const StageRecord stage = find_stage_record(log, added.name);
    Commands commands;
    // In a rebuilt store, this also overrides a removal that the nodes have yet to restore.
    if (stage.is_removed || !stage.log.pointer) {
      StageEntry entry = make_entry(stage, stage.is_removed ? added.state : stage.state, *time);
      entry.command.kind = StageCommandKind::Addition;
      if (!stage.is_removed) entry.command.time.lower_bound = {};  // It withholds no frame.
      commands.push_back(make_command(stage.name, entry));
    }
    // A node that has the settings of a new stage but not its state stays off air.
    StageRecord settings = added;
    settings.state =
        stage.is_removed ? StageState::Hold : find_stage_settings(log, added.name)->state;
    commands.push_back(make_settings_command(log, settings, get_record_time()));
    return commands;
  };
  const auto ids = co_await log_store_.append_commands(make_commands);
  VOXCAST_CO_RETURN_IF_ERROR(ids);
  co_return serialize_fields(*ids);
}

Task<Result<std::string>> StageService::remove_stage(StageName name) {
  const Result<CommandTime> time = co_await get_command_time(std::nullopt);
  VOXCAST_CO_RETURN_IF_ERROR(time);
  const LogStore::CommandFactory make_commands = [&](const CommandLog& log) -> Result<Commands> {
    const StageRecord stage = find_stage_record(log, name);
    if (stage.is_removed) return make_unknown_stage_error(name);
    StageEntry entry = make_entry(stage, StageState::Ended, *time);
    entry.command.kind = StageCommandKind::Removal;
    return Commands{
        make_command(name, entry),
        make_removal_command(log, {CommandKind::StageSettings, name}, get_record_time())};
  };
  VOXCAST_CO_RETURN_IF_ERROR(co_await log_store_.append_commands(make_commands));
  co_return std::string();
}

void StageService::handle_change(const std::set<CommandKey>& keys) {
  for (const auto& [name, command] : own_commands_) {
    if ((keys.contains({CommandKind::StageState, name}) ||
         keys.contains({CommandKind::StageSettings, name})) &&
        !list_repetitions(log_store_.get_log(), name).empty())
      tasks_.start_task(append_commands(
          name, [this, name](const CommandLog& log) { return list_repetitions(log, name); }));
  }
}

Commands StageService::list_repetitions(const CommandLog& log, const StageName& name) const {
  const auto& [id, quorum_epoch, settings] = own_commands_.at(name);
  const StageLog stage_log = read_stage_log(log, name);
  if (quorum_epoch != log_store_.get_quorum_epoch() ||
      std::ranges::count(stage_log.get_heads(), id) == 0)
    return {};
  Commands commands;
  if (const std::optional<StageEntry> entry = make_repeated_command(stage_log, id))
    commands.push_back(make_command(name, *entry));
  const Duration wall_time = stage_log.find_entry(id)->wall_time;
  const LogEntry* head = find_latest_head(log.get_heads({CommandKind::StageSettings, name}));
  if (settings && !find_stage_settings(log, name) && head->command.wall_time < wall_time)
    commands.push_back(make_settings_command(log, *settings, head->command.wall_time));
  return commands;
}

Task<Result<std::vector<CommandId>>> StageService::append_commands(
    StageName name, LogStore::CommandFactory make_commands) {
  const std::uint64_t quorum_epoch = log_store_.get_quorum_epoch();
  const auto ids = co_await log_store_.append_commands(std::move(make_commands));
  const CommandLog& log = log_store_.get_log();
  if (ids && !ids->empty() && read_stage_log(log, name).find_entry(ids->front().run) != nullptr) {
    OwnCommand& own = own_commands_[name];
    own.id = ids->front().run;
    own.quorum_epoch = quorum_epoch;
    if (auto settings = find_stage_settings(log, name)) own.settings = std::move(settings);
    // Another old command may have arrived meanwhile.
    handle_change({{CommandKind::StageState, name}});
  }
  co_return ids;
}

Task<Result<CommandTime>> StageService::get_command_time(std::optional<ClusterTime> exact_time) {
  if (exact_time) co_return CommandTime{*exact_time};
  co_return co_await time_record_.estimate_time();
}

StageEntry StageService::make_entry(const StageRecord& stage, StageState state,
                                    CommandTime time) const {
  // The dashboard tells two commands apart by this time.
  if (time.source != TimeSource::Node && stage.state_change_time < time.time + max_command_lead)
    time.lower_bound = std::max(time.lower_bound, stage.state_change_time + 1us);
  return {.parents = get_stage_log(stage.log).get_heads(),
          .wall_time = get_wall_time_(),
          .command = {state, time, stage.state}};
}

Duration StageService::get_record_time() const {
  return std::max(get_wall_time_(), min_command_time);
}

}  // namespace voxcast
