#include "fusion/voxel_colorizer.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fusion/voxel_colorizer.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// Each step is a loop of its own, without a branch. The compiler vectorizes those that use no
// table.
HWY_BEFORE_NAMESPACE();
namespace voxcast::fusion::HWY_NAMESPACE {
namespace {

// In a voxel's color, its own samples weigh this much more than those of its six neighbors.
constexpr int own_color_weight = 6;
// Below this total weight, the 12 diagonal neighbors count too, face_color_weight times less.
constexpr int min_color_weight = 7;
constexpr int face_color_weight = 3;
static_assert((face_color_weight * min_color_weight + 12 * max_voxel_sample_count) * UINT8_MAX <=
              UINT16_MAX);

// By child index and axis: the address offset of the adjacent cell that the voxel touches.
constexpr auto adjacent_cell_offsets = [] {
  std::array<std::array<std::ptrdiff_t, 4>, 8> offsets{};
  for (int child = 0; child < 8; ++child) {
    for (int axis = 0; axis < 3; ++axis)
      offsets[child][axis] = ((child & (4 >> axis)) != 0 ? 1 : -1) * CellGrid::strides[axis];
  }
  return offsets;
}();

struct ColorTable {
  // Returns the sum of the colors of the 3x3x3 voxels around a voxel that differ from it on exactly
  // axis_count axes.
  template <int axis_count>
  HWY_INLINE ColorSum sum_neighbors(std::size_t voxel_address) const {
    const std::size_t child = voxel_address % 8;
    const std::uint32_t* cell = &first_slots[voxel_address / 8];
    const auto& offsets = adjacent_cell_offsets[child];
    ColorSum sum = 0;
#pragma GCC unroll 27
    for (int neighbor = 0; neighbor < 27; ++neighbor) {
      // On each axis: 0 is the voxel, 1 its sibling, and 2 its neighbor in the adjacent cell.
      const int x = neighbor / 9, y = neighbor / 3 % 3, z = neighbor % 3;
      if ((x > 0) + (y > 0) + (z > 0) != axis_count) continue;
      const ColorSum* child_colors = colors + (child ^ ((x > 0) << 2 | (y > 0) << 1 | (z > 0)));
      sum += child_colors[cell[x / 2 * offsets[0] + y / 2 * offsets[1] + z / 2 * offsets[2]]];
    }
    return sum;
  }

  const std::uint32_t* first_slots;
  const ColorSum* colors;  // By slot.
};

HWY_INLINE void compute_addresses(std::span<const LocalVoxel> voxels,
                                  std::int32_t* HWY_RESTRICT addresses) {
  for (const LocalVoxel voxel : voxels) {
    int address = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const int coordinate = get_local_coordinate(voxel, axis);
      address += coordinate / 2 * 8 * CellGrid::strides[axis] + coordinate % 2 * (4 >> axis);
    }
    *addresses++ = address;
  }
}

HWY_NOINLINE void sum_colors(std::span<const LocalVoxel> voxels, ColorTable table,
                             VoxelColorizer& state) {
  const std::int32_t* addresses = state.addresses.data();
  ColorSum* sums = state.sums.data();
  std::uint32_t* sparse_indices = state.sparse_indices.data();
  std::size_t sparse_count = 0;
  for (std::size_t index = 0; index < voxels.size(); ++index) {
    ColorSum sum = table.sum_neighbors<0>(addresses[index]);
    if (voxels[index] < unfiltered_color_flag) [[likely]] {
      sum = own_color_weight * sum + table.sum_neighbors<1>(addresses[index]);
      sparse_indices[sparse_count] = index;
      sparse_count += sum >> color_count_shift < min_color_weight;
    }
    sums[index] = sum;
  }
  for (const std::size_t index : std::span(sparse_indices, sparse_count))
    sums[index] = face_color_weight * sums[index] + table.sum_neighbors<2>(addresses[index]);
}

// Sets the top bit of the color of an invalid voxel.
HWY_INLINE void average_colors(std::span<const LocalVoxel> voxels, const ColorSum* sums,
                               std::array<int, 3> origin, std::array<int, 3> extent,
                               ColoredVoxel* HWY_RESTRICT output) {
  for (std::size_t index = 0; index < voxels.size(); ++index) {
    const std::uint32_t red_and_green = sums[index], blue_and_count = sums[index] >> 32;
    const int count = blue_and_count >> 16;
    const auto get_mean = [weight = 1.0F / std::max(count, 1)](int sum) -> std::uint32_t {
      return static_cast<int>(sum * weight + 0.5F);
    };
    std::uint32_t is_invalid = count == 0, block = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const int coordinate = get_local_coordinate(voxels[index], axis);
      is_invalid |=
          static_cast<unsigned>(origin[axis] + coordinate) >= static_cast<unsigned>(extent[axis]);
      const unsigned offset = std::min(std::max(coordinate - brick_margin, 0), brick_size - 1);
      block = block * blocks_per_edge + offset / block_size;
    }
    output[index].position = (voxels[index] & 0xffffff) | block << 24;
    output[index].color = get_mean(red_and_green & UINT16_MAX) |
                          get_mean(red_and_green >> 16) << 8 |
                          get_mean(blue_and_count & UINT16_MAX) << 16 |
                          (voxels[index] & particle_flag) | is_invalid << 31;
  }
}

