#pragma once

#include <bit>
#include <map>

#include "delivery/frame_store.h"

namespace voxcast {

// Removes the duplicates among the tile layers of several paths. It holds no layer back and chooses
// no stream: the decoder gives each cell one source, whichever tiles a frame has.
class TileMerger {
 public:
  // Returns false for a duplicate. The caller rejects layers older than max_backbone_age.
  bool add_layer(const FrameId& frame_id, int layer_index) {
    const ClusterTime min_capture_time = frame_id.capture_time - record_lifetime;
    layer_masks_.erase(layer_masks_.begin(), layer_masks_.lower_bound({min_capture_time, 0}));
    LayerMask& mask = layer_masks_[{frame_id.capture_time, frame_id.stream_id}];
    const bool is_new = (mask >> layer_index & 1) == 0;
    mask |= 1U << layer_index;
    return is_new;
  }

  // Returns how many of the frame's first layers have arrived.
  int count_prefix_layers(const FrameId& frame_id) const {
    const auto match = layer_masks_.find({frame_id.capture_time, frame_id.stream_id});
    return match == layer_masks_.end() ? 0 : std::countr_one(match->second);
  }

 private:
  static constexpr Duration record_lifetime = max_backbone_age + 100ms;

  std::map<std::pair<ClusterTime, StreamId>, LayerMask> layer_masks_;
};

}  // namespace voxcast
