#include "harness/scenario/quality/slice_layout.h"

#include <algorithm>

#include "harness/scenario/quality/point_index.h"

namespace voxcast {

void SliceLayout::add_layer(const EncodedLayer& layer) {
  if (layer.slices.size() <= 1 || layer.layer_index > first_sliced_layer) return;
  first_sliced_layer = layer.layer_index;
  slice_count = static_cast<int>(layer.slices.size());
  float point_count = 0;
  for (const EncodedSlice& slice : layer.slices) point_count += slice.point_count;
  for (int index = 0; index < slice_count; ++index) {
    point_fractions[index] = layer.slices[index].point_count / std::max(point_count, 1.0F);
    bounds[index] = layer.slices[index].bounds;
  }
}

// The slice of isolated voxels overlaps the others, but has no points in the first sliced layer.
int SliceLayout::find_slice(const std::array<float, 3>& position) const {
  std::pair nearest(std::numeric_limits<float>::infinity(), 0);
  for (int index = 0; index < slice_count; ++index) {
    if (point_fractions[index] > 0)
      nearest = std::min(nearest, {get_squared_distance(bounds[index], position), index});
  }
  return nearest.second;
}

LayerMask SliceLayout::get_slice_layers(const DecodedSlices& slices, int slice_index,
                                        int layer_count) const {
  LayerMask layers = 1;
  for (int index = 1; index < layer_count; ++index)
    layers |= (slices[index] >> (index < first_sliced_layer ? 0 : slice_index) & 1) << index;
  return layers;
}

}  // namespace voxcast
