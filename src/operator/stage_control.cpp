#include "operator/stage_control.h"

#include <algorithm>
#include <array>
#include <map>

#include <fmt/format.h>

#include "archive/stage_timeline.h"
#include "cluster/topology.h"
#include "control/json_types.h"
#include "control/log/stage_log.h"
#include "control/stage_record.h"
#include "control/stage_routes.h"
#include "operator/cluster_status.h"
#include "operator/command_confirmation.h"
#include "operator/membership_change.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration retry_interval = 100ms;
// A node that was polling a dead control node hears of a change only after 3.5 s.
constexpr Duration confirmation_timeout = 6s;
constexpr Duration storage_timeout = 10s;
// A control node repeats its Live within this time after an older command has blocked it.
constexpr Duration repetition_timeout = 1s;
// Of each role, in the first round of requests for the cluster time.
constexpr int max_time_source_count = 4;

struct StoredCommand {
  Membership membership;  // From before the command.
  CommandId id;
};

// Fails for a node that is not synchronized yet.
Task<Result<ClusterTime>> fetch_node_time(HttpClient& client, NodeRecord node) {
  const Result<nlohmann::json> status = co_await fetch_node_status(client, node);
  VOXCAST_CO_RETURN_IF_ERROR(status);
  const auto seconds = status->find("cluster_time_seconds");
  if (seconds == status->end())
    co_return make_error(ErrorCode::Unavailable, node.name + " has no cluster time");
  co_return ClusterTime(from_seconds(seconds->get<double>()));
}

// Returns a time during this call, unless no node has one: going live then exposes no frame from
// before the command, and withholds none from after it.
Task<std::optional<ClusterTime>> fetch_cluster_time(OperatorClient& client,
                                                    const Membership& membership) {
  std::array<std::vector<NodeRecord>, 2> rounds;
  std::map<Role, int> counts;
  for (const NodeRecord& node : membership.nodes) {
    if (node.role != Role::Control)
      rounds[++counts[node.role] > max_time_source_count].push_back(node);
  }
  std::optional<ClusterTime> latest_time;
  for (const std::vector<NodeRecord>& nodes : rounds) {
    if (latest_time || nodes.empty()) break;
    std::vector<Task<Result<ClusterTime>>> requests;
    requests.reserve(nodes.size());
    for (const NodeRecord& node : nodes)
      requests.push_back(fetch_node_time(client.get_http_client(), node));
    const auto times =
        co_await gather_results(client.get_timer(), std::move(requests), first_answer_quorum);
    for (const Result<ClusterTime>& time : times) {
      if (time) latest_time = std::max(latest_time, std::optional(*time));
    }
  }
  co_return latest_time;
}

Task<Result<stage_routes::StageReading>> read_stage(OperatorClient& client, StageName name) {
  co_return parse_fields<stage_routes::StageReading>(
      co_await client.call_control_node({stage_routes::read_stage, std::move(name)}));
}

Error make_overtaken_error(const StageName& name, StageState state) {
  return make_error(ErrorCode::Conflict,
                    fmt::format("another command has changed stage {}; its state is now {}",
                                quote_text(name), get_stage_state_name(state)));
}

// The archive assigns each interval to one show, and deletes it with that show.
Task<ClusterTime> wait_for_live_time(OperatorClient& client, StageRecord stage, ClusterTime time) {
  const ClusterTime live_time = find_earliest_live_time(stage, time);
  if (live_time > time) co_await client.get_timer().sleep_for(live_time - time);
  co_return live_time;
}

// A repeated off-air state is stored again, so that an earlier request to go live fails. A repeated
// Live would withhold the frames in flight, so it is stored only if that has a purpose.
bool needs_command(const StageRecord& stage, StageState state, std::optional<ClusterTime> time) {
  const StageLog& log = get_stage_log(stage.log);
  if (state != StageState::Live || stage.state != state || log.get_heads().size() != 1) return true;
  // Another store's command would override an initial state, and only a command's author repeats
  // it.
  const StageEntry& entry = *log.find_command_in_force();
  if (entry.command.kind != StageCommandKind::Change) return true;
  return time ? stage.state_change_time > *time + max_command_lead : !entry.has_exact_time();
}

bool meets_condition(const StageRecord& stage, const StageCondition& condition) {
  if (!condition.allows_same_show) return stage.state_change_time == condition.expected_change_time;
  return std::ranges::none_of(get_stage_log(stage.log).get_entries(), [&](const StageEntry& entry) {
    const ClusterTime time = entry.command.time.lower_bound;
    return entry.command.state == StageState::Ended && time > condition.expected_change_time &&
           time < stage.state_change_time;
  });
}

