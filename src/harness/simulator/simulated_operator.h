#pragma once

#include <deque>

#include "harness/simulator/simulated_cluster.h"

namespace voxcast::simulation {

// Executes the stage_hold events of a plan, one command at a time. Like `voxcast stage`, it dates a
// change with a node's cluster time, stores it through a control node, and waits until every
// running encoder and relay applies it. Unlike that command, it never times out.
class SimulatedOperator {
 public:
  SimulatedOperator(Kernel& kernel, Fabric& fabric, const SimulatedCluster& cluster);

  // Returns infinite_run_time after the last command.
  RunTime get_next_time() const;
  // Call at get_next_time(), while the kernel is stopped.
  void advance_command(RunTime now);
  const std::vector<HoldRecord>& get_hold_records() const { return holds_; }

 private:
  struct Command {
    RunTime time;
    StageState state;
  };

  void send_request(StageState state);
  bool is_applied(StageState state) const;

  const SimulatedCluster& cluster_;
  Machine machine_;
  Endpoint endpoint_;
  std::vector<Address> control_addresses_;
  StageRecord stage_;
  std::deque<Command> commands_;
  RunTime poll_time_{};
  std::string request_body_;  // Of the first command, once it is dated.
  std::size_t request_count_ = 0;
  bool is_request_pending_ = false;
  bool is_stored_ = false;
  std::vector<HoldRecord> holds_;
};

}  // namespace voxcast::simulation
