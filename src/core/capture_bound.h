#pragma once

#include "core/time.h"

namespace voxcast {

// Travels with the base layer of a live frame, and proves how old the frame can be. It refers only
// to monotonic clocks, so no step or slew of the timebase affects it. See protocol/capture_clock.h.
struct CaptureBound {
  TimePoint earliest_capture_time;  // Of any of the frame's images, on the encoder's clock.
  Duration max_encoder_offset{};    // The encoder's clock minus that of the frame's holder.
  Duration offset_uncertainty{};    // That offset is lower by at most this much.
  bool operator==(const CaptureBound&) const = default;

  TimePoint get_earliest_local_time() const { return earliest_capture_time - max_encoder_offset; }
};

}  // namespace voxcast
