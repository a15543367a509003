#pragma once

#include <algorithm>

#include "codec/encoder/ladder_plan.h"
#include "codec/encoder/source_region.h"
#include "codec/encoder/track_encoder.h"

namespace voxcast::codec {

// Encodes a base layer within its cap. Geometry decides base quality, so colors yield their bytes
// first. If even the cells' geometry is too large, the layer ends at a higher level.
class BaseLayerEncoder {
 public:
  explicit BaseLayerEncoder(const FrameEncoderOptions& options)
      : cap_(options.max_base_layer_size),
        max_size_(cap_),
        target_size_(cap_ * std::min(options.base_layer_target_fraction, 1.0)),
        track_encoder_(options.context_counts) {}

  void set_reserved_size(std::size_t size) {
    max_size_ = std::max(cap_ - std::min(size, cap_), min_base_layer_cap);
  }
  // trunk is loaded down to the cells of plan. Appends to the key form, leaves the decoded colors
  // in the tree, and returns their level.
  int encode_layer(SourceRegion& trunk, int root_level, const LayerPlan& plan, EncodedSlice& slice);

  // Returns what the last call added to the step codes of its plan.
  int get_coarseness() const { return coarseness_; }

 private:
  bool fit_colors(SourceRegion& trunk, int level, TrackHeader steps, EncodedSlice& slice);

  std::size_t cap_, max_size_;
  double target_size_;
  TrackEncoder track_encoder_;
  int coarseness_ = 0;  // Added to the step codes of the last frame.
};

}  // namespace voxcast::codec
