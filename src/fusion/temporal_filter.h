#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "fusion/brick_comparison.h"

namespace voxcast::fusion {

// In the order of precedence among the neighbors of a brick.
enum class BrickMotion : std::uint8_t {
  Unknown,  // It has too few voxels to tell.
  AtRest,
  Moving,
};

struct FilteredBrick {
  std::vector<ColoredVoxel> voxels;
  BrickMotion motion = BrickMotion::Unknown;
  int bypass_frame_count = 0;  // Frames until the next comparison.
  int rest_frame_count = 0;    // Consecutive frames without motion of the whole brick; saturates.
  BlockMask repeated_blocks = 0;
  // By block: the lowest RMS color difference at rest, in levels; 0 if unknown.
  std::array<float, block_count> color_noises{};
};

// Stops the flicker of surfaces at rest. A block of voxels that differs from the previous output
// by no more than noise is repeated exactly, which a delta form codes almost for free. Every other
// block is passed through, so motion is never smeared, and an error cannot accumulate.
//
// Noise cancels out over a whole brick, which shows motion of a tenth of a voxel. In a brick that
// has had none for several frames, a block is repeated unless it clearly differs; elsewhere, only
// if it clearly does not.
class TemporalFilter {
 public:
  // brick holds the previous output, and receives the new one. neighbor_motion is the highest of
  // the adjacent bricks' in the previous frame.
  void filter_brick(BrickKey key, ColoredVoxels voxels, BrickMotion neighbor_motion,
                    FilteredBrick& brick);

 private:
  // Returns the blocks to repeat, and sets the brick's motion.
  BlockMask compare_brick(ColoredVoxels voxels, BrickMotion neighbor_motion, FilteredBrick& brick);

  BrickComparison comparison_;
  std::vector<ColoredVoxel> selection_;
};

}  // namespace voxcast::fusion
