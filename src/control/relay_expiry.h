#pragma once

#include "cluster/http_call.h"
#include "cluster/membership.h"
#include "core/task_timer.h"

namespace voxcast {

inline constexpr Duration relay_expiry_timeout = 10min;

// Removes each of list_relays() that has failed every health check for relay_expiry_timeout. Never
// ends. A removed relay that still runs, or returns, registers again.
// Removes none while one of list_encoders() fails its check: the two may be serving viewers behind
// a partition, which a stage command must report.
Task<Status> remove_expired_relays(HttpClient& client, TaskTimer& timer,
                                   std::function<std::vector<NodeRecord>()> list_relays,
                                   std::function<std::vector<NodeRecord>()> list_encoders,
                                   std::function<Task<Status>(NodeName)> remove_node);

}  // namespace voxcast
