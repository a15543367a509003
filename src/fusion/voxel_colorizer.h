#pragma once

#include "fusion/cell_grid.h"

namespace voxcast::fusion {

// Marks a LocalVoxel whose color is the mean of its own samples alone.
inline constexpr LocalVoxel unfiltered_color_flag = 1 << 25;
// Marks a LocalVoxel that becomes a Voxel with is_particle.
inline constexpr LocalVoxel particle_flag = 1 << 24;

struct ColoredVoxel {
  LocalVoxel position;  // Without flags; the top byte is the index of its block.
  std::uint32_t color;  // Red, green, blue and particle_flag.
};

// Writes a Voxel for each of voxels, moved by origin.
void write_grid_voxels(std::span<const ColoredVoxel> voxels, Int4 origin, Voxel* output);

// One thread's workspace: gives each voxel a weighted mean of the samples in and next to it.
struct VoxelColorizer {
  // The result is valid until the next call. It omits duplicates, voxels that origin moves outside
  // grid, and voxels beyond the edge of the sampled surface.
  std::span<const ColoredVoxel> colorize_voxels(std::span<const LocalVoxel> voxels,
                                                const CellGrid& cells, Int4 origin,
                                                const StageGrid& grid);

  // By voxel.
  std::vector<std::int32_t> addresses;
  std::vector<ColorSum> sums;
  std::vector<ColoredVoxel> output;

  std::vector<std::uint32_t> sparse_indices;
  // By cell address: one bit for each voxel emitted.
  std::vector<std::uint8_t> emitted_masks = std::vector<std::uint8_t>(CellGrid::address_count);
};

}  // namespace voxcast::fusion
