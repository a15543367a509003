#pragma once

#include <bit>

#include "delivery/sender/level_selector.h"
#include "delivery/sender/reference_tracker.h"
#include "delivery/sender/slice_selector.h"

namespace voxcast {

// units is a BlockContent or DecodedUnits.
void add_base_units(const StoredFrame& frame, auto& units) {
  for (int slice_index = 0; slice_index < std::ssize(frame.layers[0]->slices); ++slice_index) {
    units.add_unit(make_frame_unit(*frame.layers[0], slice_index, Form::Key));
  }
}

inline Form get_chosen_form(const SliceChoice& choice, const EncodedLayer& layer, int slice_index) {
  return layer.slices.size() > 1 ? choice.options[slice_index].form : choice.trunk_form;
}

// Adds slices of layers to units, and calls visit(FrameUnit) for each. It has the form of
// get_form(layer, slice index) if that decodes after reference, and otherwise the key form.
void add_decodable_units(std::span<const SharedLayer> layers, const DecodedSlices& slices,
                         const auto& get_form, const DecodedUnits& reference, DecodedUnits& units,
                         const auto& visit) {
  for (const SharedLayer& layer : layers) {
    for (SliceMask mask = slices[layer->layer_index] & get_first_slices(layer->slices.size());
         mask != 0; mask &= mask - 1) {
      const int slice_index = std::countr_zero(mask);
      FrameUnit unit = make_frame_unit(*layer, slice_index, get_form(*layer, slice_index));
      if (!is_unit_decodable(unit, layer->reference_time, units, reference))
        unit = make_frame_unit(*layer, slice_index, Form::Key);
      units.add_unit(unit);
      visit(unit);
    }
  }
}

// A frame that exceeds its limit is chosen again at up to 2 to this power of the price of bytes.
inline constexpr int max_reduction_step = 12;

// Bounds the detail of one frame.
struct DetailLimit {
  int layer_count = max_layer_count;  // With the base layer.
  double size = 0;                    // Without it.
};

struct SelectedDetail {
  double size = 0;
  bool is_cut = false;  // By DetailLimit::size.
};

// Turns a viewer's level or its choice of rungs into the units of each frame's detail, each in a
// form that the viewer can decode.
class UnitSelector {
 public:
  // Both add units to content, within limit; those of layer 1 whatever they cost. Call in capture
  // order, and send content unless it stays empty.
  SelectedDetail add_detail_units(const StoredFrame& frame, const LevelSelector& levels,
                                  DetailLimit limit, BlockContent& content);
  // offer is that of the selector's last choice, and has the slices of frame.
  SelectedDetail add_detail_units(const StoredFrame& frame, const SliceOffer& offer,
                                  const SliceSelector& selector, DetailLimit limit,
                                  BlockContent& content);

  // See ReferenceTracker.
  void reduce_frame(const ReducedFrame& frame) { references_.reduce_frame(frame); }
  bool has_recent_loss() const { return references_.has_recent_loss(); }

 private:
  struct Selection {
    BlockContent content;
    DecodedUnits units;
    std::uint32_t delta_layer_mask = 0;
    double size = 0;  // Without the base layer.
  };

  // Lowers max_level, in steps of a quarter, until its units fit max_size.
  SelectedDetail add_level(const StoredFrame& frame, double max_level, Form form, double max_size,
                           BlockContent& content);
  // Returns content with slices added. get_form(layer, slice index) is the preferred form.
  Selection select_units(const StoredFrame& frame, const DecodedSlices& slices,
                         const auto& get_form, const BlockContent& content) const;
  void accept_selection(const Selection& selection, BlockContent& content);

  ReferenceTracker references_;
};

}  // namespace voxcast
