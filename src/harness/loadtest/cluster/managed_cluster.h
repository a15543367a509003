#pragma once

#include "harness/loadtest/cluster/backbone.h"
#include "harness/loadtest/cluster/core_allocation.h"
#include "harness/loadtest/cluster/cpu_limiter.h"
#include "harness/loadtest/cluster/node_environment.h"
#include "harness/loadtest/cluster/resource_monitor.h"
#include "harness/loadtest/rig/capture_source.h"
#include "harness/scenario/faults/fault_injector.h"
#include "operator/local/local_cluster.h"

namespace voxcast {

// The node processes that the harness runs, and the faults that it injects into them. Call it from
// the main thread only.
class ManagedCluster : public FaultInjector {
 public:
  using ReplayStarter = std::function<void(int reader_count, RunTime end_time, std::uint64_t seed)>;

  // All references must outlive the cluster.
  ManagedCluster(const ClusterConfig& config, NetworkState& network, CaptureSource& capture,
                 ReplayStarter start_replay);
  ~ManagedCluster() override;

  // Starts every node of the plan, behind proxies.
  Status start_all_nodes(const NodeDirectory& directory);
  // Starts only the rigs of capture, for a cluster whose other nodes already run. Events that
  // address the processes of those nodes are ignored.
  Status start_rigs();
  Status wait_until_ready();
  void start_timeline(TimePoint time_zero);

  // Call at time 0 and after each ResourceMonitor::sample_interval. Also restarts a node that
  // exited by itself, as a service manager would.
  void sample_processes();
  // Ends every process, and adds what was measured and what failed to record. Returns the
  // scheduling delays of the proxies.
  DelayHistogram finish_run(RunRecord& record);

  std::uint64_t get_activity_size(int node_index) override;
  void stop_node(int node_index, EventKind kind) override;
  void start_node(int node_index) override;
  void set_node_conditions(int node_index, const NodeConditions& conditions) override;
  void set_network_faults(const NetworkFaults& faults) override { network_.set_faults(faults); }
  void step_wall_clock(int node_index, Duration step) override;
  void start_replay(int reader_count, RunTime end_time, std::uint64_t seed) override {
    start_replay_(reader_count, end_time, seed);
  }

 private:
  struct Node {
    bool is_managed = false;
    pid_t group_id = 0;  // 0 while stopped.
    NodeConditions conditions;
    double cpu_limit_core_count = 0;
    std::optional<CpuLimiter> cpu_limiter;
    std::uint64_t earlier_written_size = 0;  // By processes that have been stopped.
  };

  void restart_exited_nodes();
  Status launch_process(int node_index);
  void apply_process_conditions(int node_index);
  void record_failure(const Status& status);

  const Plan& plan_;
  const ClusterConfig& config_;
  NetworkState& network_;
  CaptureSource& capture_;
  ReplayStarter start_replay_;
  const CoreList available_cores_ = get_thread_affinity();
  std::optional<CoreAllocation> cores_;  // Only if the plan has a core count.
  TimePoint time_zero_;
  std::optional<NodeEnvironment> environment_;
  std::unique_ptr<Backbone> backbone_;
  LocalCluster processes_;
  std::vector<Node> nodes_;
  ResourceMonitor monitor_;
  std::vector<std::string> failures_;
  std::vector<NodeName> exited_nodes_;
};

}  // namespace voxcast
