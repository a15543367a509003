#pragma once

#include "codec/encoder/motion_solver.h"
#include "codec/motion/node_locator.h"

namespace voxcast::codec {

// What motion estimation keeps of one frame of a region. Lengths are in voxels.
struct MotionHistory {
  struct Level {
    std::vector<Position> positions;
    std::vector<Float4> features;  // By 1 + the node's index: its centroid and luma.
  };

  std::vector<Level> levels;  // From the finest one up; empty before the first frame.
  std::vector<Position> vertices;
  std::vector<Float4> vectors;  // By vertex; empty if none were estimated.
};

// Fits a smooth motion field to the shape and the luma of a region, coarse to fine. It is a colored
// iterative-closest-point registration of node centroids.
class MotionEstimator {
 public:
  // Describes the levels from finest_level up to cell_level. colors are those of finest_level,
  // whose children tree must have. tree must stay unchanged until estimate_motion returns.
  void start_frame(NodeTree& tree, int finest_level, int cell_level, const ColorVector* colors);

  // previous has the same levels.
  void estimate_motion(const MotionHistory& previous, int block_level);
  // Replaces previous with this frame.
  void finish_frame(MotionHistory& previous) { std::swap(previous, current_); }

  const MotionGrid& get_grid() const { return grid_; }

  // Rounds the estimate of the frame finished last, for a track with leaves at leaf_level. The
  // result is valid until the next call.
  MotionField& quantize_motion(const MotionHistory& frame, int leaf_level, int luma_step);

 private:
  // A node of the current frame. Lengths are in edges of its level.
  struct Sample {
    Float4 feature;
    Float4 block_fractions;
    Float4 luma_gradient;
    Matrix3 normal_projection;
  };

  void initialize_vectors(const MotionHistory& previous);
  void select_samples(int level, std::uint32_t stride);
  void match_samples(int level, const MotionHistory::Level& reference);

  NodeTree* tree_ = nullptr;
  int finest_level_ = 0, cell_level_ = 0;
  MotionHistory current_;
  std::vector<float> weights_;

  MotionGrid grid_;
  MotionField field_;
  NodeLocator locator_;
  std::vector<Sample> samples_;
  std::vector<MotionConstraint> constraints_;  // One for each cell.
  std::vector<std::uint32_t> sample_ends_;     // By constraint.
  MotionSolver solver_;
};

}  // namespace voxcast::codec
