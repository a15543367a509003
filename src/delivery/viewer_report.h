#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <optional>

#include "delivery/slice_hint.h"

namespace voxcast {

// Where a viewer looks, in stage coordinates.
struct HeadPose {
  std::array<float, 3> position{};
  std::array<float, 3> forward = {0, 0, -1};  // Any length but zero.
  float field_of_view_rad = 2;                // Full angle of a cone that contains the view.
  float pixels_per_radian = 1200;             // Angular resolution of the display.

  bool is_finite() const {
    return std::isfinite(position[0] + position[1] + position[2] + forward[0] + forward[1] +
                         forward[2] + field_of_view_rad + pixels_per_radian);
  }
  bool is_valid() const {
    return is_finite() && forward != std::array<float, 3>{} && field_of_view_rad >= 0 &&
           pixels_per_radian > 0;
  }
  bool operator==(const HeadPose&) const = default;
};

// A frame of which a viewer decodes less than it was sent.
struct ReducedFrame {
  ClusterTime capture_time;
  std::uint8_t intact_layer_count = 0;  // The layers below this one are decoded as sent.
  TileMask intact_tiles = 0;            // So are all layers of these tiles.
  bool operator==(const ReducedFrame&) const = default;
};

// What a viewer tells its relay besides packet arrivals. PlayoutBuffer::get_report() fills all but
// the last three fields.
struct ViewerReport {
  Duration deadline_age{};        // A layer that arrives later after its capture is not decoded.
  std::uint32_t decode_rate = 0;  // Decode cost (get_decode_cost) per millisecond; 0 if unknown.
  std::optional<ReducedFrame> reduced_frame;  // The most recent one.
  std::uint32_t max_point_count = 0;          // Of a displayed frame; 0: no limit.
  std::uint32_t bandwidth_limit_kbps = 0;     // 0: none. The base layer and audio always flow.
  std::optional<HeadPose> head_pose;          // Absent: equal detail in every direction.
  std::uint8_t other_stream_count = 0;        // Further relays that send media, as in a failover.
  bool operator==(const ViewerReport&) const = default;
};

}  // namespace voxcast
