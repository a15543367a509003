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

// Returns the local coordinate, and adds its term to voxel_address.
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
  return local;
}

void unpack_samples(Int4 origin, SampleGroups groups, CellGrid& grid) {
  // The groups are too short for the processor's own prefetcher.
  for (const std::span<const PackedSample> samples : groups) {
    for (std::size_t index = 0; index < samples.size(); index += 64 / sizeof(PackedSample))
      __builtin_prefetch(&samples[index], 0, 2);
  }
  std::size_t first_index = 0;
  for (const std::span<const PackedSample> samples : groups) {
    for (std::size_t index = 0; index < samples.size(); index += Lanes(ints)) {
      Ints packed, attributes, voxel_address = Zero(ints);
      LoadInterleaved2(ints, &samples[index].position, packed, attributes);
      const auto x = unpack_coordinate<0>(packed, origin, voxel_address);
      const auto y = unpack_coordinate<1>(packed, origin, voxel_address);
      const auto z = unpack_coordinate<2>(packed, origin, voxel_address);
      StoreInterleaved2(Or(x, hn::ShiftLeft<16>(y)), Or(z, Set(ints, 1 << 16)), ints,
                        reinterpret_cast<std::int32_t*>(&grid.positions[first_index + index]));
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
  std::uint32_t* first_slots = grid.get_first_slots();
  std::int32_t* addresses = grid.addresses.data();
  int end_index = 1;
  for (std::uint32_t word = min_address / 8 / 64; word <= max_address / 8 / 64; ++word) {
    for (std::uint64_t bits = std::exchange(words[word], 0); bits != 0; bits &= bits - 1) {
      const int address = addresses[end_index] = 64 * word + std::countr_zero(bits);
      first_slots[address] = 8 * end_index++;
    }
  }
  std::fill_n(addresses + end_index, simd_padding, 0);
  grid.end_index = end_index;
}

constexpr hn::CappedTag<std::uint32_t, 8> moment_tag;
constexpr std::size_t moment_count = sizeof(Moments) / sizeof(std::uint32_t);

HWY_INLINE void add_moments(std::uint64_t position, std::uint32_t* moments) {
  // The byte shuffles that select the two factors of each moment.
  constexpr std::uint32_t x = 0x8080'0100, y = 0x8080'0302, z = 0x8080'0504, one = 0x8080'0706;
  alignas(32) static constexpr std::uint32_t left[] = {x, y, z, 0x0302'0100, x, y, z, 0x0504'0706};
  alignas(32) static constexpr std::uint32_t right[] = {x, y, z, one, y, z, x, one};
  const auto lanes = Set(hn::Repartition<std::uint64_t, decltype(moment_tag)>(), position);
  for (std::size_t lane = 0; lane < moment_count; lane += Lanes(moment_tag)) {
    const auto terms = Mul(TableLookupBytesOr0(lanes, Load(moment_tag, left + lane)),
                           TableLookupBytesOr0(lanes, Load(moment_tag, right + lane)));
    Store(Add(Load(moment_tag, moments + lane), terms), moment_tag, moments + lane);
  }
}

void accumulate_samples(int sample_count, CellGrid& grid) {
  // From here on, voxel_addresses holds slots: 8 * (cell index) + child index.
  std::int32_t* slots = grid.voxel_addresses.data();
  const std::uint32_t* first_slots = grid.get_first_slots();
  for (std::int32_t& slot : std::span(slots, sample_count))
    slot = first_slots[slot >> 3] | (slot & 7);
  auto* moments = reinterpret_cast<std::uint32_t*>(grid.moments.data());
  auto* colors = reinterpret_cast<ColorSum*>(grid.colors.data());
  std::int32_t* supports = grid.supports.data();
  std::memset(moments, 0, grid.end_index * sizeof(Moments));
  std::memset(colors, 0, grid.end_index * sizeof(CellColors));
  const std::int32_t* attributes = grid.attributes.data();
  // A wider window takes fewer samples of each voxel, so that its linear moments fit 16 bits.
  const ColorSum moment_limit = (grid.window_scale == 1 ? max_voxel_sample_count + 1 : 4)
                                << color_count_shift;
  const std::uint64_t* positions = grid.positions.data();
  for (int index = 0; index < sample_count; ++index) {
    const std::size_t slot = slots[index];
    const auto bytes = __builtin_bit_cast(Uchar4, (attributes[index] & 0xffffff) | 1 << 24);
    supports[slot / 8] = attributes[index] >> 24;
    if (colors[slot] >= max_voxel_sample_count << color_count_shift) [[unlikely]]
      continue;
    colors[slot] += __builtin_bit_cast(ColorSum, __builtin_convertvector(bytes, Ushort4));
    if (colors[slot] < moment_limit) [[likely]]
      add_moments(positions[index], moments + slot / 8 * moment_count);
  }
  std::ranges::transform(std::span(grid.moments).first(grid.end_index), grid.sample_counts.begin(),
                         [](const Moments& cell) { return cell.products[3] & UINT16_MAX; });
}

// The grid has edge entries on each axis. get_moments(offset) returns those at an address offset.
template <int edge>
HWY_INLINE void sum_window(const auto& get_moments, Int4& squares, Int4& products) {
  alignas(32) std::uint32_t window[moment_count];
  for (std::size_t lane = 0; lane < moment_count; lane += Lanes(moment_tag)) {
    auto sum = Zero(moment_tag);
#pragma GCC unroll 27
    for (int index = 0; index < 27; ++index) {
      const int offset = ((index / 9 - 1) * edge + index / 3 % 3 - 1) * edge + index % 3 - 1;
      sum = Add(sum, Load(moment_tag, get_moments(offset) + lane));
    }
    Store(sum, moment_tag, window + lane);
  }
  std::memcpy(&squares, window, sizeof(squares));
  std::memcpy(&products, window + 4, sizeof(products));
}

void sum_cell_windows(CellGrid& grid) {
  static_assert(moment_count == 8, "A cell's first slot is also the offset of its moments");
  const auto* moments = reinterpret_cast<const std::uint32_t*>(grid.moments.data());
  const std::uint32_t* first_slots = grid.get_first_slots();
  Int4 *squares = &grid.windows[0][1], *products = &grid.windows[1][1];
  for (const std::int32_t address : std::span(&grid.addresses[1], grid.end_index - 1)) {
    sum_window<CellGrid::cells_per_edge>(
        [moments, cell = first_slots + address](int offset) { return moments + cell[offset]; },
        *squares++, *products++);
  }
}

void sum_cube_windows(CellGrid& grid) {
  constexpr unsigned cell_edge = CellGrid::cells_per_edge, edge = cell_edge / 2 + 2;
  grid.cube_moments.resize(std::size_t{edge} * edge * edge);
  const auto get_cube = [&](int index) {
    const unsigned address = grid.addresses[index];
    const unsigned x = address / cell_edge / cell_edge, y = address / cell_edge % cell_edge,
                   z = address % cell_edge;
    return &grid.cube_moments[((x / 2 + 1) * edge + y / 2 + 1) * edge + z / 2 + 1];
  };
  for (int index = 1; index < grid.end_index; ++index) {
    const Moments cell = grid.moments[index];
    Moments& cube = *get_cube(index);
    for (int lane = 0; lane < 4; ++lane) {
      cube.squares[lane] += cell.squares[lane];
      cube.products[lane] += cell.products[lane];
    }
  }
  for (int index = 1; index < grid.end_index; ++index) {
    sum_window<edge>(
        [cube = get_cube(index)](int offset) {
          return reinterpret_cast<const std::uint32_t*>(cube + offset);
        },
        grid.windows[0][index], grid.windows[1][index]);
  }
  for (int index = 1; index < grid.end_index; ++index) *get_cube(index) = {};
}

void build_cells(BrickKey key, SampleGroups groups, CellGrid& grid) {
  int sample_count = 0;
  for (const auto samples : groups) sample_count += static_cast<int>(samples.size());
  grow_arrays(sample_count + 1, grid.positions, grid.voxel_addresses, grid.attributes,
              grid.addresses);
  unpack_samples(get_margin_origin(key), groups, grid);
  number_cells(sample_count, grid);
  grow_arrays(grid.end_index, grid.sample_counts, grid.supports, grid.moments, grid.colors,
              grid.windows[0], grid.windows[1]);
  accumulate_samples(sample_count, grid);
  grid.window_scale == 1 ? sum_cell_windows(grid) : sum_cube_windows(grid);
}

}  // namespace voxcast::fusion::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::fusion {

HWY_EXPORT(build_cells);

void CellGrid::assign_samples(BrickKey key, SampleGroups groups, double voxel_size_m) {
  constexpr double min_window_edge_m = 0.016;
  window_scale = 6 * voxel_size_m < min_window_edge_m ? 2 : 1;
  padded_first_slots.resize(address_count + 2 * max_neighbor_offset);
  std::uint32_t* first_slots = get_first_slots();
  for (int index = 1, end = end_index; index < end; ++index) first_slots[addresses[index]] = 0;
  HWY_DYNAMIC_DISPATCH(build_cells)(key, groups, *this);
}

}  // namespace voxcast::fusion
#endif
