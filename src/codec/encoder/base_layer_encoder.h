#pragma once

#include "codec/encoder/ladder_plan.h"
#include "codec/encoder/source_region.h"
#include "codec/encoder/track_encoder.h"

namespace voxcast::codec {

// Encodes a base layer within its cap. Geometry decides base quality, so colors yield their bytes
// first. If even the cells' geometry is too large, the layer ends at a higher level.
class BaseLayerEncoder {
 public:
  explicit BaseLayerEncoder(const FrameEncoderOptions& options)
      : max_size_(options.max_base_layer_size),
        target_size_(max_size_ * std::min(options.base_layer_target_fraction, 1.0)),
        track_encoder_(options.context_counts) {}

  // trunk is loaded down to the cells of plan. Appends to the key form, leaves the decoded colors
  // in the tree, and returns their level.
  int encode_layer(SourceRegion& trunk, int root_level, const LayerPlan& plan, EncodedSlice& slice);

  // Returns what the last call added to the step codes of its plan.
  int get_coarseness() const { return coarseness_; }

 private:
  bool fit_colors(SourceRegion& trunk, int level, TrackHeader steps, EncodedSlice& slice);

  std::size_t max_size_;
  double target_size_;
  TrackEncoder track_encoder_;
  int coarseness_ = 0;  // Added to the step codes of the last frame.
};

}  // namespace voxcast::codec
