#pragma once

#include <span>

#include "transport/transport.h"

namespace voxcast {

// Sends an EgressLoad to each session. Its departure_percent falls along active_connections, which
// must not be empty, so that only as many viewers leave as evens out the load.
void announce_load(Transport& transport, double load_percent,
                   std::span<const ConnectionId> active_connections,
                   std::span<const ConnectionId> standby_connections);

}  // namespace voxcast
