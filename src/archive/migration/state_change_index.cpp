#include "archive/migration/state_change_index.h"

#include <algorithm>

namespace voxcast {

void StateChangeIndex::add_period(const StagePeriod& period) {
  const auto& [start_time, end_time, state] = period;
  change_times_.insert({start_time, end_time});
  (state == StageState::Live ? live_times_ : off_air_times_).insert(start_time);
  if (state == StageState::Live && start_time == end_time) estimated_live_times_.insert(start_time);
}

StateChangeIndex::LiveTime StateChangeIndex::find_earliest_live_time(ClusterTime time) const {
  const auto unknown_change =
      std::find_if(change_times_.lower_bound(time), change_times_.end(),
                   [&](ClusterTime change) { return !off_air_times_.contains(change); });
  const auto live_change = live_times_.lower_bound(time);
  const ClusterTime live_time =
      std::min(unknown_change == change_times_.end() ? ClusterTime::max() : *unknown_change,
               live_change == live_times_.end() ? ClusterTime::max() : *live_change);
  return {live_time, estimated_live_times_.contains(live_time)};
}

}  // namespace voxcast
