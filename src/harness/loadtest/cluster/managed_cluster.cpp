#include "harness/loadtest/cluster/managed_cluster.h"

#include <csignal>

#include <spdlog/spdlog.h>

#include "harness/loadtest/cluster/process_inspection.h"
#include "harness/loadtest/harness_thread.h"
#include "harness/loadtest/rig/rig_player.h"

namespace voxcast {
namespace {

// Several times what 260 nodes need on a busy machine.
constexpr Duration start_timeout = 60s;

}  // namespace

ManagedCluster::ManagedCluster(const ClusterConfig& config, NetworkState& network,
                               CaptureSource& capture, ReplayStarter start_replay)
    : plan_(network.get_plan()),
      config_(config),
      network_(network),
      capture_(capture),
      start_replay_(std::move(start_replay)),
      processes_(config),
      nodes_(plan_.nodes.size()),
      monitor_(network) {}

ManagedCluster::~ManagedCluster() {
  for (int index = 0; index < std::ssize(nodes_); ++index)
    ManagedCluster::stop_node(index, EventKind::Crash);
}

Status ManagedCluster::start_all_nodes(const NodeDirectory& directory) {
  Result<NodeEnvironment> environment = NodeEnvironment::create(plan_, config_);
  VOXCAST_RETURN_IF_ERROR(environment);
  environment_ = std::move(*environment);
  if (plan_.scale.encoder_core_count || plan_.scale.relay_core_count) {
    cores_ = allocate_cores(plan_, available_cores_);
    VOXCAST_RETURN_IF_ERROR(set_process_affinity(cores_->shared_cores));
  }
  auto backbone = Backbone::start(config_, directory, network_);
  VOXCAST_RETURN_IF_ERROR(backbone);
  backbone_ = std::move(*backbone);
  for (int index = 0; index < std::ssize(nodes_); ++index)
    VOXCAST_RETURN_IF_ERROR(launch_process(index));
  return {};
}

Status ManagedCluster::start_rigs() {
  for (const int index : capture_.get_rig_node_indices())
    VOXCAST_RETURN_IF_ERROR(launch_process(index));
  return {};
}

Status ManagedCluster::wait_until_ready() { return processes_.wait_until_ready(start_timeout); }

void ManagedCluster::start_timeline(TimePoint time_zero) {
  time_zero_ = time_zero;
  if (backbone_) backbone_->measure_scheduling_delay(time_zero, time_zero + plan_.duration);
}

void ManagedCluster::restart_exited_nodes() {
  for (const NodeName& name : processes_.list_exited_nodes()) {
    const int node_index = *plan_.find_node_index(name);
    if (nodes_[node_index].group_id == 0) continue;
    spdlog::warn("{} exited by itself and is restarted; see {}", name,
                 processes_.get_log_path(name).string());
    exited_nodes_.push_back(name);
    start_node(node_index);
  }
}

void ManagedCluster::sample_processes() {
  restart_exited_nodes();
  std::vector<pid_t> group_ids;
  for (const Node& node : nodes_) group_ids.push_back(node.group_id);
  monitor_.add_sample(group_ids);
}

DelayHistogram ManagedCluster::finish_run(RunRecord& record) {
  restart_exited_nodes();
  for (int index = 0; index < std::ssize(nodes_); ++index) stop_node(index, EventKind::Crash);
  if (cores_) record_failure(set_process_affinity(available_cores_));
  std::ranges::copy(failures_, std::back_inserter(record.invalid_reasons));
  record.diagnostics["unexpected_exit_count"] = exited_nodes_.size();
  record.exited_nodes = exited_nodes_;
  monitor_.add_to_record(record);
  // The rigs alone say nothing about the memory of an existing cluster.
  if (!backbone_) record.peak_memory_sizes.clear();
  return backbone_ ? backbone_->stop() : DelayHistogram();
}

std::uint64_t ManagedCluster::get_activity_size(int node_index) {
  const Node& node = nodes_[node_index];
  return network_.get_sent_size(node_index) + node.earlier_written_size +
         get_written_size(node.group_id);
}

void ManagedCluster::stop_node(int node_index, EventKind kind) {
  Node& node = nodes_[node_index];
  if (!node.is_managed) return;
  if (kind != EventKind::Crash) network_.set_powered(node_index, false);
  node.earlier_written_size += get_written_size(std::exchange(node.group_id, 0));
  processes_.signal_node(plan_.nodes[node_index].name, SIGKILL);
  node.cpu_limiter.reset();
  if (environment_) environment_->handle_node_stop(node_index, kind);
}

void ManagedCluster::start_node(int node_index) {
  if (nodes_[node_index].is_managed) record_failure(launch_process(node_index));
}

void ManagedCluster::set_node_conditions(int node_index, const NodeConditions& conditions) {
  network_.access_egress_queue(
      node_index, [&](EgressQueue& queue) { queue.set_multiplier(conditions.egress_multiplier); });
  Node& node = nodes_[node_index];
  if (!node.is_managed) return;
  if (conditions.cpu_multiplier && conditions.cpu_multiplier != node.conditions.cpu_multiplier) {
    node.cpu_limit_core_count =
        *conditions.cpu_multiplier * monitor_.get_recent_core_count(node_index);
  }
  node.conditions = conditions;
  apply_process_conditions(node_index);
  if (environment_)
    environment_->set_disk_conditions(node_index, conditions.is_disk_stalled,
                                      conditions.is_disk_full);
  if (plan_.nodes[node_index].role == Role::Rig) {
    RigFeedControl& control = capture_.get_feed(node_index).get_control();
    control.is_stopped = conditions.is_rig_stopped;
    control.extra_delay = conditions.rig_delay;
  }
}

void ManagedCluster::step_wall_clock(int node_index, Duration step) {
  if (environment_) record_failure(environment_->step_wall_clock(node_index, step));
}

Status ManagedCluster::launch_process(int node_index) {
  Node& node = nodes_[node_index];
  const NodePlan& planned = plan_.nodes[node_index];
  node.cpu_limiter.reset();
  processes_.kill_node(planned.name);
  std::vector<std::string> variables;
  if (environment_) variables = environment_->get_variables(node_index);
  std::vector<std::string> command;
  if (planned.role == Role::Rig)
    command = {rig_player_command_name, "--feed", capture_.get_feed(node_index).get_path()};
  const auto start_process = [&]() -> Status {
    if (cores_) VOXCAST_RETURN_IF_ERROR(set_thread_affinity(cores_->node_cores[node_index]));
    Status status = processes_.start_node(planned.name, variables, command);
    if (cores_) VOXCAST_RETURN_IF_ERROR(set_thread_affinity(cores_->shared_cores));
    return status;
  };
  VOXCAST_RETURN_IF_ERROR(environment_ ? environment_->start_node(node_index, start_process)
                                       : start_process());

  node.is_managed = true;
  node.group_id = *processes_.get_process_id(planned.name);
  schedule_below_harness(node.group_id);
  if (backbone_) backbone_->set_process_group(node_index, node.group_id);
  network_.set_powered(node_index, true);
  apply_process_conditions(node_index);
  return {};
}

void ManagedCluster::apply_process_conditions(int node_index) {
  Node& node = nodes_[node_index];
  node.cpu_limiter.reset();
  if (node.group_id == 0) return;
  processes_.signal_node(plan_.nodes[node_index].name,
                         node.conditions.is_paused ? SIGSTOP : SIGCONT);
  const NodeConditions& conditions = node.conditions;
  if (conditions.is_paused || (!conditions.cpu_multiplier && conditions.cpu_stalls.empty())) return;
  node.cpu_limiter.emplace(
      node.group_id,
      conditions.cpu_multiplier ? std::optional(node.cpu_limit_core_count) : std::nullopt,
      StallSchedule(conditions.cpu_stalls), time_zero_);
}

void ManagedCluster::record_failure(const Status& status) {
  if (!status) failures_.push_back(status.error().message);
}

}  // namespace voxcast
