#include "delivery/sender/unit_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "codec/ladder.h"

namespace voxcast {

UnitSelector::Selection UnitSelector::select_units(const StoredFrame& frame,
                                                   const DecodedSlices& slices,
                                                   const auto& get_form,
                                                   const BlockContent& content) const {
  Selection selection{.content = content, .units = {.frame_id = frame.frame_id}};
  add_base_units(frame, selection.units);
  add_decodable_units(frame.get_prefix().subspan(1), slices, get_form, references_.get_reference(),
                      selection.units, [&](const FrameUnit& unit) {
                        selection.size += unit.payload_size;
                        selection.content.add_unit(unit);
                        if (unit.form == Form::Delta)
                          selection.delta_layer_mask |= 1U << unit.layer_index;
                      });
  return selection;
}

void UnitSelector::accept_selection(const Selection& selection, BlockContent& content) {
  content = selection.content;
  if (content.layer_end > 0) references_.add_frame(selection.units, selection.delta_layer_mask);
}

SelectedDetail UnitSelector::add_detail_units(const StoredFrame& frame, const LevelSelector& levels,
                                              DetailLimit limit, BlockContent& content) {
  return add_level(frame, std::min<double>(levels.get_level(), limit.layer_count),
                   levels.get_preferred_form(), limit.size, content);
}

SelectedDetail UnitSelector::add_detail_units(const StoredFrame& frame, const SliceOffer& offer,
                                              const SliceSelector& selector, DetailLimit limit,
                                              BlockContent& content) {
  const int layer_count = std::min(limit.layer_count, frame.prefix_layer_count);
  const int trunk_layer_count = offer.get_rungs().front().layer_index + 1;
  SliceChoice choice = selector.get_choice();
  const auto get_form = [&](const EncodedLayer& layer, int slice_index) {
    return get_chosen_form(choice, layer, slice_index);
  };
  for (int step = 0; step < max_reduction_step;) {
    const Selection selection =
        select_units(frame, list_slices(offer, choice, layer_count), get_form, content);
    if (selection.size <= limit.size) {
      accept_selection(selection, content);
      if (content.layer_end > trunk_layer_count)
        content.hint_count =
            static_cast<std::uint8_t>(frame.layers[trunk_layer_count]->slices.size());
      std::copy_n(selector.get_hints().begin(), content.hint_count, content.hints.begin());
      return {selection.size, step > 0};
    }
    if (selection.content.layer_end <= trunk_layer_count) break;
    choice = selector.reduce_choice(++step);
  }
  return {add_level(frame, trunk_layer_count, choice.trunk_form, limit.size, content).size, true};
}

SelectedDetail UnitSelector::add_level(const StoredFrame& frame, double max_level, Form form,
                                       double max_size, BlockContent& content) {
  constexpr double level_step = 0.25;
  // The base layer announced layer 1, and the viewer would wait for it.
  constexpr double min_level = 2;
  for (double level = max_level;; level = level_step * (std::ceil(level / level_step) - 1)) {
    const Selection selection = select_units(
        frame, select_rung(frame.get_prefix(), level),
        [form](const EncodedLayer&, int) { return form; }, content);
    if (level > min_level && selection.size > max_size) continue;
    accept_selection(selection, content);
    return {selection.size, level < max_level};
  }
}

}  // namespace voxcast
