#include "harness/simulator/simulated_cluster.h"

#include <fmt/core.h>

#include "harness/simulator/roles/role_process.h"

namespace voxcast::simulation {
namespace {

// An idle process still uses some CPU, so a limit on it is not zero.
constexpr double min_core_count = 0.01;
constexpr double min_packets_per_second = 1000;

Membership make_membership(const Plan& plan) {
  Membership membership;
  for (const NodePlan& node : plan.nodes) {
    const bool is_rig = node.role == Role::Rig;
    membership.nodes.push_back({.name = node.name,
                                .role = node.role,
                                .region = plan.scenario.regions[node.region_index].name,
                                .address = get_simulated_address(node.name),
                                .stage = is_rig ? plan.stages[node.stage_index].name : "",
                                .has_images = is_rig,
                                .has_audio = node.has_audio});
  }
  const CaptureSpec& capture = plan.scenario.capture;
  for (const StagePlan& stage : plan.stages) {
    membership.stages.push_back({.name = stage.name,
                                 .frame_rate_hz = capture.frame_rate_hz,
                                 .volume_m = capture.volume_m,
                                 .voxel_size_m = capture.voxel_size_mm / 1000,
                                 .allows_rewind = plan.scenario.has_rewind()});
  }
  std::ranges::sort(membership.nodes, {}, &NodeRecord::name);
  std::ranges::sort(membership.stages, {}, &StageRecord::name);
  return membership;
}

}  // namespace

SimulatedCluster::SimulatedCluster(Kernel& kernel, Fabric& fabric, const ContentCatalog& catalog)
    : fabric_(fabric),
      etcd_(kernel, fabric),
      environment_{fabric.plan, catalog, etcd_, make_membership(fabric.plan)},
      cpu_uses_(fabric.plan.nodes.size()) {
  const int node_count = static_cast<int>(fabric.plan.nodes.size());
  for (int index = 0; index < node_count; ++index) {
    nodes_.push_back(std::make_unique<SimulatedNode>(kernel, fabric, environment_, index));
  }
  for (int index = 0; index < node_count; ++index) SimulatedCluster::start_node(index);
}

void SimulatedCluster::sample_cpu_use() {
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const SimulatedNode& node = *nodes_[index];
    const TrafficCounters& counters = node.endpoint.counters;
    const double total = node.machine.is_metered() ? to_seconds(node.get_cpu_time())
                         : node.plan.role == Role::Encoder
                             ? to_seconds(node.encode_cpu_time)
                             : counters.sent_packet_count + counters.received_packet_count;
    cpu_uses_[index] = {total, total - cpu_uses_[index].total};
  }
}

void SimulatedCluster::add_cpu_diagnostics(int sign,
                                           std::map<std::string, double>& diagnostics) const {
  const double factor = sign / to_seconds(fabric_.plan.duration);
  for (const auto& node : nodes_) {
    if (!node->machine.is_metered()) continue;
    const std::string_view role = get_role_name(node->plan.role);
    diagnostics[fmt::format("cpu_cores_{}", role)] += factor * to_seconds(node->get_cpu_time());
    for (std::size_t index = 0; index < std::size(cpu_costs); ++index) {
      if (const double count = node->machine.get_operation_counts()[index]; count > 0)
        diagnostics[fmt::format("{}_rate_{}", role, cpu_costs[index].name)] += factor * count;
    }
  }
}

std::vector<std::vector<CaptureRecord>> SimulatedCluster::collect_captures() const {
  std::vector<std::vector<CaptureRecord>> stage_captures(fabric_.plan.stages.size());
  for (const auto& node : nodes_) {
    std::ranges::copy(node->captures, std::back_inserter(stage_captures[node->plan.stage_index]));
  }
  for (std::vector<CaptureRecord>& captures : stage_captures) {
    std::ranges::sort(captures, {}, [](const CaptureRecord& capture) {
      return std::pair(capture.frame_index, capture.timestamp);
    });
    captures.erase(std::ranges::unique(captures, {}, &CaptureRecord::frame_index).begin(),
                   captures.end());
  }
  for (const auto& node : nodes_) {
    for (const auto& [stage_index, frame_index, tile] : node->published_tiles) {
      std::vector<CaptureRecord>& captures = stage_captures[stage_index];
      const auto capture =
          std::ranges::lower_bound(captures, frame_index, {}, &CaptureRecord::frame_index);
      if (capture != captures.end() && capture->frame_index == frame_index)
        capture->tiles.push_back(tile);
    }
  }
  for (std::vector<CaptureRecord>& captures : stage_captures)
    std::ranges::sort(captures, {}, &CaptureRecord::timestamp);
  return stage_captures;
}

