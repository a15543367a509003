#pragma once

#include <set>

#include "config/cluster_config.h"
#include "harness/loadtest/disk/emulated_disk.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

// The disks and wall clocks of a local cluster. A node gets an emulated disk only if an event of
// the plan may need it.
class NodeEnvironment {
 public:
  // plan and config must outlive the result.
  static Result<NodeEnvironment> create(const Plan& plan, const ClusterConfig& config);

  // Returns NAME=VALUE entries for the node's process.
  std::vector<std::string> get_variables(int node_index) const;

  // Call after SIGKILL was sent. kind is Crash, PowerLoss or DiskLoss.
  void handle_node_stop(int node_index, EventKind kind);
  // Applies the earlier stops to the node's disk, then calls start_process, possibly on another
  // thread. The previous process must have exited.
  Status start_node(int node_index, const std::function<Status()>& start_process);

  void set_disk_conditions(int node_index, bool is_stalled, bool is_full);
  Status step_wall_clock(int node_index, Duration step);

 private:
  NodeEnvironment(const Plan& plan, const ClusterConfig& config) : plan_(&plan), config_(&config) {}
  Status create_disks();
  Status create_clocks();
  bool has_clock_steps(int node_index) const;
  Status replace_disk(int node_index);
  std::filesystem::path get_data_directory(int node_index) const;
  EmulatedDisk* find_disk(int node_index) const;
  std::filesystem::path get_clock_path(int node_index) const;

  const Plan* plan_;
  const ClusterConfig* config_;
  std::map<int, std::unique_ptr<EmulatedDisk>> disks_;
  std::set<std::pair<int, EventKind>> pending_stops_;  // Not yet applied to the node's disk.
  std::map<int, Duration> clock_offsets_;
};

}  // namespace voxcast
