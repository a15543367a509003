#pragma once

#include "cluster/key_value_store.h"

namespace voxcast {

// The last cluster time that an encoder has reported, in etcd. Control nodes have no timebase, and
// a stage command needs a time after the last capture even while no other node runs.
class ClusterTimeRecord {
 public:
  ClusterTimeRecord(KeyValueStore& store, std::function<Duration()> get_wall_time)
      : store_(store), get_wall_time_(std::move(get_wall_time)) {}

  Task<Status> store_time(ClusterTime time);
  // Returns the current time while reports arrive, and afterwards a time shortly after the last
  // one, which precedes the time at which the nodes start again. Returns zero without any report.
  Task<Result<ClusterTime>> estimate_time();
  // Returns the last report plus the wall time since then, or the wall time without any report.
  Task<Result<ClusterTime>> extrapolate_time();

 private:
  Task<Result<ClusterTime>> read_time(Duration max_age, ClusterTime default_time);
  Duration read_wall_time() const { return get_wall_time_ ? get_wall_time_() : Duration(); }

  KeyValueStore& store_;
  std::function<Duration()> get_wall_time_;  // Optional.
  ClusterTime written_time_;
};

}  // namespace voxcast
