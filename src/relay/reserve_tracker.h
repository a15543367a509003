#pragma once

#include <deque>

#include "protocol/node_messages.h"

namespace voxcast {

// Decides how much of a relay's spare capacity to withhold from new viewers.
//
// After a failover, the viewers stay in the surviving relays' reserves. If the restarted relays
// then filled up with new viewers, the next failure would leave no room for the admitted ones. So
// each relay withholds its share of the reserve that is in use anywhere in the cluster.
class ReserveTracker {
 public:
  explicit ReserveTracker(bool is_restart = false) : is_restart_(is_restart) {}

  // Call a few times a second. cluster_load is absent while no upstream node reports it.
  std::size_t compute_withheld_count(TimePoint now, const AdmissionLoad& own_load,
                                     const std::optional<AdmissionLoad>& cluster_load);
  // False while compute_withheld_count() withholds all capacity of a relay that is starting.
  bool has_started() const { return !samples_.empty(); }

 private:
  struct Sample {
    TimePoint time;
    std::uint32_t spare_count = 0;
    std::uint32_t excess_share = 0;
  };

  bool is_restart_;
  std::optional<TimePoint> startup_end_time_;
  std::deque<Sample> samples_;
  std::uint32_t withheld_count_ = 0;
};

}  // namespace voxcast
