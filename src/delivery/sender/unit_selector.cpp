#include "delivery/sender/unit_selector.h"

#include <algorithm>
#include <bit>

namespace voxcast {
namespace {

// Returns the useful slices of layer; of the level's top layer, only its fraction of their points.
SliceMask select_slices(const EncodedLayer& layer, const ViewFilter& view_filter, double level) {
  SliceMask slices = 0;
  double point_count = 0;
  for (std::size_t index = 0; index < layer.slices.size(); ++index) {
    if (!view_filter.is_slice_useful(layer, layer.slices[index])) continue;
    slices |= 1U << index;
    point_count += layer.slices[index].point_count;
  }
  const double max_point_count = point_count * std::max(level - layer.layer_index, 0.0);
  while (point_count > max_point_count) {
    const int index = std::bit_width(slices) - 1;
    slices ^= 1U << index;
    point_count -= layer.slices[index].point_count;
  }
  return slices;
}

}  // namespace

void UnitSelector::add_detail_units(const StoredFrame& frame, const LevelSelector& levels,
                                    const ViewFilter& view_filter, DetailLimit limit,
                                    BlockContent& content) {
  DecodedUnits units{.frame_id = frame.frame_id};
  add_base_units(frame, units);
  std::uint32_t delta_layer_mask = 0;
  FrameCost& remaining = limit.cost;
  const int layer_count = std::min(limit.layer_count, frame.prefix_layer_count);
  for (int layer_index = 1; layer_index < layer_count; ++layer_index) {
    const EncodedLayer& layer = *frame.layers[layer_index];
    for (SliceMask slices = select_slices(layer, view_filter, levels.get_level()); slices != 0;
         slices &= slices - 1) {
      FrameUnit unit =
          make_frame_unit(layer, std::countr_zero(slices), levels.get_preferred_form(layer_index));
      if (!is_unit_decodable(unit, layer.reference_time, units, references_.get_reference())) {
        unit = make_frame_unit(layer, unit.slice_index, Form::Key);
        if (!is_unit_decodable(unit, {}, units, units)) continue;
      }
      remaining.size -= static_cast<double>(unit.payload.size());
      remaining.decode_cost -= get_decode_cost(unit.point_count, unit.form);
      // The base layer announced layer 1, and the viewer would wait for it.
      if (layer_index > 1 && (remaining.size < 0 || remaining.decode_cost < 0)) break;
      content.add_unit(unit);
      units.add_unit(unit);
      if (unit.form == Form::Delta) delta_layer_mask |= 1U << layer_index;
    }
  }
  if (content.layer_end > 0) references_.add_frame(units, delta_layer_mask);
}

}  // namespace voxcast
