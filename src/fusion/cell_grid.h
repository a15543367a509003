#pragma once

#include <array>
#include <span>
#include <vector>

#include "fusion/image_samples.h"

namespace voxcast::fusion {

// Sums over sample positions, which are in voxels from the center of the brick.
struct alignas(64) Moments {
  Float4 linear;    // x, y, z and the sample count.
  Float4 squares;   // xx, yy, zz and the sample count.
  Float4 products;  // xy, yz, zx and the sample count.
  Float4 padding;

  float get_count() const { return linear[3]; }
};

// Red, green, blue and the sample count, in 16 bits each, so that a cell fills one cache line.
using ColorSum = std::uint64_t;
inline constexpr int color_count_shift = 48;
// A voxel ignores further samples' colors, so that a sum over its neighbors does not overflow.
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
  static constexpr int center = voxels_per_edge / 2;

  // Replaces the contents.
  void assign_samples(BrickKey key, SampleGroups groups);

  float get_window_sample_count(int index) const { return windows[0][index][3]; }

  std::vector<std::int32_t> indices;  // By cell address.
  int end_index = 1;

  // By cell index. Cells in the margin's outer half, which lack neighbors, have no valid window or
  // sample count.
  std::vector<std::int32_t> addresses;
  std::vector<std::int32_t> sample_counts;
  std::vector<std::int32_t> supports;  // The Support of one sample of the cell.
  std::vector<Moments> moments;
  std::vector<CellColors> colors;
  // The three groups of Moments, summed over the 3x3x3 cells around the cell.
  std::array<std::vector<Float4>, 3> windows;

  // One bit for each cell address, while the cells are being numbered.
  std::array<std::uint64_t, address_count / 64> occupancy_words{};

  // By sample.
  std::vector<Float4> positions;  // As in Moments::linear.
  std::vector<std::int32_t> voxel_addresses;
  std::vector<std::int32_t> attributes;  // The color and support of PackedSample.
};

}  // namespace voxcast::fusion
