#pragma once

#include "codec/encoded_frame.h"

namespace voxcast {

// How the points of a frame are divided among its slices.
struct SliceLayout {
  int first_sliced_layer = max_layer_count;
  int slice_count = 1;
  std::array<float, max_slice_count> point_fractions{1};
  std::array<Bounds, max_slice_count> bounds{};

  // Call for the layers of one frame, in any order.
  void add_layer(const EncodedLayer& layer);
  // Returns the nearest slice that codes a surface.
  int find_slice(const std::array<float, 3>& position) const;
  // Returns which of the first layer_count layers slice_index displays.
  LayerMask get_slice_layers(const DecodedSlices& slices, int slice_index, int layer_count) const;
};

}  // namespace voxcast
