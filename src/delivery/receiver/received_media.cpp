#include "delivery/receiver/received_media.h"

namespace voxcast {

SharedLayer make_shared_layer(const ReceivedLayer& layer, std::optional<CaptureBound> local_bound) {
  if (layer.units.empty() || layer.bounds.size() != layer.units.front().slice_count) return nullptr;
  EncodedLayer result{.frame_id = layer.frame_id,
                      .reference_time = layer.reference_time,
                      .layer_index = layer.layer_index,
                      .layer_count = layer.layer_count,
                      .full_layer_count = layer.full_layer_count,
                      .voxel_size = layer.voxel_size,
                      .slices = std::vector<EncodedSlice>(layer.bounds.size()),
                      .role = layer.units.front().role,
                      .capture_bound = local_bound,
                      .tile_id = layer.tile_id,
                      .slice_table = Bytes(layer.slice_table.begin(), layer.slice_table.end())};
  for (const FrameUnit& unit : layer.units) {
    EncodedSlice& slice = result.slices[unit.slice_index];
    slice.get_payload(unit.form).assign(unit.payload.begin(), unit.payload.end());
    slice.reference_slices |= unit.reference_slices;
    slice.point_count = unit.point_count;
    slice.bounds = layer.bounds[unit.slice_index];
  }
  for (const EncodedSlice& slice : result.slices) {
    if (slice.key_payload.empty()) return nullptr;
  }
  return std::make_shared<const EncodedLayer>(std::move(result));
}

}  // namespace voxcast
