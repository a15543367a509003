#include "fusion/cell_grid.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fusion/cell_grid.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "fusion/simd_tags-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::fusion::HWY_NAMESPACE {

// Returns the coordinate from the brick's center, and adds its term to voxel_address.
template <int axis>
HWY_INLINE auto unpack_coordinate(Ints packed, Int4 origin, Ints& voxel_address) {
  constexpr int scale = 1 << fraction_bit_count;
  const Ints local =
      And(Sub(hn::ShiftRight<axis * field_bit_count>(packed), Set(ints, origin[axis] * scale)),
          Set(ints, field_mask));
  const Ints cell_term =
      Mul(hn::ShiftRight<fraction_bit_count + 1>(local), Set(ints, 8 * CellGrid::strides[axis]));
  const Ints child_term =
      And(hn::ShiftRight<fraction_bit_count - 2 + axis>(local), Set(ints, 4 >> axis));
  voxel_address = Add(voxel_address, Add(cell_term, child_term));
  return MulAdd(ConvertTo(floats, local), Set(floats, 1.0F / scale),
                Set(floats, 0.5F / scale - CellGrid::center));
}

void unpack_samples(Int4 origin, SampleGroups groups, CellGrid& grid) {
  std::size_t first_index = 0;
  for (const std::span<const PackedSample> samples : groups) {
    for (std::size_t index = 0; index < samples.size(); index += Lanes(ints)) {
      Ints packed, attributes, voxel_address = Zero(ints);
      LoadInterleaved2(ints, &samples[index].position, packed, attributes);
      const auto x = unpack_coordinate<0>(packed, origin, voxel_address);
      const auto y = unpack_coordinate<1>(packed, origin, voxel_address);
      const auto z = unpack_coordinate<2>(packed, origin, voxel_address);
      StoreInterleaved4(x, y, z, Set(floats, 1), floats,
                        reinterpret_cast<float*>(&grid.positions[first_index + index]));
      StoreU(voxel_address, ints, &grid.voxel_addresses[first_index + index]);
      StoreU(attributes, ints, &grid.attributes[first_index + index]);
    }
    first_index += samples.size();
  }
}

// Indices follow the addresses, so that the window of one cell overlaps that of the last.
void number_cells(int sample_count, CellGrid& grid) {
  static_assert(CellGrid::address_count % 64 == 0);
  std::uint64_t* words = grid.occupancy_words.data();
  std::uint32_t min_address = UINT32_MAX, max_address = 0;
  const std::span voxel_addresses(grid.voxel_addresses.data(), sample_count);
  for (const std::uint32_t address : voxel_addresses) {
    min_address = std::min(min_address, address);
    max_address = std::max(max_address, address);
  }
  for (const std::uint32_t address : voxel_addresses)
    words[address / 8 / 64] |= 1ULL << address / 8 % 64;
  std::int32_t *indices = grid.indices.data(), *addresses = grid.addresses.data();
  int end_index = 1;
  for (std::uint32_t word = min_address / 8 / 64; word <= max_address / 8 / 64; ++word) {
    for (std::uint64_t bits = std::exchange(words[word], 0); bits != 0; bits &= bits - 1) {
      const int address = addresses[end_index] = 64 * word + std::countr_zero(bits);
      indices[address] = end_index++;
    }
  }
  std::fill_n(addresses + end_index, simd_padding, 0);
  grid.end_index = end_index;
}

