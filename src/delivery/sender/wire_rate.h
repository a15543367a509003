#pragma once

#include <algorithm>

#include "core/time.h"
#include "delivery/wire/media_packet.h"

// Conversions between the payload bytes of a frame and rates in wire bytes per second.

namespace voxcast {

constexpr double to_bytes_per_second(double megabits_per_second) {
  return megabits_per_second * 125'000;
}
constexpr double to_megabits_per_second(double bytes_per_second) {
  return bytes_per_second / 125'000;
}

inline constexpr double payload_fraction = static_cast<double>(fragment_size) / full_packet_size;
// Audio, block headers and the two short packets of each frame.
inline constexpr double fixed_overhead_rate = to_bytes_per_second(0.25);
// The 15 of 30 frames a second of P5, with a margin for loss.
inline constexpr double promised_frame_fraction = 0.6;

inline double to_wire_rate(double frame_size, Duration frame_interval) {
  return frame_size / to_seconds(frame_interval) / payload_fraction + fixed_overhead_rate;
}

inline double to_frame_size(double wire_rate, Duration frame_interval) {
  return std::max(wire_rate - fixed_overhead_rate, 0.0) * payload_fraction *
         to_seconds(frame_interval);
}

}  // namespace voxcast
