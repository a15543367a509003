#pragma once

#include "codec/color/track_predictor.h"
#include "codec/encoder/color_quantizer.h"

namespace voxcast::codec {

// Encodes color tracks, or the colors of the base layer, for one region.
class TrackEncoder {
 public:
  // context_counts may be null.
  explicit TrackEncoder(ContextCounts* context_counts) : context_counts_(context_counts) {}

  // Prepares for any number of tracks of the nodes of leaf_level, of which there is at least one.
  // Overwrites colors, which are theirs.
  void assign_colors(Region& region, int leaf_level, ColorVector* colors);

  // See ColorQuantizer.
  void set_error_bounded(bool is_bounded) { quantizer_.set_error_bounded(is_bounded); }

  // Both append to the key form and any fast form of slice, and leave the decoded colors in the
  // region's tree. The second also appends to the delta form.
  void encode_track(TrackHeader header, EncodedSlice& slice);
  void encode_track(TrackHeader header, const TrackReference& reference, MotionField& motion,
                    EncodedSlice& slice);

 private:
  void start_track(TrackHeader header, EncodedSlice& slice);
  template <typename Writer>
  void encode_levels(Writer key_writer, Writer* delta_writer, Bytes& fast_payload);
  Int16x4 quantize_mean();

  ContextCounts* context_counts_;
  TrackPredictor predictor_;
  Coefficients targets_;
  ColorQuantizer quantizer_;
  CoefficientSyntax key_syntax_, delta_syntax_;
};

}  // namespace voxcast::codec
