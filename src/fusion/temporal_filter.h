#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "fusion/voxel_colorizer.h"

namespace voxcast::fusion {

struct FilteredBrick {
  std::vector<ColoredVoxel> voxels;
  int bypass_frame_count = 0;  // Frames until the next comparison.
};

// Stops the flicker of surfaces at rest. A block of voxels that differs from the previous output
// by no more than noise is repeated exactly, which a delta form codes almost for free. Every other
// block is passed through, so motion is never smeared, and an error cannot accumulate.
class TemporalFilter {
 public:
  // brick holds the previous output, and receives the new one.
  void filter_brick(BrickKey key, std::span<const ColoredVoxel> voxels, FilteredBrick& brick);

 private:
  using Voxels = std::span<const ColoredVoxel>;
  using BlockMask = std::uint64_t;
  static constexpr int block_count = blocks_per_edge * blocks_per_edge * blocks_per_edge;
  // A prime, so that the positions of an axis-aligned surface spread over all entries.
  static constexpr unsigned color_table_size = 16381;

  // One bit for each local voxel.
  class Occupancy {
   public:
    void assign_voxels(Voxels voxels);
    bool contains(LocalVoxel position, int index_offset = 0) const;

   private:
    std::array<std::uint64_t, CellGrid::address_count / 8> words_;
  };

  // The voxels of one frame.
  struct Partition {
    Occupancy occupancy;
    // By whether the other frame has their positions.
    Voxels matched, unmatched;
    std::vector<ColoredVoxel> matched_storage, unmatched_storage;

    void split_voxels(Voxels voxels, const Occupancy& other_frame);
  };

  // Each returns the blocks that pass its test.
  BlockMask compare_positions(Voxels previous_voxels) const;
  BlockMask compare_colors(Voxels previous_voxels, Voxels matched_voxels);
  static BlockMask find_blocks_with_counterparts(Voxels voxels, const Occupancy& other_frame);

  Partition previous_, current_;
  std::vector<ColoredVoxel> previous_selection_, current_selection_;
  // The previous voxels, direct-mapped by position. A collision only omits a term from a mean.
  std::array<ColoredVoxel, color_table_size> color_table_;
};

}  // namespace voxcast::fusion