std::size_t SimulatedCluster::get_stored_size() const {
  std::size_t size = etcd_.get_memory_size();
  for (const auto& node : nodes_) {
    size += node->disk.get_memory_size() + node->captures.capacity() * sizeof(CaptureRecord);
  }
  return size;
}

std::uint64_t SimulatedCluster::get_activity_size(int node_index) {
  return nodes_[node_index]->endpoint.counters.sent_size +
         nodes_[node_index]->disk.get_written_size();
}

void SimulatedCluster::stop_node(int node_index, EventKind kind) {
  SimulatedNode& node = *nodes_[node_index];
  node.machine.is_powered &= kind == EventKind::Crash;
  node.endpoint.stop_process();
  node.disk.interrupt_changes();
  if (!node.machine.is_powered) node.disk.erase_unsynced_files();
  if (node.plan.role == Role::Control) etcd_.stop_member(node_index);
  if (kind == EventKind::DiskLoss) {
    node.disk.erase_files();
    node.saved_batches.clear();
    node.saved_cluster_time = {};
    if (node.plan.role == Role::Control) etcd_.erase_member_disk(node_index);
  }
  update_etcd_member(node_index);
}

void SimulatedCluster::start_node(int node_index) {
  SimulatedNode& node = *nodes_[node_index];
  node.machine.is_powered = true;
  node.endpoint.start_process(make_node_process(node));
  update_etcd_member(node_index);
}

void SimulatedCluster::set_node_conditions(int node_index, const NodeConditions& conditions) {
  SimulatedNode& node = *nodes_[node_index];
  const std::optional<double> multiplier = conditions.cpu_multiplier;
  const double recent_use = cpu_uses_[node_index].last_second;
  if (multiplier != node.conditions.cpu_multiplier &&
      (node.plan.role == Role::Encoder || node.machine.is_metered())) {
    node.core_limit.reset();
    if (multiplier) node.core_limit = *multiplier * std::max(recent_use, min_core_count);
    if (node.plan.role == Role::Relay) node.machine.set_core_limit(node.core_limit);
  } else if (multiplier != node.conditions.cpu_multiplier) {
    const double cost_ns =
        multiplier ? 1e9 / (*multiplier * std::max(recent_use, min_packets_per_second)) : 0;
    node.machine.set_packet_cost(std::chrono::nanoseconds(std::llround(cost_ns)));
  }
  if (conditions.cpu_stalls != node.conditions.cpu_stalls)
    node.machine.set_stalls(conditions.cpu_stalls);
  node.conditions = conditions;
  node.machine.set_paused(conditions.is_paused);
  node.disk.set_conditions(conditions.is_disk_stalled, conditions.is_disk_full);
  node.endpoint.egress.set_multiplier(conditions.egress_multiplier);
  update_etcd_member(node_index);
}

void SimulatedCluster::set_network_faults(const NetworkFaults& faults) {
  fabric_.faults = faults;
  etcd_.update_leader();
}

void SimulatedCluster::step_wall_clock(int node_index, Duration step) {
  nodes_[node_index]->wall_clock_offset += step;
}

void SimulatedCluster::update_etcd_member(int node_index) {
  const SimulatedNode& node = *nodes_[node_index];
  if (node.plan.role != Role::Control) return;
  const NodeConditions& conditions = node.conditions;
  etcd_.set_member_running(node_index, node.endpoint.get_process() && !conditions.is_paused &&
                                           !conditions.is_disk_stalled && !conditions.is_disk_full);
}

}  // namespace voxcast::simulation
