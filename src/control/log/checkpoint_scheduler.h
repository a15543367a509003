#pragma once

#include "control/log/log_store.h"

namespace voxcast {

struct CheckpointSchedulerOptions {
  NodeName node_name;
  std::function<Duration()> get_wall_time;
  std::function<std::size_t()> count_control_nodes;
};

// Starts each checkpoint that is due. Never ends. Revocations expire by the earliest wall time of a
// majority of the control nodes, so that one wrong clock neither drops one nor refuses a ticket.
Task<Status> schedule_checkpoints(LogStore& log_store, KeyValueStore& store, TaskTimer& timer,
                                  CheckpointSchedulerOptions options);

}  // namespace voxcast
