#pragma once

#include <set>

#include "archive/show.h"

namespace voxcast {

// The evidence of a stage's state changes, from all copies of its record.
class StateChangeIndex {
 public:
  struct LiveTime {
    ClusterTime time;
    bool is_estimated = false;  // A change to Live occurred at or after time.
  };

  // An empty period is a change with an estimated time. See ShowEvent::Kind::Period.
  void add_period(const StagePeriod& period);
  // For a Live period without an exact start, which cannot have begun before earliest_time.
  void add_live_start(ClusterTime earliest_time) { live_times_.insert(earliest_time); }
  // Returns the first change from time on that is not known to be to an off-air state, or
  // ClusterTime::max().
  LiveTime find_earliest_live_time(ClusterTime time) const;

 private:
  std::set<ClusterTime> change_times_;  // The new state of some is unknown.
  std::set<ClusterTime> off_air_times_;
  std::set<ClusterTime> live_times_;
  std::set<ClusterTime> estimated_live_times_;
};

}  // namespace voxcast