void accumulate_samples(int sample_count, CellGrid& grid) {
  // From here on, voxel_addresses holds 8 * (cell index) + child index.
  std::int32_t* slots = grid.voxel_addresses.data();
  const std::int32_t* indices = grid.indices.data();
  const std::int32_t* attributes = grid.attributes.data();
  std::int32_t* supports = grid.supports.data();
  for (int index = 0; index < sample_count; ++index) {
    const int cell_index = indices[slots[index] >> 3];
    slots[index] = cell_index << 3 | (slots[index] & 7);
    supports[cell_index] = attributes[index] >> 24;
  }
  Moments* cell_moments = grid.moments.data();
  CellColors* colors = grid.colors.data();
  std::memset(cell_moments, 0, grid.end_index * sizeof(*cell_moments));
  std::memset(colors, 0, grid.end_index * sizeof(*colors));
  const Float4* positions = grid.positions.data();
  for (int index = 0; index < sample_count; ++index) {
    const Float4 position = positions[index];
    const auto bytes = __builtin_bit_cast(Uchar4, (attributes[index] & 0xffffff) | 1 << 24);
    Moments& moments = cell_moments[slots[index] >> 3];
    ColorSum& color_sum = colors[slots[index] >> 3].sums[slots[index] & 7];
    if (color_sum < max_voxel_sample_count << color_count_shift) {
      color_sum += __builtin_bit_cast(ColorSum, __builtin_convertvector(bytes, Ushort4));
    }
    moments.linear += position;
    moments.squares += position * position;
    moments.products += position * __builtin_shufflevector(position, position, 1, 2, 0, 3);
  }
}

HWY_INLINE bool has_all_neighbors(unsigned address) {
  constexpr unsigned edge = CellGrid::cells_per_edge;
  return std::max({address / (edge * edge) - 1, address / edge % edge - 1, address % edge - 1}) <
         edge - 2;
}

void sum_windows(CellGrid& grid) {
  constexpr std::size_t moment_count = offsetof(Moments, padding) / sizeof(float);
  const Moments* sums = grid.moments.data();
  for (int index = 1; index < grid.end_index; ++index) {
    if (!has_all_neighbors(grid.addresses[index])) continue;
    Moments window;
    const std::int32_t* cell = &grid.indices[grid.addresses[index]];
    for (std::size_t lane = 0; lane < moment_count; lane += Lanes(floats)) {
      auto sum = Zero(floats);
#pragma GCC unroll 9
      for (int row = 0; row < 9; ++row) {
        const std::int32_t* middle =
            cell + (row / 3 - 1) * CellGrid::strides[0] + (row % 3 - 1) * CellGrid::strides[1];
        const auto get_lanes = [&](int offset) {
          return reinterpret_cast<const float*>(&sums[middle[offset]]) + lane;
        };
        sum = Add(sum, Add(Add(Load(floats, get_lanes(-1)), Load(floats, get_lanes(0))),
                           Load(floats, get_lanes(1))));
      }
      Store(sum, floats, reinterpret_cast<float*>(&window) + lane);
    }
    grid.windows[0][index] = window.linear;
    grid.windows[1][index] = window.squares;
    grid.windows[2][index] = window.products;
    grid.sample_counts[index] = static_cast<int>(sums[index].get_count());
  }
}

void build_cells(BrickKey key, SampleGroups groups, CellGrid& grid) {
  int sample_count = 0;
  for (const auto samples : groups) sample_count += static_cast<int>(samples.size());
  grow_arrays(sample_count + 1, grid.positions, grid.voxel_addresses, grid.attributes,
              grid.addresses);
  unpack_samples(get_margin_origin(key), groups, grid);
  number_cells(sample_count, grid);
  grow_arrays(grid.end_index, grid.sample_counts, grid.supports, grid.moments, grid.colors,
              grid.windows[0], grid.windows[1], grid.windows[2]);
  accumulate_samples(sample_count, grid);
  sum_windows(grid);
}

}  // namespace voxcast::fusion::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::fusion {

HWY_EXPORT(build_cells);

void CellGrid::assign_samples(BrickKey key, SampleGroups groups) {
  indices.resize(address_count);
  for (int index = 1; index < end_index; ++index) indices[addresses[index]] = 0;
  HWY_DYNAMIC_DISPATCH(build_cells)(key, groups, *this);
}

}  // namespace voxcast::fusion
#endif
