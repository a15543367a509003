#pragma once

#include <sys/types.h>

#include "harness/loadtest/network/network_state.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

// Tracks the CPU time, memory and egress of a local cluster's processes from periodic samples.
class ResourceMonitor {
 public:
  static constexpr Duration sample_interval = 1s;

  explicit ResourceMonitor(const NetworkState& network)
      : plan_(network.get_plan()), network_(network), recent_core_counts_(plan_.nodes.size()) {}

  // Call at time 0 and after each sample_interval. group_ids is by node; 0 for one that is down.
  void add_sample(std::span<const pid_t> group_ids);

  // Returns the node's CPU use in the last sample_interval.
  double get_recent_core_count(int node_index) const { return recent_core_counts_[node_index]; }

  // Sets the encoders' egress and peak_memory_sizes, and adds CPU and egress diagnostics by role.
  void add_to_record(RunRecord& record) const;

 private:
  void sample_node(int node_index, pid_t group_id);
  Duration sample_cpu_time(pid_t process_id);

  const Plan& plan_;
  const NetworkState& network_;
  int sample_count_ = 0;
  std::map<pid_t, Duration> process_cpu_times_;
  std::vector<double> recent_core_counts_;
  std::map<std::string_view, Duration> cpu_times_;  // By role name, and of the harness.
  std::map<Role, std::uint64_t> sent_sizes_;
  std::map<Role, std::uint64_t> startup_sent_sizes_;  // Before time 0.
  std::vector<std::uint64_t> encoder_egress_sizes_;   // By second.
  std::map<std::string, std::vector<double>> peak_memory_sizes_;
};

}  // namespace voxcast
