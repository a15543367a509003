#pragma once

#include <array>
#include <span>
#include <vector>

#include "fusion/image_samples.h"

namespace voxcast::fusion {

// Sums over the samples' local positions in eighths of a voxel. They wrap around, which cancels
// when they are moved to the center of a window.
struct alignas(32) Moments {
  std::array<std::uint32_t, 4> squares;   // xx, yy, zz, and x + 2^16 y.
  std::array<std::uint32_t, 4> products;  // xy, yz, zx, and 1 + 2^16 z.
};

// Red, green, blue and the sample count, in 16 bits each, so that a cell fills one cache line.
using ColorSum = std::uint64_t;
inline constexpr int color_count_shift = 48;
// A voxel ignores further samples, so that sums over its neighbors do not overflow.
inline constexpr ColorSum max_voxel_sample_count = 19;

struct alignas(64) CellColors {
  std::array<ColorSum, 8> sums;  // By child index: the low bits of x, y and z, from high to low.
};

// The local coordinates of a voxel in one byte each, with x in the lowest.
using LocalVoxel = std::int32_t;

constexpr LocalVoxel make_local_voxel(int x, int y, int z) { return x | y << 8 | z << 16; }
constexpr int get_local_coordinate(LocalVoxel voxel, int axis) {
  return voxel >> (8 * axis) & UINT8_MAX;
}

using SampleGroups = std::span<const std::span<const PackedSample>>;

// The samples of one brick and its margin, summed per cell and per voxel.
//
// Coordinates are local: voxel (0, 0, 0) is the corner of the margin. A cell has an address in the
// dense grid, and a voxel has the address 8 * (cell address) + child index. Cells with samples also
// have indices from 1. Index 0 stands for every empty cell, so sums over neighbors need no branch.
struct CellGrid {
  static constexpr int voxels_per_edge = brick_size + 2 * brick_margin;
  static constexpr int cells_per_edge = voxels_per_edge / 2;
  static constexpr int address_count = cells_per_edge * cells_per_edge * cells_per_edge;
  static constexpr std::array<int, 3> strides = {cells_per_edge * cells_per_edge, cells_per_edge,
                                                 1};

  // Replaces the contents.
  void assign_samples(BrickKey key, SampleGroups groups, double voxel_size_m);

  // By cell address: 8 * (cell index). The addresses around the grid are readable too.
  const std::uint32_t* get_first_slots() const { return &padded_first_slots[max_neighbor_offset]; }
  std::uint32_t* get_first_slots() { return &padded_first_slots[max_neighbor_offset]; }

  static constexpr int max_neighbor_offset = strides[0] + strides[1] + strides[2];
  std::vector<std::uint32_t> padded_first_slots;
  int end_index = 1;
  // A window is 3x3x3 cubes of this many cells per edge, so that it is much wider than depth noise.
  int window_scale = 1;

  // By cell index. Cells in the margin's outer half, which lack neighbors, have no valid window.
  std::vector<std::int32_t> addresses;
  std::vector<std::int32_t> sample_counts;
  std::vector<std::int32_t> supports;  // The Support of one sample of the cell.
  std::vector<Moments> moments;
  std::vector<CellColors> colors;
  // The two groups of Moments, summed over the window around the cell.
  std::array<std::vector<Int4>, 2> windows;

  // For a window_scale of 2: a dense grid of the cubes, with a border. All 0 between bricks.
  std::vector<Moments> cube_moments;

  // One bit for each cell address, while the cells are being numbered.
  std::array<std::uint64_t, address_count / 64> occupancy_words{};

  // By sample.
  std::vector<std::uint64_t> positions;  // x, y, z and 1, in 16 bits each.
  std::vector<std::int32_t> voxel_addresses;
  std::vector<std::int32_t> attributes;  // The color and support of PackedSample.
};

}  // namespace voxcast::fusion