// A request is repeated after a node has restored an earlier command, and to take a stage off air.
// start_time is the control node's wall time at the first attempt.
bool is_overtaken(const stage_routes::StageRequest& request, const StageRecord& stage,
                  Duration start_time) {
  const StageEntry* entry = get_stage_log(stage.log).find_command_in_force();
  if (entry == nullptr || entry->is_live() || entry->command.state == request.state ||
      std::ranges::count(request.parents, entry->id) > 0)
    return false;
  return entry->wall_time >= start_time ||
         std::ranges::find_first_of(entry->parents, request.parents) != entry->parents.end();
}

// The answer to request may have been lost.
const StageEntry* find_own_command(const stage_routes::StageRequest& request,
                                   const StageRecord& stage) {
  for (const StageEntry& entry : get_stage_log(stage.log).get_entries()) {
    if (entry.parents == request.parents && entry.command.state == request.state &&
        request.time == entry.command.time.time)
      return &entry;
  }
  return nullptr;
}

// Gives a stage one new state. Each attempt has a new time, so a stalled one dates no show.
class StateChange {
 public:
  StateChange(OperatorClient& client, StageName name, StageState state,
              std::optional<StageCondition> condition)
      : client_(client), request_{std::move(name), state}, condition_(condition) {}

  Task<Result<StoredCommand>> store_command() {
    std::optional<Error> last_error;
    while (true) {
      Result<Membership> membership = co_await fetch_membership_with_retries(client_);
      if (!membership && !last_error) co_return membership.error();
      if (membership) {
        const Result<CommandId> id = co_await attempt_change(*membership);
        if (id) co_return StoredCommand{*std::move(membership), *id};
        if (!may_retry_) co_return id.error();
        last_error = id.error();
      }
      if (get_monotonic_time() >= start_time_ + storage_timeout) break;
      co_await client_.get_timer().sleep_for(retry_interval);
    }
    if (last_error->code != ErrorCode::Unavailable) co_return *last_error;
    co_return make_error(
        ErrorCode::Unavailable,
        "etcd did not confirm the change, which may still take effect: " + last_error->message);
  }

 private:
  Task<Result<CommandId>> attempt_change(const Membership& membership) {
    may_retry_ = false;
    const StageRecord* stage = find_stage(membership, request_.stage);
    if (stage == nullptr) {
      co_return make_error(ErrorCode::NotFound,
                           fmt::format("the cluster has no stage {}", quote_text(request_.stage)));
    }
    const StageLog& log = get_stage_log(stage->log);
    if (control_start_time_) {
      if (const StageEntry* entry = find_own_command(request_, *stage))
        co_return CommandId{entry->id, 1};
      if (is_overtaken(request_, *stage, *control_start_time_))
        co_return make_overtaken_error(stage->name, stage->state);
    }
    const StageEntry* current = log.find_command_in_force();
    const CommandId current_id{current != nullptr ? current->id : 0, current != nullptr};
    const bool holds_live_stage =
        request_.state == StageState::Hold && stage->state == StageState::Live;
    if (condition_ && !meets_condition(*stage, *condition_) && !holds_live_stage) {
      if (stage->state == request_.state) co_return current_id;
      co_return make_overtaken_error(stage->name, stage->state);
    }
    std::optional<ClusterTime> time = co_await fetch_cluster_time(client_, membership);
    if (!needs_command(*stage, request_.state, time)) co_return current_id;
    if (time && request_.state == StageState::Live)
      time = co_await wait_for_live_time(client_, *stage, *time);
    co_return co_await send_request(log.get_heads(), time);
  }

  Task<Result<CommandId>> send_request(std::vector<StageCommandId> parents,
                                       std::optional<ClusterTime> time) {
    const TimePoint expiry_time =
        std::min({get_monotonic_time() + validity_, start_time_ + storage_timeout,
                  condition_ ? condition_->deadline : no_timeout});
    validity_ *= 2;  // A slow control node accepts a later attempt.
    const auto reading = co_await read_stage(client_, request_.stage);
    may_retry_ = true;
    VOXCAST_CO_RETURN_IF_ERROR(reading);
    const TimePoint now = get_monotonic_time();
    if (!control_start_time_) control_start_time_ = reading->now.time - (now - start_time_);
    if (request_.state == StageState::Live && condition_ && now >= condition_->deadline) {
      may_retry_ = false;
      co_return make_error(ErrorCode::Conflict, "the request to go live has missed its deadline");
    }
    request_.parents = std::move(parents);
    request_.time = time;
    request_.deadline = {reading->now.run_id, reading->now.time + (expiry_time - now)};
    const Result<CommandId> id = parse_fields<CommandId>(co_await client_.call_control_node(
        {stage_routes::change_state, serialize_fields(request_)}));
    may_retry_ = !id && (id.error().code == ErrorCode::Conflict ||
                         id.error().code == ErrorCode::Unavailable);
    co_return id;
  }

