#include "relay/viewers/load_announcer.h"

#include <algorithm>

#include "protocol/viewer_messages.h"

namespace voxcast {

void announce_load(Transport& transport, double load_percent,
                   std::span<const ConnectionId> active_connections,
                   std::span<const ConnectionId> standby_connections) {
  const auto viewer_count = static_cast<double>(active_connections.size());
  const auto compute_percent = [&](int added_viewer_count) {
    return static_cast<std::uint32_t>(
        load_percent * std::max(viewer_count + added_viewer_count, 0.0) / viewer_count);
  };
  EgressLoad load{.arrival_percent = compute_percent(1)};
  for (const ConnectionId connection : standby_connections) {
    send_control_message(transport, connection, load);
  }
  for (int index = 0; index < std::ssize(active_connections); ++index) {
    // Each earlier departure narrows the difference between two relays by two viewers.
    load.departure_percent = compute_percent(-2 * index);
    send_control_message(transport, active_connections[index], load);
  }
}

}  // namespace voxcast
