#pragma once

#include <cstdint>
#include <optional>

#include "harness/scenario/faults/network_faults.h"
#include "harness/scenario/faults/stall_schedule.h"

namespace voxcast {

// The lasting effects on one node, merged over all the events in effect.
struct NodeConditions {
  bool is_paused = false;
  bool is_disk_stalled = false;
  bool is_disk_full = false;
  std::optional<double> cpu_multiplier;     // Of the node's CPU use just before the limit.
  std::optional<double> egress_multiplier;  // Of relay_egress_mbps.
  bool is_rig_stopped = false;
  Duration rig_delay{};
  std::vector<CpuStall> cpu_stalls;
  bool operator==(const NodeConditions&) const = default;
};

// How an engine acts on its nodes from outside. EventScheduler resolves overlapping events, so
// start_node() is called only for a stopped node.
class FaultInjector {
 public:
  virtual ~FaultInjector() = default;

  // Returns the bytes that the node has sent or written in all its runs.
  virtual std::uint64_t get_activity_size(int node_index) = 0;
  // kind is Crash, PowerLoss or DiskLoss. The node may be paused or already stopped.
  virtual void stop_node(int node_index, EventKind kind) = 0;
  virtual void start_node(int node_index) = 0;
  // Called on each change. The conditions also apply to a later run of the node.
  virtual void set_node_conditions(int node_index, const NodeConditions& conditions) = 0;
  virtual void set_network_faults(const NetworkFaults& faults) = 0;
  virtual void step_wall_clock(int node_index, Duration step) = 0;
  // Starts readers at random archived frames. They read until end_time or the end of the run.
  virtual void start_replay(int reader_count, RunTime end_time, std::uint64_t seed) = 0;
};

}  // namespace voxcast