  OperatorClient& client_;
  stage_routes::StageRequest request_;
  std::optional<StageCondition> condition_;
  TimePoint start_time_ = get_monotonic_time();
  std::optional<Duration> control_start_time_;  // start_time_ on the control node's wall clock.
  Duration validity_ = max_startup_duration;    // Of the next request to go live.
  bool may_retry_ = false;
};

// Returns the nodes that do not answer, once all others of nodes have the command.
Task<Result<std::vector<NodeRecord>>> wait_for_nodes(OperatorClient& client,
                                                     const Membership& membership,
                                                     std::vector<NodeRecord> nodes, CommandId id) {
  const TimePoint deadline = get_monotonic_time() + confirmation_timeout;
  std::vector<NodeRecord> unreachable_nodes;
  while (!nodes.empty() && get_monotonic_time() < deadline) {
    Confirmation confirmation = co_await confirm_command(
        client.get_http_client(), client.get_timer(), membership, std::move(nodes), id);
    std::ranges::move(confirmation.unreachable_nodes, std::back_inserter(unreachable_nodes));
    nodes = std::move(confirmation.pending_nodes);
  }
  if (nodes.empty()) co_return unreachable_nodes;
  std::vector<NodeName> names;
  std::ranges::transform(nodes, std::back_inserter(names), &NodeRecord::name);
  co_return make_error(
      ErrorCode::Timeout,
      fmt::format("the new state is stored, but these nodes do not apply it yet: {}",
                  fmt::join(names, ", ")));
}

std::vector<NodeRecord> select_nodes(const Membership& membership, const auto& predicate) {
  std::vector<NodeRecord> nodes;
  std::ranges::copy_if(membership.nodes, std::back_inserter(nodes), predicate);
  return nodes;
}

bool carries_media(const NodeRecord& node) {
  return node.role == Role::Encoder || node.role == Role::Relay;
}

// An encoder and a relay that are partitioned off together can continue to serve viewers. An
// encoder of another stage takes over only with a rig, which would pass the command on to it.
Task<Status> check_no_unreachable_path(OperatorClient& client, const StoredCommand& command,
                                       StageName name, std::vector<NodeRecord> unreachable_nodes) {
  std::map<Role, std::vector<NodeName>> names;
  for (const NodeRecord& node : unreachable_nodes) names[node.role].push_back(node.name);
  if (!names.contains(Role::Encoder) || !names.contains(Role::Relay)) co_return Status();
  const auto is_assigned = [&](const NodeName& encoder) {
    return std::ranges::count(compute_assigned_stages(command.membership, encoder), name) > 0;
  };
  if (std::ranges::none_of(names[Role::Encoder], is_assigned)) {
    const auto is_rig = [&](const NodeRecord& node) {
      return node.role == Role::Rig && node.stage == name;
    };
    const auto unreachable_rigs = co_await wait_for_nodes(
        client, command.membership, select_nodes(command.membership, is_rig), command.id);
    if (unreachable_rigs && unreachable_rigs->empty()) co_return Status();
  }
  co_return make_error(
      ErrorCode::Unavailable,
      fmt::format(
          "the new state is stored, but {} and {} are unreachable. If they are running, their "
          "viewers may still see the stage; stop its rigs to prevent that",
          fmt::join(names[Role::Encoder], ", "), fmt::join(names[Role::Relay], ", ")));
}

// A node that has the command may also have returned another one to the store.
Task<Status> check_state_in_force(OperatorClient& client, StageName name, StageState state) {
  const TimePoint deadline = get_monotonic_time() + repetition_timeout;
  while (true) {
    auto reading = co_await read_stage(client, name);
    if (!reading) co_return Status();
    const StageLog log(std::move(reading->entries));
    const StageEntry* entry = log.find_command_in_force();
    if (entry == nullptr || entry->command.state == state) co_return Status();
    if (log.find_blocked_live_command() == nullptr || get_monotonic_time() >= deadline)
      co_return make_overtaken_error(name, entry->command.state);
    co_await client.get_timer().sleep_for(retry_interval);
  }
}

