#include "operator/stage_control.h"

#include <map>

#include <fmt/format.h>

#include "archive/stage_timeline.h"
#include "cluster/topology.h"
#include "control/control_routes.h"
#include "control/json_types.h"
#include "control/membership_view.h"
#include "control/stage_record.h"
#include "operator/cluster_status.h"
#include "operator/membership_change.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration confirmation_interval = 50ms;
// A node that was polling a dead control node hears of a change only after 3.5 s.
constexpr Duration confirmation_timeout = 6s;
constexpr Duration conflict_timeout = 10s;

struct CommandTime {
  ClusterTime time;
  bool is_current = true;  // Otherwise the cluster time may be any later one.
};

// Fails for a control node, and for a node that is not synchronized yet.
Task<Result<ClusterTime>> fetch_node_time(HttpClient& client, NodeRecord node) {
  const Result<nlohmann::json> status = co_await fetch_node_status(client, node);
  VOXCAST_CO_RETURN_IF_ERROR(status);
  const auto seconds = status->find("cluster_time_seconds");
  if (seconds == status->end())
    co_return make_error(ErrorCode::Unavailable, node.name + " has no cluster time");
  co_return ClusterTime(from_seconds(seconds->get<double>()));
}

// Returns a time during this call: going live then exposes no frame from before the command, and
// withholds none from after it. If no node has one, returns a time after the last capture, or zero.
Task<CommandTime> fetch_cluster_time(OperatorClient& client, const Membership& membership) {
  std::vector<Task<Result<ClusterTime>>> requests;
  for (const NodeRecord& node : membership.nodes)
    requests.push_back(fetch_node_time(client.get_http_client(), node));
  const auto times =
      co_await gather_results(client.get_timer(), std::move(requests), first_answer_quorum);
  ClusterTime latest_time;
  for (const Result<ClusterTime>& time : times) {
    if (time) latest_time = std::max(latest_time, *time);
  }
  if (latest_time != ClusterTime()) co_return CommandTime{latest_time};
  const Result<std::string> body =
      co_await client.call_control_node({control_routes::estimate_cluster_time});
  const Result<ClusterTime> estimate = body ? parse_json_value<ClusterTime>(*body) : body.error();
  co_return CommandTime{estimate ? *estimate : ClusterTime(), false};
}

const StageRecord* find_record_or_tombstone(const Membership& membership, const StageName& name) {
  for (const auto* stages : {&membership.stages, &membership.removed_stages}) {
    const auto stage = std::ranges::find(*stages, name, &StageRecord::name);
    if (stage != stages->end()) return &*stage;
  }
  return nullptr;
}

// Returns the time of the stage's record or tombstone, or zero if it has neither.
ClusterTime get_change_time(const Membership& membership, const StageName& name) {
  const StageRecord* stage = find_record_or_tombstone(membership, name);
  return stage != nullptr ? stage->state_change_time : ClusterTime();
}

Error make_overtaken_error(const Membership& membership, const StageName& name) {
  const StageRecord* stage = find_stage(membership, name);
  return make_error(
      ErrorCode::Conflict,
      fmt::format("another command has changed stage {}; its state is now {}", quote_text(name),
                  stage != nullptr ? get_stage_state_name(stage->state) : "removed"));
}

// Stores the state of stage, on condition that the stored one is still that of membership.
Task<Status> put_stage(OperatorClient& client, const Membership& membership, StageRecord stage,
                       CommandTime cluster_now) {
  const StageRecord* current = find_stage(membership, stage.name);
  ClusterTime expected_change_time = get_change_time(membership, stage.name);
  // Such a time would be later than every change that follows.
  if (current != nullptr && cluster_now.is_current &&
      has_future_change_time(*current, cluster_now.time)) {
    VOXCAST_CO_RETURN_IF_ERROR(
        co_await commit_change(client, control_routes::reset_stage_time,
                               format_membership_json(*current), [&](const Membership& stored) {
                                 return std::ranges::count(stored.stages, *current) == 0;
                               }));
    expected_change_time = ClusterTime();
  }
  stage.state_change_time = std::max(expected_change_time + 1us, cluster_now.time);
  // The archive assigns each interval to one show, and deletes it with that show.
  const StageRecord* previous = find_record_or_tombstone(membership, stage.name);
  if (previous != nullptr && stage.state == StageState::Live && cluster_now.is_current) {
    const ClusterTime live_time = find_earliest_live_time(*previous, stage.state_change_time);
    if (live_time > stage.state_change_time)
      co_await client.get_timer().sleep_for(live_time - stage.state_change_time);
    stage.state_change_time = live_time;
  }
  stage.has_estimated_time = !cluster_now.is_current;
  stage.state_changes.clear();
  const auto is_this_change = [&](const StageStateChange& change) {
    return change.time == stage.state_change_time && change.state == stage.state;
  };
  const auto is_stored = [&](const Membership& stored) {
    const StageRecord* record = find_stage(stored, stage.name);
    return record != nullptr && std::ranges::any_of(list_state_changes(*record), is_this_change);
  };
  const std::string body = format_membership_json(StageStateRequest{stage, expected_change_time});
  co_return co_await commit_change(client, control_routes::put_stage, body, is_stored);
}

