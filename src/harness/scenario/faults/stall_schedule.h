#pragma once

#include <span>
#include <vector>

#include "core/random.h"
#include "harness/scenario/run_time.h"

namespace voxcast {

// One cpu_stall event on one node.
struct CpuStall {
  RunTime start_time{};
  double fraction = 0;  // Of the time, in [0, 1].
  std::uint64_t seed = 0;
  bool operator==(const CpuStall&) const = default;
};

// Draws the bursts in which a node is stopped. They are the same in both engines.
class StallSchedule {
 public:
  explicit StallSchedule(std::span<const CpuStall> stalls = {});

  // Returns the first burst that ends after time; it begins at infinite_run_time if there is none.
  // time must not decrease between calls.
  Interval find_next_burst(RunTime time);

 private:
  struct Source {
    void draw_next_burst();

    double fraction;
    Random random;
    Interval burst;
  };

  std::vector<Source> sources_;
};

}  // namespace voxcast
