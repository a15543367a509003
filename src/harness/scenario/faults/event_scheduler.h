#pragma once

#include <map>
#include <vector>

#include "harness/scenario/faults/fault_injector.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

// Selects the targets of the plan's node events, and applies and reverts them at their times.
// Events that address viewers need no scheduler: links and viewers follow their own plans.
class EventScheduler {
 public:
  EventScheduler(const Plan& plan, FaultInjector& injector);

  // Returns infinite_run_time after the last step.
  RunTime get_next_time() const;
  void advance_to(RunTime now);
  // Reverts every event still in effect, so that the final replay finds a whole cluster.
  void revert_all_events();
  const std::vector<FaultRecord>& get_fault_records() const { return records_; }

 private:
  enum class StepKind : std::uint8_t { SampleActivity, Apply, Revert };
  struct Step {
    RunTime time;
    StepKind kind;
    int event_index;
  };

  std::vector<int> get_candidates(const EventSpec& spec) const;
  std::vector<int> select_targets(int event_index);
  void apply_event(int event_index, RunTime now);
  void revert_event(int event_index);
  void step_clocks(const EventOccurrence& event, const std::vector<int>& targets, int sign);
  void update_conditions(int node_index);
  bool is_stopped(int node_index) const;

  const Plan& plan_;
  FaultInjector& injector_;
  std::vector<Step> steps_;
  std::size_t next_step_index_ = 0;
  std::map<int, std::map<int, std::uint64_t>> activity_samples_;  // By event, then by node.
  std::map<int, std::vector<int>> active_targets_;                // By event.
  std::map<Role, std::vector<int>> previous_targets_;
  std::vector<NodeConditions> conditions_;
  NetworkFaults network_faults_;
  std::vector<FaultRecord> records_;
};

}  // namespace voxcast
