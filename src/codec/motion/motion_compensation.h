#pragma once

#include "codec/motion/motion_field.h"
#include "codec/motion/node_locator.h"

namespace voxcast::codec {

// The leaves of one unit of a color track, from which the same unit of the next frame predicts.
struct TrackReference {
  void assign_leaves(const NodeTree& tree, int leaf_level);

  int level = 0;
  std::vector<Position> positions;
  // By 1 + the leaf's index: 10 bits of each channel and a count of 1, in 16-bit fields, so that
  // one multiplication weights them all. Entry 0 is 0.
  AlignedBuffer<std::uint64_t> samples;
};

class MotionCompensator {
 public:
  // Interpolates a color from reference for each node of tree at reference.level. reference has a
  // leaf, and the blocks of motion lie 2 to 8 levels above the leaves.
  void predict_colors(const NodeTree& tree, const TrackReference& reference,
                      const MotionField& motion, ColorVector* colors);

 private:
  NodeLocator locator_;
};

}  // namespace voxcast::codec
