#include "harness/simulator/simulated_operator.h"

#include "cluster/topology.h"
#include "control/control_routes.h"
#include "harness/simulator/roles/role_process.h"

namespace voxcast::simulation {
namespace {

constexpr Duration poll_interval = 50ms;
constexpr Duration request_timeout = 1s;

// Returns null for a control node, and for one that is stopped.
const RoleProcess* find_role_process(const SimulatedNode& node) {
  return dynamic_cast<const RoleProcess*>(node.endpoint.get_process());
}

}  // namespace

SimulatedOperator::SimulatedOperator(Kernel& kernel, Fabric& fabric,
                                     const SimulatedCluster& cluster)
    : cluster_(cluster),
      machine_(kernel, LocalClock()),
      endpoint_(fabric, machine_, {.name = "operator", .role = Role::Operator}),
      control_addresses_(
          get_node_addresses(fabric.plan, fabric.plan.get_node_indices(Role::Control))),
      stage_(*find_stage(cluster.get_nodes().front()->environment.initial_membership,
                         fabric.plan.stages.front().name)) {
  endpoint_.start_process(std::make_unique<Process>(endpoint_));
  for (const EventOccurrence& event : fabric.plan.events) {
    if (event.spec.kind != EventKind::StageHold) continue;
    commands_.push_back({event.interval.begin, StageState::Hold});
    commands_.push_back({event.interval.end, StageState::Live});
  }
}

RunTime SimulatedOperator::get_next_time() const {
  return commands_.empty() ? infinite_run_time : std::max(commands_.front().time, poll_time_);
}

void SimulatedOperator::advance_command(RunTime now) {
  poll_time_ = now + poll_interval;
  const StageState state = commands_.front().state;
  if (state == StageState::Live) {
    holds_.back().confirmed.end = std::min(holds_.back().confirmed.end, now);
  } else if (holds_.empty() || holds_.back().interval.end <= now) {
    holds_.push_back({.interval = {now}});
  }
  if (!is_stored_) {
    if (!is_request_pending_) send_request(state);
  } else if (is_applied(state)) {
    (state == StageState::Live ? holds_.back().interval.end : holds_.back().confirmed.begin) = now;
    commands_.pop_front();
    request_body_.clear();
    is_stored_ = false;
  }
}

void SimulatedOperator::send_request(StageState state) {
  if (request_body_.empty()) {
    std::optional<ClusterTime> cluster_now;
    for (const auto& node : cluster_.get_nodes()) {
      if (const RoleProcess* process = find_role_process(*node))
        cluster_now = std::max(cluster_now, process->find_cluster_time());
    }
    if (!cluster_now) return;
    const ClusterTime expected_change_time = stage_.state_change_time;
    stage_.state = state;
    stage_.state_change_time = std::max(expected_change_time + 1us, *cluster_now);
    request_body_ = format_membership_json(StageStateRequest{stage_, expected_change_time});
  }
  is_request_pending_ = true;
  endpoint_.get_process()->http.send_request(
      control_addresses_[request_count_++ % control_addresses_.size()], Role::Control,
      {.method = "POST", .target = control_routes::put_stage, .body = request_body_},
      request_timeout, [this](TimePoint, const Result<HttpResponse>& response) {
        is_request_pending_ = false;
        is_stored_ = response && response->status == 200;
      });
  machine_.update_alarm();
}

// A node that does not run the stage is off air.
bool SimulatedOperator::is_applied(StageState state) const {
  return std::ranges::all_of(cluster_.get_nodes(), [&](const auto& node) {
    const RoleProcess* process = find_role_process(*node);
    return process == nullptr || process->find_stage_state(stage_.name).value_or(state) == state;
  });
}

}  // namespace voxcast::simulation