// A node that does not know a stage yet is off air.
std::vector<NodeName> list_nodes_in_other_state(const nlohmann::json& nodes,
                                                const Membership& membership,
                                                const StageRecord& expected) {
  const std::map<NodeName, StageState> states = collect_node_states(expected.name, nodes);
  const auto must_serve_stage = [&](const nlohmann::json& node, const NodeName& name) {
    if (expected.state != StageState::Live || !node["is_ready"]) return false;
    const Role role = node["role"];
    return role == Role::Relay ||
           (role == Role::Encoder &&
            std::ranges::count(compute_assigned_stages(membership, name), expected.name) > 0);
  };
  std::vector<NodeName> names;
  for (const nlohmann::json& node : nodes) {
    const NodeName name = node["name"];
    if (states.contains(name) ? states.at(name) != expected.state : must_serve_stage(node, name))
      names.push_back(name);
  }
  return names;
}

// Returns the nodes' statuses once every reachable one applies the state of stage.
Task<Result<nlohmann::json>> wait_for_nodes(OperatorClient& client, const Membership& membership,
                                            const StageRecord& stage) {
  const TimePoint deadline = get_monotonic_time() + confirmation_timeout;
  while (true) {
    const bool is_last_attempt = get_monotonic_time() >= deadline;
    nlohmann::json nodes = co_await collect_node_statuses(client, membership.nodes);
    const std::vector<NodeName> pending_nodes = list_nodes_in_other_state(nodes, membership, stage);
    if (pending_nodes.empty()) co_return Result<nlohmann::json>(std::move(nodes));
    if (const Result<Membership> stored = co_await client.fetch_membership()) {
      const StageRecord* current = find_stage(*stored, stage.name);
      if (get_change_time(*stored, stage.name) > get_change_time(membership, stage.name) &&
          (current != nullptr ? current->state : StageState::Ended) != stage.state)
        co_return make_overtaken_error(*stored, stage.name);
    }
    if (is_last_attempt) {
      co_return make_error(
          ErrorCode::Timeout,
          fmt::format("the new state is stored, but these nodes do not apply it yet: {}",
                      fmt::join(pending_nodes, ", ")));
    }
    co_await client.get_timer().sleep_for(confirmation_interval);
  }
}

// An encoder and a relay that are partitioned off together can continue to serve viewers.
Status check_no_unreachable_path(const nlohmann::json& nodes) {
  std::map<Role, std::vector<NodeName>> names;
  for (const nlohmann::json& node : nodes) {
    if (!node["is_reachable"]) names[node["role"].get<Role>()].push_back(node["name"]);
  }
  if (!names.contains(Role::Encoder) || !names.contains(Role::Relay)) return {};
  return make_error(
      ErrorCode::Unavailable,
      fmt::format(
          "the new state is stored, but {} and {} are unreachable. If they are running, their "
          "viewers may still see the stage; stop its rigs to prevent that",
          fmt::join(names[Role::Encoder], ", "), fmt::join(names[Role::Relay], ", ")));
}

// A repeated off-air state is stored again, so that an earlier request to go live fails. A repeated
// Live would withhold the frames in flight, so it is stored only if a node has another state, as
// after a loss or rollback of etcd, if it is the initial state, which any restored change outranks,
// or if no node can confirm a state that has an estimated time.
Task<bool> needs_state_change(OperatorClient& client, const Membership& membership,
                              const StageRecord& stage, StageState state) {
  if (state != StageState::Live || stage.state != state || stage.state_change_time == ClusterTime())
    co_return true;
  const nlohmann::json nodes = co_await collect_node_statuses(client, membership.nodes);
  const auto node_states = collect_node_states(stage.name, nodes);
  if (node_states.empty()) co_return stage.has_estimated_time;
  co_return std::ranges::any_of(node_states,
                                [&](const auto& entry) { return entry.second != state; });
}

