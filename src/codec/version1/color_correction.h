#pragma once

#include "codec/version1/color_batch.h"

// The transform keeps the mean of a node's children, so no lower level would remove the error of a
// base layer that was quantized coarsely to fit its cap. A correction codes that error once.
namespace voxcast::codec::version1 {

inline PackedColor add_color_difference(PackedColor color, const std::int16_t* difference,
                                        ColorSteps steps) {
  Channels channels = unpack_channels(color);
  for (int channel = 0; channel < channel_count; ++channel) {
    channels[channel] += difference[channel] * steps[get_context_group(channel)];
  }
  return pack_channels(channels);
}

// Calls visit(node, slot, color) for each child of a refined level, in Morton order.
template <typename Visit>
void for_each_child_color(Level& level, const Visit& visit) {
  for (std::uint32_t node = 0; node < level.node_count; ++node) {
    for (unsigned slots = level.occupancy[node]; slots != 0; slots &= slots - 1) {
      const int slot = std::countr_zero(slots);
      visit(node, slot, level.child_colors[get_child_color_index(node, slot)]);
    }
  }
}

}  // namespace voxcast::codec::version1
