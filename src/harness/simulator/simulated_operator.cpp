#include "harness/simulator/simulated_operator.h"

#include "control/log/stage_log.h"
#include "harness/simulator/roles/role_process.h"

namespace voxcast::simulation {
namespace {

constexpr Duration poll_interval = 50ms;
constexpr Duration request_timeout = 1s;
constexpr Duration repetition_delay = 2s;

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
      stage_(fabric.plan.stages.front().name) {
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
    holds_.back().issued.end = holds_.back().confirmed.end =
        std::min(holds_.back().confirmed.end, now);
  } else if (holds_.empty() || holds_.back().interval.end <= now) {
    holds_.push_back({.interval = {now}});
  }
  if (!stored_time_) {
    if (!is_request_pending_) send_request(state);
    return;
  }
  HoldRecord& hold = holds_.back();
  const auto [applied_count, other_count] = count_nodes(state);
  RunTime& issue_time = state == StageState::Live ? hold.live_time : hold.issued.begin;
  if (applied_count > 0) issue_time = std::min(issue_time, now);
  if (other_count == 0) {
    (state == StageState::Live ? hold.interval.end : hold.confirmed.begin) = now;
    commands_.pop_front();
  }
  if (other_count == 0 || (applied_count == 0 && now >= *stored_time_ + repetition_delay))
    stored_time_.reset();
}

void SimulatedOperator::send_request(StageState state) {
  std::optional<ClusterTime> cluster_now;
  for (const auto& node : cluster_.get_nodes()) {
    if (const RoleProcess* process = find_role_process(*node))
      cluster_now = std::max(cluster_now, process->find_cluster_time());
  }
  is_request_pending_ = true;
  call_control_node(stage_routes::read_stage, stage_, [=, this](const Result<std::string>& body) {
    auto reading = parse_fields<stage_routes::StageReading>(body);
    is_request_pending_ = reading.has_value();
    if (!reading) return;
    const stage_routes::StageRequest request{
        stage_,
        state,
        StageLog(std::move(reading->entries)).get_heads(),
        cluster_now,
        {reading->now.run_id, reading->now.time + request_timeout}};
    call_control_node(stage_routes::change_state, serialize_fields(request),
                      [this](const Result<std::string>& answer) {
                        is_request_pending_ = false;
                        if (answer) stored_time_ = poll_time_;
                      });
  });
  machine_.update_alarm();
}

void SimulatedOperator::call_control_node(const char* target, std::string body,
                                          std::function<void(Result<std::string>)> handle_answer) {
  endpoint_.get_process()->http.send_request(
      control_addresses_[failure_count_ % control_addresses_.size()], Role::Control,
      {.method = "POST", .target = target, .body = std::move(body)}, request_timeout,
      [this, handle_answer = std::move(handle_answer)](TimePoint,
                                                       const Result<HttpResponse>& response) {
        if (response && response->status == 200) return handle_answer(response->body);
        ++failure_count_;
        handle_answer(
            make_error(ErrorCode::Unavailable, "the control node has refused the request"));
      });
}

std::pair<int, int> SimulatedOperator::count_nodes(StageState state) const {
  std::pair<int, int> counts;
  for (const auto& node : cluster_.get_nodes()) {
    const RoleProcess* process = find_role_process(*node);
    // A node that does not run the stage is off air.
    if (const auto applied = process != nullptr ? process->find_stage_state(stage_) : std::nullopt)
      ++(applied == state ? counts.first : counts.second);
  }
  return counts;
}

}  // namespace voxcast::simulation
