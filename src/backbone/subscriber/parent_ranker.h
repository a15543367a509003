#pragma once

#include <array>

#include "core/identity.h"
#include "core/time.h"

namespace voxcast {

// Prefers a relay's second parent while the first one's base layers lag behind it, so that a slow
// relay forwards no detail. Both keep delivering, so the comparison needs no probe, and the tree
// gains no edge.
class ParentRanker {
 public:
  // Other names restart the comparison.
  void set_parents(const std::array<NodeName, 2>& names);
  // lag is the time since any path delivered the same frame. Ignores other nodes than the parents.
  void add_lag(TimePoint now, const NodeName& name, Duration lag);
  bool prefers_second_parent(TimePoint now) const { return now < swap_end_time_; }
  // True for the two parents, in any order, if neither has lagged the other lately.
  bool are_equally_fast(TimePoint now, const NodeName& name, const NodeName& other_name) const;

 private:
  struct LagSum {
    Duration total_lag{};
    int frame_count = 0;
  };

  std::array<NodeName, 2> names_;
  std::array<LagSum, 2> sums_;  // Of the current window.
  TimePoint swap_end_time_ = TimePoint::min();
  TimePoint equality_start_time_ = TimePoint::min();
  TimePoint equality_end_time_ = TimePoint::min();
};

}  // namespace voxcast
