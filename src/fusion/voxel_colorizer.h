#pragma once

#include "fusion/cell_grid.h"

namespace voxcast::fusion {

// Marks a LocalVoxel whose color is the mean of its own samples alone.
inline constexpr LocalVoxel unfiltered_color_flag = 1 << 25;
// Marks a LocalVoxel that becomes a Voxel with is_particle.
inline constexpr LocalVoxel particle_flag = 1 << 24;

// One thread's workspace: gives each voxel a weighted mean of the samples in and next to it.
struct VoxelColorizer {
  // Returns voxels, moved by origin; valid until the next call. It omits duplicates, voxels outside
  // grid, and voxels beyond the edge of the sampled surface.
  std::span<const Voxel> colorize_voxels(std::span<const LocalVoxel> voxels, const CellGrid& cells,
                                         Int4 origin, const StageGrid& grid);

  // By voxel.
  std::vector<std::int32_t> addresses;
  std::vector<ColorSum> sums;
  // Red, green, blue, particle_flag, and the top bit if the voxel is valid.
  std::vector<std::uint32_t> colors;

  std::vector<std::uint32_t> sparse_indices;
  std::vector<Voxel> output;
  // By cell address: one bit for each voxel emitted.
  std::vector<std::uint8_t> emitted_masks = std::vector<std::uint8_t>(CellGrid::address_count);
};

}  // namespace voxcast::fusion
