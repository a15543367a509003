#pragma once

#include "core/state_machine.h"
#include "harness/scenario/plan/plan.h"
#include "harness/scenario/record/timing_record.h"
#include "timing/timing_poller.h"

namespace voxcast {

// Once a second, reads the timings of every node and the resource use of this process.
class TimingMonitor : public StateMachine {
 public:
  struct Options {
    NodeName generator_name;  // Of this process; unique among the parts of a run.
    // Has an operator's certificate. Null in a part that leaves the nodes to another part.
    HttpClient* http_client = nullptr;
    std::vector<Address> node_addresses;  // By index in Plan::nodes.
    TimePoint time_zero;
  };

  TimingMonitor(const Plan& plan, Options options);

  TimingRecord take_record() { return recorder_.take_record(); }

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override { return poll_time_; }

 private:
  void poll_nodes(bool records_resources);

  const Plan& plan_;
  Options options_;
  std::optional<TimingPoller> poller_;
  TimePoint poll_time_;
  ResourceMeter meter_{/*includes_children=*/false};
  std::optional<ResourceUse> generator_totals_;
  TimingRecorder recorder_;
};

}  // namespace voxcast
