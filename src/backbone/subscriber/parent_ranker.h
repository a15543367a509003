#pragma once

#include <map>
#include <span>

#include "cluster/topology.h"

namespace voxcast {

// Orders a relay's candidate parents by measured delay: one whose base layers lag behind another's
// moves behind the other relays for a while. The candidates stay the same, so no cycle can form.
class ParentRanker {
 public:
  // lag is the time since any path delivered the same frame.
  void add_lag(const NodeName& name, Duration lag);
  // Returns candidates in the new order of preference.
  std::vector<UpstreamCandidate> rank_candidates(TimePoint now,
                                                 std::vector<UpstreamCandidate> candidates);

 private:
  struct Parent {
    Duration total_lag{};  // In the current window.
    int frame_count = 0;
    TimePoint demotion_end_time = TimePoint::min();
  };

  void finish_window(TimePoint now);

  std::map<NodeName, Parent> parents_;
  TimePoint window_end_time_ = TimePoint::min();
};

}  // namespace voxcast
