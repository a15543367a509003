#pragma once

#include <cstddef>

#include "core/time.h"

namespace voxcast {

// Also the defaults of the configuration file.
struct AdmissionOptions {
  double egress_mbps = 1000;            // Toward viewers.
  std::size_t max_viewer_count = 2000;  // Includes the failover reserve.
  // The share of both limits that only viewers with a resume token may use. 0.5 covers the loss of
  // half of the relays.
  double failover_reserve_fraction = 0.5;
  std::size_t max_sessions_per_ticket = 1;  // The least Ticket::seat_count.
  // How long a relay keeps the slot of a viewer that no relay has heard.
  Duration lease_duration = 10min;
};

}  // namespace voxcast
