#pragma once

#include <deque>

#include "control/stage_routes.h"
#include "harness/simulator/simulated_cluster.h"

namespace voxcast::simulation {

// Executes the stage_hold events of a plan, one command at a time. Like `voxcast stage`, it dates a
// change with a node's cluster time, stores it through a control node, and waits until every
// running encoder and relay applies it. Unlike that command, it never times out, and it
// repeats a command that no node applies, as after a loss of etcd.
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
  void call_control_node(const char* target, std::string body,
                         std::function<void(Result<std::string>)> handle_answer);
  // Returns how many running encoders and relays apply state, and how many another one.
  std::pair<int, int> count_nodes(StageState state) const;

  const SimulatedCluster& cluster_;
  Machine machine_;
  Endpoint endpoint_;
  std::vector<Address> control_addresses_;
  StageName stage_;
  std::deque<Command> commands_;
  RunTime poll_time_{};
  std::size_t failure_count_ = 0;  // Selects the control node.
  bool is_request_pending_ = false;
  std::optional<RunTime> stored_time_;
  std::vector<HoldRecord> holds_;
};

}  // namespace voxcast::simulation