// Removes invalid voxels and duplicates, and returns the number that remain.
HWY_NOINLINE std::size_t compact_voxels(std::span<const std::int32_t> addresses,
                                        std::uint8_t* masks, ColoredVoxel* voxels) {
  std::size_t count = 0;
  for (const ColoredVoxel* next = voxels; const std::uint32_t address : addresses) {
    const auto bits = std::bit_cast<std::uint64_t>(*next++);
    const std::uint32_t mask = masks[address / 8], new_mask = mask | (~bits >> 63) << address % 8;
    masks[address / 8] = new_mask;
    voxels[count] = std::bit_cast<ColoredVoxel>(bits);
    count += mask < new_mask;
  }
  // Confetti fills thousands of bricks with a few voxels.
  if (addresses.size() > CellGrid::address_count / 64) {
    std::memset(masks, 0, CellGrid::address_count);
  } else {
    for (const std::uint32_t address : addresses) masks[address / 8] = 0;
  }
  return count;
}

}  // namespace

std::size_t write_voxels(std::span<const LocalVoxel> voxels, const CellGrid& cells, Int4 origin,
                         Int4 extent, VoxelColorizer& state) {
  compute_addresses(voxels, state.addresses.data());
  sum_colors(voxels,
             {cells.get_first_slots(), reinterpret_cast<const ColorSum*>(cells.colors.data())},
             state);
  average_colors(voxels, state.sums.data(), {origin[0], origin[1], origin[2]},
                 {extent[0], extent[1], extent[2]}, state.output.data());
  return compact_voxels({state.addresses.data(), voxels.size()}, state.emitted_masks.data(),
                        state.output.data());
}

}  // namespace voxcast::fusion::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::fusion {

HWY_EXPORT(write_voxels);

void write_grid_voxels(std::span<const ColoredVoxel> voxels, Int4 origin, Voxel* output) {
  static_assert(offsetof(Voxel, color) == 6 && offsetof(Voxel, is_particle) == 9);
  const Ushort4 offset = __builtin_convertvector(origin, Ushort4);
  for (const auto& [position, color] : voxels) {
    const Ushort4 coordinates =
        __builtin_convertvector(__builtin_bit_cast(Uchar4, position), Ushort4) + offset;
    auto* bytes = reinterpret_cast<std::byte*>(output++);
    std::memcpy(bytes, &coordinates, sizeof(coordinates));
    std::memcpy(bytes + offsetof(Voxel, color), &color, sizeof(color));
  }
}

std::span<const ColoredVoxel> VoxelColorizer::colorize_voxels(std::span<const LocalVoxel> voxels,
                                                              const CellGrid& cells, Int4 origin,
                                                              const StageGrid& grid) {
  grow_arrays(voxels.size(), addresses, sums, sparse_indices, output);
  return {output.data(),
          HWY_DYNAMIC_DISPATCH(write_voxels)(voxels, cells, origin, grid.extent, *this)};
}

}  // namespace voxcast::fusion
#endif