Task<Status> commit_stage_removal(OperatorClient& client, StageName name) {
  co_return co_await commit_change(
      client, stage_routes::remove_stage, name,
      [&](const Membership& stored) { return find_stage(stored, name) == nullptr; });
}

}  // namespace

Task<Status> set_stage_state(OperatorClient& client, StageName name, StageState state,
                             std::optional<StageCondition> condition) {
  StateChange change(client, name, state, condition);
  const Result<StoredCommand> command = co_await change.store_command();
  VOXCAST_CO_RETURN_IF_ERROR(command);
  const auto unreachable_nodes = co_await wait_for_nodes(
      client, command->membership, select_nodes(command->membership, carries_media), command->id);
  VOXCAST_CO_RETURN_IF_ERROR(co_await check_state_in_force(client, name, state));
  VOXCAST_CO_RETURN_IF_ERROR(unreachable_nodes);
  if (state == StageState::Live) co_return Status();
  co_return co_await check_no_unreachable_path(client, *command, name, *unreachable_nodes);
}

Task<Status> remove_stage(OperatorClient& client, StageName name) {
  const Status status = co_await set_stage_state(client, name, StageState::Ended);
  if (status) co_return co_await commit_stage_removal(client, name);
  if (status.error().code == ErrorCode::NotFound) co_return status;
  co_return make_error(status.error().code,
                       "the stage is not removed, since the end of its show is unconfirmed: " +
                           status.error().message);
}

Task<Status> apply_stage_settings(OperatorClient& client, StageRecord stage) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_stage_name(stage.name));
  const Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  std::optional<ClusterTime> time = co_await fetch_cluster_time(client, *membership);
  const auto removed =
      std::ranges::find(membership->removed_stages, stage.name, &StageRecord::name);
  if (time && removed != membership->removed_stages.end() && stage.state == StageState::Live)
    time = co_await wait_for_live_time(client, *removed, *time);
  stage.log = {};
  const HttpCall call{stage_routes::put_stage, fmt::format("[{},{}]", format_membership_json(stage),
                                                           time ? dump_json(*time) : "null")};
  // Equal settings are stored too, or a node could restore earlier ones to a rebuilt etcd.
  const TimePoint deadline = get_monotonic_time() + storage_timeout;
  Result<std::string> answer = co_await client.call_control_node(call);
  while (!answer && answer.error().code == ErrorCode::Unavailable &&
         get_monotonic_time() < deadline) {
    co_await client.get_timer().sleep_for(retry_interval);
    answer = co_await client.call_control_node(call);
  }
  const auto ids = parse_fields<std::vector<CommandId>>(answer);
  VOXCAST_CO_RETURN_IF_ERROR(ids);
  if (find_stage(*membership, stage.name) != nullptr) co_return Status();
  std::vector<NodeRecord> nodes = select_nodes(*membership, carries_media);
  for (const CommandId id : *ids) {
    const auto unreachable_nodes = co_await wait_for_nodes(client, *membership, nodes, id);
    VOXCAST_CO_RETURN_IF_ERROR(unreachable_nodes);
    for (const NodeRecord& node : *unreachable_nodes) std::erase(nodes, node);
  }
  co_return Status();
}

Task<Status> apply_configured_membership(OperatorClient& client) {
  const Result<Membership> current = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(current);
  const Membership configured = make_initial_membership(client.get_config());
  for (const NodeRecord& node : current->nodes) {
    if (find_node(configured, node.name) != nullptr) continue;
    VOXCAST_CO_RETURN_IF_ERROR(co_await remove_node(client, node.name));
  }
  for (const StageRecord& stage : current->stages) {
    if (find_stage(configured, stage.name) != nullptr) continue;
    StateChange end(client, stage.name, StageState::Ended, std::nullopt);
    VOXCAST_CO_RETURN_IF_ERROR(co_await end.store_command());
    VOXCAST_CO_RETURN_IF_ERROR(co_await commit_stage_removal(client, stage.name));
  }
  for (const StageRecord& stage : configured.stages) {
    const StageRecord* stored = find_stage(*current, stage.name);
    if (stored != nullptr && has_same_settings(*stored, stage)) continue;
    VOXCAST_CO_RETURN_IF_ERROR(co_await apply_stage_settings(client, stage));
  }
  co_return Status();
}

}  // namespace voxcast
