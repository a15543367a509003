#pragma once

#include "../octree_levels.h"

// Generated content for training. No real capture is used.
namespace voxcast::codec {

enum class SurfaceKind : std::uint8_t {
  Solid,      // Closed surfaces without noise, like those of a downsampled studio capture.
  Thin,       // The same with fewer voxels for their area, like a capture at its own resolution.
  Fused,      // The output of fusion.
  Noisy,      // Samples without fusion: noisy, or sparser than the voxels.
  DepthNear,  // One depth camera, with voxels of 2 to 5 mm.
  DepthFar,   // The same with voxels of 5 to 11 mm.
};

std::vector<Positions> generate_training_clouds(SurfaceKind kind);

}  // namespace voxcast::codec
