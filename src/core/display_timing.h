#pragma once

#include "core/time.h"

// The part of max_frame_age that a viewer needs after it has decoded a frame.
namespace voxcast {

// Covers capture_offset_tolerance, and the drift of the clocks during the life of a frame.
inline constexpr Duration rig_clock_margin = 2ms;
// The display lead is the time from selecting a frame to its appearance. Deadlines assume at least
// this much, since a driver may not know its own.
inline constexpr Duration min_display_lead = 14ms;
inline constexpr Duration display_margin = rig_clock_margin + min_display_lead;
// The wait for the next tick of a 60 Hz display.
inline constexpr Duration max_refresh_wait = 17ms;
// Both of the above, and 3 ms for the decode of a base layer or the error of a predicted decode.
inline constexpr Duration min_display_delay = display_margin + max_refresh_wait + 3ms;

// Returns the highest age at which a frame can be ready and still be displayed for certain.
constexpr Duration get_max_ready_age(Duration clock_error) {
  return max_frame_age - min_display_delay - clock_error;
}

}  // namespace voxcast
