#pragma once

#include "../octree_levels.h"

namespace voxcast::codec {

// Which voxels near a surface are occupied.
enum class Voxelization : std::uint8_t {
  Conservative,  // All that it intersects, as when a finer cloud is downsampled.
  Sampled,       // Those that it intersects by more than a corner.
  Thin,          // Between one layer along the dominant axis and Sampled.
};

// Returns the voxels of a random figure of limbs, with cloth folds and a few flat plates. scale is
// the size of its features; at 1 they resemble a person's in voxels of 4 mm.
Positions voxelize_random_figure(std::uint64_t seed, float scale, Voxelization voxelization);

}  // namespace voxcast::codec
