#pragma once

#include "delivery/sender/wire_rate.h"

namespace voxcast {

inline constexpr double max_link_capacity = to_bytes_per_second(2000);

// What feedback shows of a path. Rates are in wire bytes per second. Delays are one-way and exclude
// the path's minimum, so the offset between the two clocks cancels out.
struct LinkState {
  // The median rate of the recent packet trains, in which jitter cancels out.
  double capacity = max_link_capacity;
  // What the link can carry during the next frame: capacity, less a decline in progress.
  double safe_capacity = max_link_capacity;

  // These four cover the same packets: those of the last few frames that arrived.
  double train_rate = max_link_capacity;
  double send_rate = 0;
  double receive_rate = 0;
  Duration standing_delay{};  // Their minimum, which jitter hardly raises.

  // The delay that has outlasted every viewer's response to it: a download's queue or a longer
  // route.
  Duration persistent_delay{};
  Duration last_delay{};
  Duration jitter{};
  // The fraction of packets that frame after frame has lost, as random loss does not.
  double standing_loss = 0;
  Duration round_trip_time = 100ms;
  Duration min_round_trip_time = round_trip_time;
};

}  // namespace voxcast
