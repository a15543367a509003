#pragma once

#include "cluster/key_value_store.h"
#include "control/log/stage_commands.h"

namespace voxcast {

// The last cluster time that an encoder has reported, in etcd. Control nodes have no timebase, and
// a stage command needs a time after the last capture even while no other node runs.
class ClusterTimeRecord {
 public:
  ClusterTimeRecord(KeyValueStore& store, std::function<Duration()> get_wall_time)
      : store_(store), get_wall_time_(std::move(get_wall_time)) {}

  Task<Status> store_time(ClusterTime time);
  // Returns the last report plus the wall time since then, or else the wall time. Its lower_bound
  // precedes the time at which the nodes start again.
  Task<Result<CommandTime>> estimate_time();

 private:
  KeyValueStore& store_;
  std::function<Duration()> get_wall_time_;
  ClusterTime written_time_;
};

}  // namespace voxcast
