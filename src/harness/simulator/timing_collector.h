#pragma once

#include "harness/scenario/record/timing_record.h"
#include "harness/simulator/simulated_cluster.h"

namespace voxcast::simulation {

// Reads the frame timings of the encoders and relays, as their route would return them. It sends no
// request, so it does not change the simulation.
class TimingCollector {
 public:
  // Call about once a second, while no event runs.
  void collect_frames(const SimulatedCluster& cluster);
  TimingRecord take_record() { return recorder_.take_record(); }

 private:
  std::map<NodeName, ClusterTime> end_times_;
  TimingRecorder recorder_;
};

}  // namespace voxcast::simulation
