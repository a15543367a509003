#include "node/operator/stage_control.h"

#include <map>

#include <fmt/format.h>

#include "cluster/control/control_routes.h"
#include "cluster/control/json_types.h"
#include "cluster/topology.h"
#include "node/operator/cluster_status.h"

namespace voxcast {
namespace {

constexpr Duration confirmation_interval = 50ms;
constexpr int max_confirmation_count = 60;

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
    requests.push_back(fetch_node_time(client.get_network(), node));
  const auto times =
      co_await gather_results(client.get_timer(), std::move(requests), first_answer_quorum);
  ClusterTime latest_time;
  for (const Result<ClusterTime>& time : times) {
    if (time) latest_time = std::max(latest_time, *time);
  }
  co_return latest_time;
}

Task<Status> put_stage(OperatorClient& client, const Membership& membership, StageRecord stage) {
  stage.state_change_time =
      std::max(stage.state_change_time + 1us, co_await fetch_cluster_time(client, membership));
  co_return co_await client.change_membership(control_routes::put_stage,
                                              format_membership_json(stage));
}

std::vector<NodeName> list_nodes_in_other_state(const nlohmann::json& nodes,
                                                const StageRecord& expected) {
  std::vector<NodeName> names;
  for (const auto& [name, state] : collect_node_states(expected.name, nodes)) {
    if (state != expected.state) names.push_back(name);
  }
  return names;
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

}  // namespace

Task<Status> set_stage_state(OperatorClient& client, StageName name, StageState state) {
  const Result<Membership> membership = co_await client.fetch_membership();
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  const StageRecord* current = find_stage(*membership, name);
  if (current == nullptr)
    co_return make_error(ErrorCode::NotFound, fmt::format("the cluster has no stage {:?}", name));
  StageRecord stage = *current;
  stage.state = state;
  // After a loss or rollback of etcd, the nodes may hold a later state than the stored one.
  bool is_changed = stage != *current;
  if (!is_changed) {
    const nlohmann::json nodes = co_await collect_node_statuses(client, membership->nodes);
    is_changed = !list_nodes_in_other_state(nodes, stage).empty();
  }
  if (is_changed) VOXCAST_CO_RETURN_IF_ERROR(co_await put_stage(client, *membership, stage));

  std::vector<NodeName> pending_nodes;
  for (int attempt = 0; attempt < max_confirmation_count; ++attempt) {
    const nlohmann::json nodes = co_await collect_node_statuses(client, membership->nodes);
    pending_nodes = list_nodes_in_other_state(nodes, stage);
    if (pending_nodes.empty()) {
      co_return state == StageState::Live ? Status() : check_no_unreachable_path(nodes);
    }
    co_await client.get_timer().sleep_for(confirmation_interval);
  }
  co_return make_error(
      ErrorCode::Timeout,
      fmt::format("the new state is stored, but these nodes do not apply it yet: {}",
                  fmt::join(pending_nodes, ", ")));
}

Task<Status> remove_stage(OperatorClient& client, StageName name) {
  const Status off_air_status = co_await set_stage_state(client, name, StageState::Ended);
  VOXCAST_CO_RETURN_IF_ERROR(co_await client.change_membership(control_routes::remove_stage, name));
  co_return off_air_status;
}

Task<Status> apply_stage_settings(OperatorClient& client, StageRecord stage) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_stage_name(stage.name));
  const Result<Membership> membership = co_await client.fetch_membership();
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  if (const StageRecord* current = find_stage(*membership, stage.name)) {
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
  co_return co_await put_stage(client, *membership, stage);
}

Task<Status> apply_configured_membership(OperatorClient& client) {
  const Result<Membership> current = co_await client.fetch_membership();
  VOXCAST_CO_RETURN_IF_ERROR(current);
  const Membership configured = make_initial_membership(client.get_config());
  for (const NodeRecord& node : current->nodes) {
    if (find_node(configured, node.name) != nullptr) continue;
    VOXCAST_CO_RETURN_IF_ERROR(
        co_await client.change_membership(control_routes::remove_node, node.name));
  }
  for (const StageRecord& stage : current->stages) {
    if (find_stage(configured, stage.name) != nullptr) continue;
    VOXCAST_CO_RETURN_IF_ERROR(
        co_await client.change_membership(control_routes::remove_stage, stage.name));
  }
  for (const StageRecord& stage : configured.stages)
    VOXCAST_CO_RETURN_IF_ERROR(co_await apply_stage_settings(client, stage));
  co_return Status();
}

}  // namespace voxcast
