#pragma once

#include <cstdint>
#include <tuple>

#include "core/time.h"

namespace voxcast {

// The ages of one timed frame on a viewer. An age is the time since capture_time.
struct PlaybackTiming {
  std::uint32_t viewer_tag = 0;  // Random, and constant for one run of a client.
  ClusterTime capture_time;
  std::uint8_t layer_count = 0;  // Decoded.
  Duration arrival_age{};        // Of the last of those layers.
  Duration decode_start_age{};
  Duration decode_end_age{};
  Duration playout_age{};  // From then on, the frame could be displayed.
  Duration display_age{};
  bool operator==(const PlaybackTiming&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.viewer_tag, self.capture_time, self.layer_count, self.arrival_age,
                    self.decode_start_age, self.decode_end_age, self.playout_age, self.display_age);
  }
};

}  // namespace voxcast
