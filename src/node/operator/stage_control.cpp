#include "node/operator/stage_control.h"

#include <map>

#include <fmt/format.h>

#include "cluster/control/control_routes.h"
#include "cluster/control/json_types.h"
#include "cluster/control/membership_view.h"
#include "cluster/topology.h"
#include "node/operator/cluster_status.h"
#include "node/operator/membership_change.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration confirmation_interval = 50ms;
// A node that was polling a dead control node hears of a change only after 3.5 s.
constexpr Duration confirmation_timeout = 6s;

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
// withholds none from after it.
Task<ClusterTime> fetch_cluster_time(OperatorClient& client, const Membership& membership) {
  std::vector<Task<Result<ClusterTime>>> requests;
  for (const NodeRecord& node : membership.nodes)
    requests.push_back(fetch_node_time(client.get_http_client(), node));
  const auto times =
      co_await gather_results(client.get_timer(), std::move(requests), first_answer_quorum);
  ClusterTime latest_time;
  for (const Result<ClusterTime>& time : times) {
    if (time) latest_time = std::max(latest_time, *time);
  }
  co_return latest_time;
}

Task<Status> put_stage(OperatorClient& client, const Membership& membership, StageRecord stage) {
  const ClusterTime cluster_now = co_await fetch_cluster_time(client, membership);
  const StageRecord* current = find_stage(membership, stage.name);
  // Such a time would be later than every change that follows.
  if (current != nullptr && cluster_now != ClusterTime() &&
      has_future_change_time(*current, cluster_now)) {
    VOXCAST_CO_RETURN_IF_ERROR(
        co_await commit_change(client, control_routes::reset_stage_time,
                               format_membership_json(*current), [&](const Membership& stored) {
                                 return std::ranges::count(stored.stages, *current) == 0;
                               }));
    stage.state_change_time = ClusterTime();
  }
  stage.state_change_time = std::max(stage.state_change_time + 1us, cluster_now);
  const auto is_stored = [&](const Membership& stored) {
    return std::ranges::any_of(stored.stages, [&](StageRecord other) {
      // The control node raises the time above that of a tombstone.
      other.state_change_time = std::min(other.state_change_time, stage.state_change_time);
      return other == stage;
    });
  };
  co_return co_await commit_change(client, control_routes::put_stage, format_membership_json(stage),
                                   is_stored);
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

// Returns the membership after the change.
Task<Result<Membership>> store_stage_state(OperatorClient& client, StageName name,
                                           StageState state) {
  Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  const auto current = std::ranges::find(membership->stages, name, &StageRecord::name);
  if (current == membership->stages.end())
    co_return make_error(ErrorCode::NotFound,
                         fmt::format("the cluster has no stage {}", quote_text(name)));
  StageRecord stage = *current;
  stage.state = state;
  // After a loss or rollback of etcd, the nodes may hold a later state than the stored one.
  bool is_changed = stage != *current;
  if (!is_changed) {
    const nlohmann::json nodes = co_await collect_node_statuses(client, membership->nodes);
    is_changed = std::ranges::any_of(collect_node_states(name, nodes),
                                     [&](const auto& entry) { return entry.second != state; });
  }
  if (is_changed) VOXCAST_CO_RETURN_IF_ERROR(co_await put_stage(client, *membership, stage));
  *current = stage;
  co_return membership;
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

Task<Status> set_stage_state(OperatorClient& client, StageName name, StageState state) {
  const Result<Membership> membership = co_await store_stage_state(client, name, state);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  co_return co_await confirm_stage_state(client, *membership, name);
}

Task<Result<StageRemoval>> remove_stage(OperatorClient& client, StageName name) {
  const Result<Membership> membership = co_await store_stage_state(client, name, StageState::Ended);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  const Status confirmation = co_await confirm_stage_state(client, *membership, name);
  VOXCAST_CO_RETURN_IF_ERROR(co_await commit_stage_removal(client, name));
  co_return StageRemoval{confirmation};
}

Task<Status> apply_stage_settings(OperatorClient& client, StageRecord stage) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_stage_name(stage.name));
  Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  const StageRecord* current = find_stage(*membership, stage.name);
  if (current != nullptr) {
    stage.state = current->state;
    stage.state_change_time = current->state_change_time;
    if (stage == *current) co_return Status();
    // The write repeats the state. After a loss of etcd only the nodes know it, and if they
    // disagree, the stage stays off air.
    const nlohmann::json nodes = co_await collect_node_statuses(client, membership->nodes);
    for (const auto& [name, state] : collect_node_states(stage.name, nodes)) {
      stage.state = state;
      if (state != StageState::Live) break;
    }
  }
  VOXCAST_CO_RETURN_IF_ERROR(co_await put_stage(client, *membership, stage));
  if (current == nullptr) {
    std::vector<StageRecord>& stages = membership->stages;
    stages.insert(std::ranges::lower_bound(stages, stage.name, {}, &StageRecord::name), stage);
  }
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
    VOXCAST_CO_RETURN_IF_ERROR(co_await commit_stage_removal(client, stage.name));
  }
  for (const StageRecord& stage : configured.stages)
    VOXCAST_CO_RETURN_IF_ERROR(co_await apply_stage_settings(client, stage));
  co_return Status();
}

}  // namespace voxcast
