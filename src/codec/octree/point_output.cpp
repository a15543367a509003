#include "codec/octree/point_output.h"

#include <cstddef>
#include <cstring>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/octree/point_output.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/packed_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

// A vector holds the positions or the colors of group_size nodes, or half as many points.
constexpr CappedTag<std::uint64_t, 8> u64;
constexpr Repartition<std::int16_t, decltype(u64)> i16;
constexpr Repartition<std::int32_t, decltype(u64)> i32;
constexpr RebindToFloat<decltype(i32)> f32;
constexpr std::size_t group_size = MaxLanes(u64);

// Returns red, green and blue in the low bytes of each 64-bit lane. The factors have 14 fraction
// bits.
HWY_INLINE Vec<decltype(i16)> convert_to_rgb(Vec<decltype(i16)> colors) {
  const auto chroma = ShiftLeft<2>(Sub(colors, Set(i16, 2048)));
  const auto cb_terms =
      MulHigh(broadcast_in_quads<1>(chroma), repeat_quad(i16, Int16x4{0, -3069, 30402, 0}));
  const auto cr_terms =
      MulHigh(broadcast_in_quads<2>(chroma), repeat_quad(i16, Int16x4{25802, -7670, 0, 0}));
  const auto sums = Add(Add(broadcast_in_quads<0>(colors), Set(i16, 8)), Add(cb_terms, cr_terms));
  alignas(16) static constexpr std::uint64_t low_bytes[] = {0x8080'8080'8004'0200,
                                                            0x8080'8080'800c'0a08};
  return shuffle_bytes(Clamp(ShiftRight<4>(sums), Zero(i16), Set(i16, 255)),
                       BitCast(i16, LoadDup128(u64, low_bytes)));
}

class PointWriter {
 public:
  explicit PointWriter(const LevelTransform& transform)
      : sizes_(Set(i32, static_cast<std::int32_t>(transform.size_log2 << 24))) {
    const auto [x, y, z] = transform.offsets;
    // The last lane of a product and sum stays 0, for the color.
    alignas(16) const float scales[] = {transform.scale, transform.scale, transform.scale, 0};
    alignas(16) const float offsets[] = {x, y, z, 0};
    scales_ = LoadDup128(f32, scales);
    offsets_ = LoadDup128(f32, offsets);
  }

  HWY_INLINE void write_group(const Position* positions, const ColorVector* colors,
                              Point* points) const {
    static_assert(offsetof(Point, color) == 12 && offsetof(Point, size_log2) == 15);
    constexpr Rebind<std::uint16_t, decltype(i32)> coordinate_tag;
    constexpr RebindToUnsigned<decltype(i32)> u32;
    constexpr Half<decltype(u32)> half;
    const auto rgb = convert_to_rgb(Load(i16, reinterpret_cast<const std::int16_t*>(colors)));
    const auto attributes = BitCast(u32, Or(BitCast(i32, rgb), sizes_));
    const Vec<decltype(half)> halves[] = {LowerHalf(half, attributes), UpperHalf(half, attributes)};
    for (std::size_t index = 0; index < 2; ++index) {
      const std::size_t first = index * group_size / 2;
      const auto coordinates = PromoteTo(
          i32, Load(coordinate_tag, reinterpret_cast<const std::uint16_t*>(positions + first)));
      const auto centers = Add(Mul(ConvertTo(f32, coordinates), scales_), offsets_);
      StoreU(Or(centers, BitCast(f32, ShiftLeftBytes<12>(PromoteTo(u64, halves[index])))), f32,
             reinterpret_cast<float*>(points + first));
    }
  }

 private:
  Vec<decltype(i32)> sizes_;
  Vec<decltype(f32)> scales_, offsets_;
};

}  // namespace

void write_point_groups(const TreeLevel& nodes, NodeRange range, const LevelTransform& transform,
                        Point* output) {
  const PointWriter writer(transform);
  const Position* positions = nodes.positions.data();
  const ColorVector* colors = nodes.colors.data();
  const std::size_t rest_count = range.size() % group_size, end = range.end - rest_count;
  for (std::size_t node = range.begin; node < end; node += group_size)
    writer.write_group(positions + node, colors + node, output + node);
  if (rest_count == 0) return;
  Point rest[group_size];
  writer.write_group(positions + end, colors + end, rest);
  std::memcpy(output + end, rest, rest_count * sizeof(Point));
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(write_point_groups);

void write_points(const TreeLevel& nodes, const LevelTransform& transform, Point* output,
                  const Executor& executor) {
  executor.limit_threads(nodes.node_count, 4 * min_nodes_per_thread)
      .process_ranges(nodes.node_count, [&](int, std::uint32_t begin, std::uint32_t end) {
        HWY_DYNAMIC_DISPATCH(write_point_groups)(nodes, {begin, end}, transform, output);
      });
}

}  // namespace voxcast::codec
#endif
