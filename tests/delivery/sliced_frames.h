#pragma once

#include <cmath>
#include <vector>

#include "codec/ladder.h"
#include "delivery/viewer_report.h"

namespace voxcast {

// Ten performers of 2 m² stand 2 m apart, from x = -9 to 9. Each is one slice.
inline constexpr int performer_count = 10;

// Returns a live ladder: a base layer of 64 mm, a trunk of 32 mm, and tracks of 16, 8 and 4 mm on
// their geometry. areas has a factor on the points and bytes of each slice.
inline std::vector<SharedLayer> make_sliced_frame(
    int frame_index, const std::vector<float>& areas = std::vector<float>(performer_count, 1)) {
  using enum LayerKind;
  constexpr std::array<LayerRole, 8> roles = {{{Combined, 1, 0, 4, 3},
                                               {Geometry, 1, 0, 3, 3},
                                               {Geometry, 1, 0, 2, 2},
                                               {ColorTrack, 1, 0, 2, 2},
                                               {Geometry, 2, 0, 1, 1},
                                               {ColorTrack, 1, 0b1000, 1, 1},
                                               {Geometry, 2, 0b1000, 0, 0},
                                               {ColorTrack, 1, 0b101000, 0, 0}}};
  const auto get_time = [](int index) { return ClusterTime(1000s) + index * 33333us; };
  std::vector<SharedLayer> layers;
  for (const LayerRole& role : roles) {
    EncodedLayer layer{.frame_id = {1, get_time(frame_index)},
                       .reference_time = get_time(frame_index - 1),
                       .layer_index = static_cast<std::uint8_t>(layers.size()),
                       .layer_count = roles.size(),
                       .full_layer_count = roles.size(),
                       .voxel_size = std::ldexp(0.004F, role.node_level),
                       .role = role};
    const bool is_sliced = layers.size() >= 2;
    for (std::size_t index = 0; index < (is_sliced ? areas.size() : 1); ++index) {
      const float area = is_sliced ? areas[index] : performer_count;
      const auto point_count = static_cast<std::uint32_t>(area * (128'000 >> 2 * role.node_level));
      const float x = 2.0F * index - 9;
      EncodedSlice slice{.key_payload = Bytes(8 + point_count / 8, 100),
                         .point_count = point_count,
                         .bounds = {{x - 0.3F, 0, -0.3F}, {x + 0.3F, 2, 0.3F}}};
      if (role.kind == ColorTrack) {
        slice.delta_payload = Bytes(6 + point_count / 16, 100);
        slice.reference_slices = get_slice_bit(index);
      }
      layer.slices.push_back(std::move(slice));
    }
    layers.push_back(std::make_shared<const EncodedLayer>(std::move(layer)));
  }
  return layers;
}

inline HeadPose face_performer(int index) {
  return {{2.0F * index - 9, 1, 1.5F}, {0, 0, -1}, 1.5F};
}

}  // namespace voxcast
