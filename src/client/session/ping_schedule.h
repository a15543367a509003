#pragma once

#include "client/session/relay_connection.h"

namespace voxcast {

// Returns the intervals of a session while frames are fresh.
PingIntervals get_keepalive_intervals(const RelayConnection& connection);
// Returns the intervals of a session while the viewer waits for a frame or an admission, as it has
// since start_time.
PingIntervals get_probe_intervals(TimePoint now, const RelayConnection& connection,
                                  TimePoint start_time);

}  // namespace voxcast
