#pragma once

#include "harness/simulator/roles/simulated_node.h"

namespace voxcast::simulation {

// Shares the cores of an encoder that has a core count among its event loop and the pipeline steps
// of all its stages.
class EncoderCores {
 public:
  EncoderCores(SimulatedNode& node, int core_count) : node_(node), core_count_(core_count) {}

  // Gives handle_completion to the event loop when cpu_time has been spent. A fine-layer step has
  // the lower priority of CapturePipeline's threads.
  void start_step(Duration cpu_time, bool is_fine, std::function<void()> handle_completion);

 private:
  struct Step {
    double remaining_s;
    bool is_fine;
    std::function<void()> handle_completion;
    double core_count = 0;  // Since update_time_.
  };

  void update_steps();
  void assign_cores();

  SimulatedNode& node_;
  int core_count_;
  std::vector<Step> steps_;
  RunTime update_time_{};
  std::shared_ptr<bool> timer_;  // Replacing it cancels the pending update.
};

}  // namespace voxcast::simulation
