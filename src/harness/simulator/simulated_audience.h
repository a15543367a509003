#pragma once

#include "harness/scenario/record/run_record.h"
#include "harness/simulator/network/endpoint.h"

namespace voxcast::simulation {

// The viewers of a plan, each behind its emulated link.
class SimulatedAudience {
 public:
  SimulatedAudience(Kernel& kernel, Fabric& fabric);

  // Call once, after the timeline.
  std::vector<ViewerRecord> finish_viewers();
  std::uint64_t count_sent_packets() const;
  // Returns the memory that holds the harness's own record.
  std::size_t get_stored_size() const;

 private:
  std::vector<std::unique_ptr<Machine>> machines_;    // By link.
  std::vector<std::unique_ptr<Endpoint>> endpoints_;  // By viewer.
};

}  // namespace voxcast::simulation
