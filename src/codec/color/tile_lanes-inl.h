// SIMD operations on the rows of a tile. Highway includes this file once for each target.
#if defined(VOXCAST_TILE_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_TILE_LANES_INL_H
#undef VOXCAST_TILE_LANES_INL_H
#else
#define VOXCAST_TILE_LANES_INL_H
#endif

#include <hwy/highway.h>

#include "codec/color/level_steps.h"
#include "codec/color/tile.h"
#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

// A row takes one or more vectors. A parameter named node is the index of a vector's first node.
inline constexpr CappedTag<std::int16_t, tile_node_count> row_tag;
inline constexpr Rebind<std::uint8_t, decltype(row_tag)> byte_row_tag;
inline constexpr std::uint32_t lane_count = MaxLanes(row_tag);
using RowVector = Vec<decltype(row_tag)>;

HWY_INLINE RowVector set_lanes(int value) { return Set(row_tag, static_cast<std::int16_t>(value)); }

HWY_INLINE RowVector load_lanes(const Row& row, std::size_t node) {
  return Load(row_tag, &row[node]);
}
HWY_INLINE RowVector load_lanes(const ByteRow& row, std::size_t node) {
  return PromoteTo(row_tag, Load(byte_row_tag, &row[node]));
}
HWY_INLINE void store_lanes(RowVector lanes, Row& row, std::size_t node) {
  Store(lanes, row_tag, &row[node]);
}
HWY_INLINE void store_lanes(RowVector lanes, ByteRow& row, std::size_t node) {
  Store(DemoteTo(byte_row_tag, lanes), byte_row_tag, &row[node]);
}

// The lanes of lane_count consecutive ColorVectors, transposed.
struct ColorLanes {
  HWY_INLINE ColorLanes() {}  // GCC compiles an implicit one for the wrong target.

  RowVector channels[4];
};

HWY_INLINE void load_colors(const ColorVector* colors, ColorLanes& lanes) {
  LoadInterleaved4(row_tag, reinterpret_cast<const std::int16_t*>(colors), lanes.channels[0],
                   lanes.channels[1], lanes.channels[2], lanes.channels[3]);
}
HWY_INLINE void store_colors(const ColorLanes& lanes, ColorVector* colors) {
  StoreInterleaved4(lanes.channels[0], lanes.channels[1], lanes.channels[2], lanes.channels[3],
                    row_tag, reinterpret_cast<std::int16_t*>(colors));
}

// indices are below 16. The high byte of each lane selects table[0], which must be 0.
HWY_INLINE RowVector look_up(const std::array<std::uint8_t, 16>& table, RowVector indices) {
  return shuffle_bytes(LoadDup128(Repartition<std::uint8_t, decltype(row_tag)>(), table.data()),
                       indices);
}
HWY_INLINE RowVector look_up(const StepTable& table, RowVector step_classes) {
  return look_up(table.low_bytes, step_classes) |
         ShiftLeft<8>(look_up(table.high_bytes, step_classes));
}

// The result has 15 fraction bits. A share of 1 becomes 32767, which is exact for factors of up to
// 2^14, so a side without a child has no effect on the other side.
HWY_INLINE RowVector load_upper_shares(const TileShape& shape, int split, std::size_t node) {
  const RowVector shares = load_lanes(shape.upper_shares[split], node);
  return ShiftLeft<8>(shares) - ShiftRight<7>(shares);
}

// Returns how many of thresholds each lane reaches.
template <int... thresholds>
HWY_INLINE RowVector classify_lanes(RowVector lanes) {
  return (Zero(row_tag) - ... - VecFromMask(row_tag, lanes > set_lanes(thresholds - 1)));
}

// The same, times factor, and faster. No lane is negative, and a threshold above 15 is a multiple
// of 8 below 128.
template <int factor, int... thresholds>
HWY_INLINE RowVector classify_magnitudes(RowVector lanes) {
  static_assert(((thresholds < 16 || (thresholds % 8 == 0 && thresholds < 128)) && ...));
  static_assert(factor * sizeof...(thresholds) < 256);
  alignas(16) static constexpr auto tables = [] {
    std::array<std::array<std::uint8_t, 16>, 2> classes{};
    for (int index = 0; index < 16; ++index) {
      classes[0][index] = factor * (int{index >= thresholds} + ...);
      classes[1][index] = factor * (int{thresholds >= 16 && 8 * index >= thresholds} + ...);
    }
    return classes;
  }();
  const RowVector classes = look_up(tables[0], Min(lanes, set_lanes(15)));
  if constexpr (((thresholds < 16) && ...)) return classes;
  return classes + look_up(tables[1], Min(ShiftRight<3>(lanes), set_lanes(15)));
}

// Negates the lanes in which signs is negative.
HWY_INLINE RowVector apply_signs(RowVector lanes, RowVector signs) {
  return (lanes ^ ShiftRight<15>(signs)) - ShiftRight<15>(signs);
}

// The sum must fit 16 bits.
HWY_INLINE int sum_lanes(RowVector lanes) { return GetLane(SumOfLanes(row_tag, lanes)); }

// Returns one bit for each positive lane, at the index of its node.
HWY_INLINE std::uint32_t find_positive_nodes(RowVector lanes, std::size_t node) {
  return get_mask_bits(row_tag, lanes > Zero(row_tag)) << node;
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