bool meets_condition(const StageRecord& stage, const StageCondition& condition) {
  if (!condition.allows_same_show) return stage.state_change_time == condition.expected_change_time;
  return std::ranges::none_of(list_state_changes(stage), [&](const StageStateChange& change) {
    return change.state == StageState::Ended && change.time > condition.expected_change_time &&
           change.time < stage.state_change_time;
  });
}

// Returns the membership that the change was based on, with the new state.
Task<Result<Membership>> store_stage_state(OperatorClient& client, StageName name, StageState state,
                                           std::optional<StageCondition> condition) {
  const TimePoint start_time = get_monotonic_time();
  Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  while (true) {
    const auto current = std::ranges::find(membership->stages, name, &StageRecord::name);
    if (current == membership->stages.end())
      co_return make_error(ErrorCode::NotFound,
                           fmt::format("the cluster has no stage {}", quote_text(name)));
    const bool holds_live_stage = state == StageState::Hold && current->state == StageState::Live;
    if (condition && !meets_condition(*current, *condition) && !holds_live_stage) {
      if (current->state == state) co_return membership;
      co_return make_overtaken_error(*membership, name);
    }
    const bool is_needed = co_await needs_state_change(client, *membership, *current, state);
    if (!is_needed) co_return membership;
    StageRecord stage = *current;
    stage.state = state;
    const CommandTime cluster_now = co_await fetch_cluster_time(client, *membership);
    const ClusterTime cluster_start_time = cluster_now.time - (get_monotonic_time() - start_time);
    const Status status = co_await put_stage(client, *membership, stage, cluster_now);
    current->state = state;
    if (status) co_return membership;
    if (status.error().code != ErrorCode::Conflict) co_return status.error();

    membership = co_await fetch_membership_with_retries(client);
    VOXCAST_CO_RETURN_IF_ERROR(membership);
    // The command is repeated after a change of the settings, after a node has restored an earlier
    // change, and to take a stage off air.
    const StageRecord* other = find_stage(*membership, name);
    if (other != nullptr && other->state != state && other->state != StageState::Live &&
        other->state_change_time > std::max(stage.state_change_time, cluster_start_time))
      co_return make_overtaken_error(*membership, name);
    if (get_monotonic_time() >= start_time + conflict_timeout) co_return status.error();
  }
}

Task<Status> confirm_stage_state(OperatorClient& client, const Membership& membership,
                                 StageName name) {
  const StageRecord& stage = *find_stage(membership, name);
  const Result<nlohmann::json> nodes = co_await wait_for_nodes(client, membership, stage);
  VOXCAST_CO_RETURN_IF_ERROR(nodes);
  co_return stage.state == StageState::Live ? Status() : check_no_unreachable_path(*nodes);
}

Task<Status> commit_stage_removal(OperatorClient& client, StageName name) {
  co_return co_await commit_change(
      client, control_routes::remove_stage, name,
      [&](const Membership& stored) { return find_stage(stored, name) == nullptr; });
}

}  // namespace

Task<Status> set_stage_state(OperatorClient& client, StageName name, StageState state,
                             std::optional<StageCondition> condition) {
  const Result<Membership> membership = co_await store_stage_state(client, name, state, condition);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  co_return co_await confirm_stage_state(client, *membership, name);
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
  Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  const StageRecord* current = find_stage(*membership, stage.name);
  const CommandTime cluster_now = co_await fetch_cluster_time(client, *membership);
  if (current != nullptr) {
    // Equal settings are dated too, or a node could restore earlier ones to a rebuilt etcd.
    stage.settings_change_time = cluster_now.time;
    stage.has_estimated_time = !cluster_now.is_current;
    const auto is_stored = [&](const Membership& stored) {
      const StageRecord* record = find_stage(stored, stage.name);
      return record != nullptr && has_same_settings(*record, stage);
    };
    const TimePoint deadline = get_monotonic_time() + conflict_timeout;
    while (true) {
      const Status status = co_await commit_change(client, control_routes::put_stage_settings,
                                                   format_membership_json(stage), is_stored);
      if (status || status.error().code != ErrorCode::Conflict || get_monotonic_time() >= deadline)
        co_return status;
    }
  }
  VOXCAST_CO_RETURN_IF_ERROR(co_await put_stage(client, *membership, stage, cluster_now));
  std::vector<StageRecord>& stages = membership->stages;
  stages.insert(std::ranges::lower_bound(stages, stage.name, {}, &StageRecord::name), stage);
  VOXCAST_CO_RETURN_IF_ERROR(co_await wait_for_nodes(client, *membership, stage));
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
    // A removal alone is dated directly after the last change, which precedes the recording.
    VOXCAST_CO_RETURN_IF_ERROR(
        co_await store_stage_state(client, stage.name, StageState::Ended, std::nullopt));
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
