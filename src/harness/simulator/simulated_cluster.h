#pragma once

#include "harness/simulator/roles/simulated_node.h"

namespace voxcast::simulation {

// The servers of a plan, and the faults that can be injected into them.
class SimulatedCluster : public FaultInjector {
 public:
  // Starts every node.
  SimulatedCluster(Kernel& kernel, Fabric& fabric, const ContentCatalog& catalog);

  // Call once a second: a CPU limit is relative to the use between the last two calls.
  void sample_cpu_use();
  const std::vector<std::unique_ptr<SimulatedNode>>& get_nodes() const { return nodes_; }
  // Call at time 0 with a sign of -1, and at the end with 1. For each role with a core count, adds
  // its mean CPU use and its operations per second.
  void add_cpu_diagnostics(int sign, std::map<std::string, double>& diagnostics) const;
  // Returns each stage's captures, with the earliest timestamp that any rig gave them.
  std::vector<std::vector<CaptureRecord>> collect_captures() const;
  // Returns the memory that stands for disks or holds the harness's own record.
  std::size_t get_stored_size() const;

  std::uint64_t get_activity_size(int node_index) override;
  void stop_node(int node_index, EventKind kind) override;
  void start_node(int node_index) override;
  void set_node_conditions(int node_index, const NodeConditions& conditions) override;
  void set_network_faults(const NetworkFaults& faults) override;
  void step_wall_clock(int node_index, Duration step) override;
  void start_replay(int reader_count, RunTime end_time, std::uint64_t seed) override {
    if (replay_handler) replay_handler(reader_count, end_time, seed);
  }

  std::function<void(int reader_count, RunTime end_time, std::uint64_t seed)> replay_handler;

 private:
  // In seconds for an encoder or a node with a core count, and in packets for any other node.
  struct CpuUse {
    double total = 0;
    double last_second = 0;
  };

  void update_etcd_member(int node_index);

  Fabric& fabric_;
  EtcdModel etcd_;
  ClusterEnvironment environment_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  std::vector<CpuUse> cpu_uses_;
};

}  // namespace voxcast::simulation
