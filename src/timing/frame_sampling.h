#pragma once

#include "core/random.h"
#include "core/time.h"

namespace voxcast {

inline constexpr std::uint64_t timed_frame_stride = 4;

// Selects one frame in stride, the same on every node and viewer. The frames of a multiple of
// stride are a subset. It uses a hash, since a fixed period would alias with a display's refresh.
constexpr bool is_frame_timed(ClusterTime capture_time, std::uint64_t stride = timed_frame_stride) {
  const auto bits = static_cast<std::uint64_t>(capture_time.time_since_epoch().count());
  return Random(bits).draw_bits() % stride == 0;
}

}  // namespace voxcast
