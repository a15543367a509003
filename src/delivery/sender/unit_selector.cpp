#include "delivery/sender/unit_selector.h"

#include <algorithm>
#include <cmath>

#include "codec/ladder.h"

namespace voxcast {

UnitSelector::Selection UnitSelector::select_units(const StoredFrame& frame,
                                                   const DecodedSlices& slices,
                                                   const LevelSelector& levels,
                                                   const BlockContent& content) const {
  Selection selection{.content = content, .units = {.frame_id = frame.frame_id}};
  add_base_units(frame, selection.units);
  visit_units(frame.get_prefix().subspan(1), slices, levels.get_preferred_form(),
              [&](FrameUnit unit) {
                const EncodedLayer& layer = *frame.layers[unit.layer_index];
                if (!is_unit_decodable(unit, layer.reference_time, selection.units,
                                       references_.get_reference()))
                  unit = make_frame_unit(layer, unit.slice_index, Form::Key);
                selection.size += unit.payload_size;
                selection.content.add_unit(unit);
                selection.units.add_unit(unit);
                if (unit.form == Form::Delta) selection.delta_layer_mask |= 1U << unit.layer_index;
              });
  return selection;
}

SelectedDetail UnitSelector::add_detail_units(const StoredFrame& frame, const LevelSelector& levels,
                                              const ViewFilter& view_filter, DetailLimit limit,
                                              BlockContent& content) {
  constexpr double level_step = 0.25;
  // The base layer announced layer 1, and the viewer would wait for it.
  constexpr double min_level = 2;
  const SliceFilter is_useful = [&](const EncodedLayer& layer, const EncodedSlice& slice) {
    return view_filter.is_slice_useful(layer, slice);
  };
  const double max_level = std::min<double>(levels.get_level(), limit.layer_count);
  for (double level = max_level;; level = level_step * (std::ceil(level / level_step) - 1)) {
    const Selection selection =
        select_units(frame, select_rung(frame.get_prefix(), level, is_useful), levels, content);
    if (level > min_level && selection.size > limit.size) continue;
    content = selection.content;
    if (content.layer_end > 0) references_.add_frame(selection.units, selection.delta_layer_mask);
    return {selection.size, level < max_level};
  }
}

}  // namespace voxcast
