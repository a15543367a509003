#pragma once

#include <array>

#include "codec/color/coefficient_model.h"
#include "codec/color/color_transform.h"
#include "codec/color/level_steps.h"
#include "codec/motion/motion_compensation.h"
#include "codec/octree/region.h"

namespace voxcast::codec {

// The leaves of a color track lie at most this many levels below the exact geometry.
inline constexpr int max_predicted_depth = 2;

// Precedes the header of an independent track, which takes no prediction from the base layer. Its
// colors therefore stay the same as long as its slice does.
inline constexpr std::uint8_t independent_track_marker = 255;
static_assert(independent_track_marker > max_step_code);
inline const CellColors no_cell_colors;

// One level of a track while it is coded. Its nodes have colors and neighbors.
struct TrackLevel {
  const LevelShape& shape;
  std::array<LevelSteps, channel_count> steps;
  // By tile. base replaces the prediction from the neighbors unless it is null, and reference is
  // null without a delta form.
  const TileCoefficients *base, *reference;
  bool has_leaf_children;
  ColorVector* child_colors;
};

// All that the encoder and the decoder of a color track compute alike: the predictions of each
// level from the base layer and from the reference frame.
class TrackPredictor {
 public:
  // Prepares for any number of tracks on the nodes of leaf_level, of which there is at least one.
  void assign_geometry(NodeTree& tree, int leaf_level, const CellColors& cells);

  void start_track(TrackHeader header);
  // For the delta form; call after start_track.
  void assign_reference(const TrackReference& reference, const MotionField& motion);

  // The mean color of all leaves is get_predicted_mean() plus a multiple of these steps.
  ColorVector get_mean_steps() const;
  ColorVector get_predicted_mean() const { return base_.mean; }
  void reconstruct_mean(Int16x4 values);

  // Call for each level from the top level down to the one above the leaves, and code its tiles
  // before the next call. The colors go to the tree.
  TrackLevel start_level(int level);

  const ColorTransform& get_transform() const { return transform_; }

 private:
  NodeTree* tree_ = nullptr;
  int cell_level_ = max_level;
  TrackHeader header_;
  bool has_reference_ = false;
  ColorTransform transform_;
  Coefficients base_, reference_;
  MotionCompensator compensator_;
  AlignedBuffer<ColorVector> colors_;
};

// Codes the values of TrackPredictor::reconstruct_mean.
Int16x4 code_mean(auto& coder, Int16x4 values) {
  for (int channel = 0; channel < channel_count; ++channel)
    values[channel] = coder.code_value(mean_contexts.begin, values[channel]);
  return values;
}

}  // namespace voxcast::codec
