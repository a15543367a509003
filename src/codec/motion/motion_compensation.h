#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "codec/motion/motion_field.h"
#include "codec/motion/node_locator.h"

namespace voxcast::codec {

// The leaves of one unit of a color track, from which the same unit of the next frame predicts.
struct TrackReference {
  // By slot: 8 bits of each channel and a count of 1, so that one multiplication weights them all.
  // An empty slot is 0.
  using ChildSamples = std::array<std::uint32_t, slot_count>;

  void assign_leaves(const NodeTree& tree, int leaf_level);

  int level = 0;                        // Of the leaves.
  std::vector<Position> positions;      // Of their parents.
  AlignedBuffer<ChildSamples> samples;  // By 1 + the parent's index. Entry 0 is empty.
};

class MotionCompensator {
 public:
  // Interpolates a color from reference for each node of tree at reference.level. reference has a
  // leaf, and the blocks of motion lie 2 to 8 levels above the leaves.
  void predict_colors(const NodeTree& tree, const TrackReference& reference,
                      const MotionField& motion, ColorVector* colors);

 private:
  NodeLocator locator_;
  // By parent: the position of its slot 0 in the reference, in quarters of a leaf's edge.
  AlignedBuffer<Int16x4> origins_;
};

}  // namespace voxcast::codec
