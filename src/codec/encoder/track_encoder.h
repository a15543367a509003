#pragma once

#include "codec/color/track_predictor.h"
#include "codec/encoded_frame.h"

namespace voxcast::codec {

// Both append to each form that slice has.
void write_track_marker(std::uint8_t marker, EncodedSlice& slice);
void write_track_header(TrackHeader header, EncodedSlice& slice);

// Encodes color tracks, or the colors of the base layer, for one region.
class TrackEncoder {
 public:
  // context_counts may be null.
  explicit TrackEncoder(ContextCounts* context_counts) : context_counts_(context_counts) {}

  // Prepares for any number of tracks of the nodes of leaf_level, of which there is at least one.
  // Overwrites colors, which are theirs and lie in an AlignedBuffer.
  void assign_colors(NodeTree& tree, int leaf_level, ColorVector* colors, const CellColors& cells);

  // See LevelTask.
  void set_error_bounded(bool is_bounded) { is_error_bounded_ = is_bounded; }
  bool is_error_bounded() const { return is_error_bounded_; }
  // Without this, encode_track does not write the decoded colors of the leaves.
  void set_leaves_needed(bool are_needed) { are_leaves_needed_ = are_needed; }

  // Both append to the key form and any fast form of slice, and leave the decoded colors in the
  // region's tree. The second also appends to the delta form.
  void encode_track(TrackHeader header, EncodedSlice& slice);
  void encode_track(TrackHeader header, const TrackReference& reference, MotionField& motion,
                    EncodedSlice& slice);
  // The same without the header and the motion vectors. If reference is null, it ignores motion and
  // writes no delta form.
  void encode_values(TrackHeader header, const TrackReference* reference, const MotionField& motion,
                     EncodedSlice& slice);

 private:
  void encode_levels(bool has_delta_form, Bytes& fast_payload);
  void finish_stream(SymbolEncoder& encoder, Bytes& payload) const;

  ContextCounts* context_counts_;
  bool is_error_bounded_ = false, are_leaves_needed_ = true;
  TrackPredictor predictor_;
  Coefficients targets_;
  SymbolEncoder key_encoder_, delta_encoder_;
};

}  // namespace voxcast::codec
