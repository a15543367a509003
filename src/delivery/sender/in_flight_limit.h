#pragma once

#include "delivery/sender/block_transmitter.h"

// The limit on bytes in flight toward a viewer. A packet in the bottleneck's buffer cannot be
// cancelled (F2), so a frame is cut or skipped before it would wait there for too long.

namespace voxcast {

// The stream that a frame belongs to.
struct StreamProfile {
  double frame_size = 0;  // Mean payload bytes.
  Duration frame_interval{};
  Duration deadline_age{};  // See ViewerReport.
  double share_rate = 0;    // See RateController.
};

// Returns the longest delay after which a frame that is sent at this age can still be displayed.
Duration get_max_delay(const DelayEstimator& delays, Duration age, Duration deadline_age);

// Returns the payload bytes of a frame of this age that can be sent now without exceeding the cap
// on the queue or the frame's lifetime.
double compute_size_limit(const BlockTransmitter& transmitter, TimePoint now, Duration age,
                          const StreamProfile& stream);

// False if size payload bytes of this age would arrive too late to be played. The prediction
// assumes that the link still drains, so lost feedback alone never makes it false.
bool is_deliverable(const BlockTransmitter& transmitter, TimePoint now, Duration age,
                    Duration deadline_age, double size);

}  // namespace voxcast
