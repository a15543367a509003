#pragma once

#include "codec/version1/motion_compensation.h"

namespace voxcast::codec::version1 {

// Sets the child colors of the block's nodes in level to the reference's, interpolated trilinearly
// at motion.vector plus motion.color_offset. Returns the reference slices that it read.
SliceMask interpolate_block_colors(const Block& block, const BlockMotion& motion,
                                   ReferenceWindow& window, Level& level);

}  // namespace voxcast::codec::version1
