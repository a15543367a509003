#pragma once

#include <algorithm>

#include "core/short_vector.h"

// Fusion cuts the volume into bricks, which threads process independently, and bricks into cells
// of 2x2x2 voxels.
namespace voxcast::fusion {

// In voxels. The cells of a brick fit in a core's L2 cache.
inline constexpr int brick_size_log2 = 6;
inline constexpr int brick_size = 1 << brick_size_log2;
// A brick also reads the samples within this many voxels around it: two cells.
inline constexpr int brick_margin = 4;
// The temporal filter compares blocks. Those at a brick's border include its margin.
inline constexpr int block_size = 16;
inline constexpr int blocks_per_edge = brick_size / block_size;

// Three coordinates packed into one integer, with x in the lowest bits.
inline constexpr int field_bit_count = 10;
inline constexpr int field_mask = (1 << field_bit_count) - 1;

// A brick's packed coordinates, each plus 1.
using BrickKey = std::int32_t;
inline constexpr BrickKey no_brick = -1;
inline constexpr int max_voxels_per_axis = (field_mask - 1) * brick_size;

// A sample's packed coordinates are in eighths of a voxel, modulo 128 voxels. That is unambiguous
// within a brick and its margin.
inline constexpr int fraction_bit_count = 3;

// Arrays that SIMD loops access have this many elements after their last.
inline constexpr int simd_padding = 16;

// Makes each vector hold at least size elements and the padding.
void grow_arrays(std::size_t size, auto&... arrays) {
  (arrays.resize(std::max(arrays.size(), size + simd_padding)), ...);
}

constexpr int get_field(std::int32_t packed, int axis) {
  return (packed >> (axis * field_bit_count)) & field_mask;
}

// Returns the grid coordinates of the corner of the brick's margin.
inline Int4 get_margin_origin(BrickKey key) {
  return (Int4{get_field(key, 0), get_field(key, 1), get_field(key, 2), 0} - 1) * brick_size -
         brick_margin;
}

}  // namespace voxcast::fusion
