#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "fusion/voxel_colorizer.h"

namespace voxcast::fusion {

using BlockMask = std::uint64_t;
using ColoredVoxels = std::span<const ColoredVoxel>;
inline constexpr int block_count = blocks_per_edge * blocks_per_edge * blocks_per_edge;

// Returns the voxels of blocks, copied to storage.
ColoredVoxels select_voxels(ColoredVoxels voxels, BlockMask blocks,
                            std::vector<ColoredVoxel>& storage);

// How the voxels of a block, or of several, differ between two frames.
struct BlockDifference {
  void add_difference(const BlockDifference& other);

  // The share of the voxels that both frames have.
  float get_match_fraction() const;
  // About the mean motion along the normal, in voxels. Noise cancels out in it.
  float get_shift() const;
  // Of the matching voxels, in levels, in the channel that differs most.
  float get_mean_color_difference() const;
  float get_rms_color_difference() const;
  // The same without twice the largest term: noise can move a voxel across an edge of a texture.
  float get_trimmed_rms_color_difference() const;

  int match_count = 0;
  int voxel_count = 0;  // Of both frames together.
  Int4 shift_sums{}, color_sums{}, color_square_sums{}, max_color_squares{};
  int displaced_count = 0;  // Voxels without a counterpart within one step in the other frame.
  // Those without one within two voxels: particles, voxels whose counterpart may lie in the next
  // brick, and the others, by their frame.
  int particle_count = 0, border_count = 0, new_count = 0, lost_count = 0;
};

// One thread's workspace: compares two frames of a brick, block by block.
class BrickComparison {
 public:
  // Sets match_count and voxel_count. The voxels must stay valid for the other methods.
  void compare_positions(ColoredVoxels previous, ColoredVoxels current);
  // Set the other fields of blocks.
  void compare_colors(BlockMask blocks);
  void compare_unmatched_voxels(BlockMask blocks);

  const std::array<BlockDifference, block_count>& get_differences() const { return differences_; }

 private:
  // One bit for each local voxel.
  class Occupancy {
   public:
    void assign_voxels(ColoredVoxels voxels);
    bool contains(LocalVoxel position, int index_offset = 0) const;
    bool contains_near(LocalVoxel position) const;

   private:
    // Lets a search around a voxel reach outside the margin.
    static constexpr int padding_word_count = 256;
    std::array<std::uint64_t, CellGrid::address_count / 8 + 2 * padding_word_count> words_;
  };

  // The voxels of one frame.
  struct Partition {
    Occupancy occupancy;
    ColoredVoxels all;
    // By whether the other frame has their positions.
    ColoredVoxels matched, unmatched;
    std::vector<ColoredVoxel> matched_storage, unmatched_storage;

    void split_voxels(ColoredVoxels voxels, const Occupancy& other_frame);
  };

  void add_unmatched_voxels(ColoredVoxels voxels, const Occupancy& other_frame, bool are_new);

  Partition previous_, current_;
  std::array<BlockDifference, block_count> differences_;
  std::vector<ColoredVoxel> selection_;
  // By local voxel; only those of the previous frame are set.
  std::unique_ptr<std::uint32_t[]> previous_colors_ =
      std::make_unique_for_overwrite<std::uint32_t[]>(8 * CellGrid::address_count);
};

}  // namespace voxcast::fusion
