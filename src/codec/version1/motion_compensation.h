#pragma once

#include "codec/version1/occupancy_context.h"
#include "codec/version1/reference_window.h"

namespace voxcast::codec::version1 {

// From this level up, blocks have a color offset. At level 1 it would cost more than it saves.
inline constexpr int min_color_offset_level = 2;

struct BlockMotion {
  MotionVector vector{};
  MotionVector color_offset{};   // Added to vector for the colors, in quarters of a child edge.
  std::uint8_t match_class = 0;  // 0: the block is not predicted, and vector is unused.
};

// Returns the slot that slot 0 moves to.
inline std::size_t get_odd_axes(MotionVector vector) {
  return (vector[0] & 1) << 2 | (vector[1] & 1) << 1 | (vector[2] & 1);
}

// Returns the offset to the node that slot 0 moves to, modulo the window's edge.
inline Position get_node_offset(MotionVector vector) {
  return make_position(vector[0] >> 1 & 31, vector[1] >> 1 & 31, vector[2] >> 1 & 31);
}

// Sets the predicted occupancy and match class of the block's nodes, and sets their child colors in
// level to those of the reference. Returns the reference slices that it read.
SliceMask predict_block(const Block& block, const BlockMotion& motion, ReferenceWindow& window,
                        Level& level, OccupancyPrediction& prediction);

}  // namespace voxcast::codec::version1
