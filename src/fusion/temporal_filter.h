#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "core/points.h"
#include "fusion/brick_layout.h"

namespace voxcast::fusion {

struct FilteredBrick {
  std::vector<Voxel> voxels;
  int bypass_frame_count = 0;  // Frames until the next comparison.
};

// Stops the flicker of surfaces at rest. A block of voxels that differs from the previous output
// by no more than noise is repeated exactly, which a delta form codes almost for free. Every other
// block is passed through, so motion is never smeared, and an error cannot accumulate.
class TemporalFilter {
 public:
  // brick holds the previous output, and receives the new one.
  void filter_brick(BrickKey key, std::span<const Voxel> voxels, FilteredBrick& brick);

 private:
  static constexpr int block_size = 16;
  static constexpr int blocks_per_edge = brick_size / block_size;
  static constexpr int voxels_per_edge = brick_size + 2 * brick_margin;

  // A prime, so that the addresses of an axis-aligned surface spread over all entries.
  static constexpr int color_table_size = 16381;

  using Occupancy = std::bitset<voxels_per_edge * voxels_per_edge * voxels_per_edge>;

  struct BlockComparison {
    int voxel_count = 0;       // Of both frames.
    int match_count = 0;       // Voxels that both frames have.
    Int4 color_differences{};  // The last lane counts the terms.
    Int4 squared_color_differences{};
    bool is_static = false;

    bool is_within_noise() const;
  };

  struct ColorEntry {
    unsigned address = 0;
    Color color{};
  };

  struct VoxelLocation {
    unsigned address, block_index;
  };

  VoxelLocation locate_voxel(const Voxel& voxel) const;
  void compare_voxels(std::span<const Voxel> voxels, std::span<const Voxel> previous_voxels);
  void exclude_unmatched_blocks(std::span<const Voxel> voxels, const Occupancy& other_frame);

  Int4 origin_{};
  Occupancy previous_occupancy_, current_occupancy_;
  // The previous colors, direct-mapped by address. A collision only omits a term from a mean.
  std::array<ColorEntry, color_table_size> color_table_;
  std::array<BlockComparison, blocks_per_edge * blocks_per_edge * blocks_per_edge> blocks_;
};

}  // namespace voxcast::fusion
