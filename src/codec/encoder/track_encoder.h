#pragma once

#include "codec/color/track_predictor.h"
#include "codec/encoded_frame.h"

namespace voxcast::codec {

// Encodes color tracks, or the colors of the base layer, for one region.
class TrackEncoder {
 public:
  // context_counts may be null.
  explicit TrackEncoder(ContextCounts* context_counts) : context_counts_(context_counts) {}

  // Prepares for any number of tracks of the nodes of leaf_level, of which there is at least one.
  // Overwrites colors, which are theirs and lie in an AlignedBuffer. See
  // independent_track_marker.
  void assign_colors(Region& region, int leaf_level, ColorVector* colors,
                     bool is_independent = false);

  // See LevelTask.
  void set_error_bounded(bool is_bounded) { is_error_bounded_ = is_bounded; }
  // Without this, encode_track does not write the decoded colors of the leaves.
  void set_leaves_needed(bool are_needed) { are_leaves_needed_ = are_needed; }

  // Both append to the key form and any fast form of slice, and leave the decoded colors in the
  // region's tree. The second also appends to the delta form.
  void encode_track(TrackHeader header, EncodedSlice& slice);
  void encode_track(TrackHeader header, const TrackReference& reference, MotionField& motion,
                    EncodedSlice& slice);

 private:
  void encode_levels(bool has_delta_form, Bytes& fast_payload);
  void finish_stream(SymbolEncoder& encoder, Bytes& payload) const;

  ContextCounts* context_counts_;
  bool is_error_bounded_ = false, are_leaves_needed_ = true, is_independent_ = false;
  TrackPredictor predictor_;
  Coefficients targets_;
  SymbolEncoder key_encoder_, delta_encoder_;
};

}  // namespace voxcast::codec
