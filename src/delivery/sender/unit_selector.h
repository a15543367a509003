#pragma once

#include "delivery/sender/level_selector.h"
#include "delivery/sender/reference_tracker.h"

namespace voxcast {

// units is a BlockContent or DecodedUnits.
void add_base_units(const StoredFrame& frame, auto& units) {
  for (int slice_index = 0; slice_index < std::ssize(frame.layers[0]->slices); ++slice_index) {
    units.add_unit(make_frame_unit(*frame.layers[0], slice_index, Form::Key));
  }
}

// Bounds the detail of one frame.
struct DetailLimit {
  int layer_count = max_layer_count;  // With the base layer.
  double size = 0;                    // Without it.
};

struct SelectedDetail {
  double size = 0;
  bool is_cut = false;  // By DetailLimit::size.
};

// Chooses the slices of each frame's detail, and for each a form that the viewer can decode.
class UnitSelector {
 public:
  // Adds the useful units of the current level to content, within limit; those of layer 1 whatever
  // they cost. Call in capture order, and send content unless it stays empty.
  SelectedDetail add_detail_units(const StoredFrame& frame, const LevelSelector& levels,
                                  const ViewFilter& view_filter, DetailLimit limit,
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

  // Returns content with slices added, each in the best form that the viewer can decode.
  Selection select_units(const StoredFrame& frame, const DecodedSlices& slices,
                         const LevelSelector& levels, const BlockContent& content) const;

  ReferenceTracker references_;
};

}  // namespace voxcast
