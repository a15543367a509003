#pragma once

#include "codec/color/level_residuals.h"
#include "codec/motion/motion_compensation.h"
#include "codec/octree/region.h"

namespace voxcast::codec {

// The leaves of a color track lie at most this many levels below the exact geometry.
inline constexpr int max_predicted_depth = 2;

// The first bytes of a color track.
struct TrackHeader {
  std::uint8_t luma_step_code = 0, chroma_step_code = 0;
};

// All that the encoder and the decoder of a color track compute alike: the predictions of each
// level from the base layer, from the level above and from the reference frame.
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

  // Call both for each level from the top level down to the one above the leaves, and set the
  // values in between. The colors go to the tree.
  LevelResiduals& start_level(int level);
  void finish_level(int level) { level_.reconstruct_children((*tree_)[level - 1].colors.data()); }

  const ColorTransform& get_transform() const { return transform_; }

 private:
  NodeTree* tree_ = nullptr;
  int cell_level_ = max_level;
  bool has_reference_ = false;
  ColorTransform transform_;
  Coefficients base_, reference_;
  LevelResiduals level_;
  MotionCompensator compensator_;
  AlignedBuffer<ColorVector> colors_;
};

// Codes the values of TrackPredictor::reconstruct_mean.
Int16x4 code_mean(auto& coder, Int16x4 values) {
  IntegerModel model;
  for (int channel = 0; channel < channel_count; ++channel)
    values[channel] = model.code_signed(coder, values[channel]);
  return values;
}

}  // namespace voxcast::codec
