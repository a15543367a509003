#include "codec/version1/point_output.h"

#include <cstring>

#include "codec/octree/point_output.h"
#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/version1/point_output.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
using namespace codec::HWY_NAMESPACE;
namespace {

constexpr ScalableTag<std::uint32_t> u32;
constexpr ScalableTag<std::int32_t> i32;
constexpr ScalableTag<float> f32;
constexpr std::size_t lane_count = MaxLanes(u32);
using Words = Vec<ScalableTag<std::uint32_t>>;

// Returns red in bits 0-7, green in 8-15 and blue in 16-23. The factors have 14 fraction bits.
HWY_INLINE Words convert_to_rgb(Words colors) {
  const auto luma = Add(BitCast(i32, ShiftLeft<13>(ShiftRight<21>(colors))), Set(i32, 1 << 15));
  const auto cb = Sub(BitCast(i32, And(ShiftRight<11>(colors), Set(u32, 1023))), Set(i32, 512));
  const auto cr = Sub(BitCast(i32, And(ShiftRight<1>(colors), Set(u32, 1023))), Set(i32, 512));
  const auto to_byte = [](auto value) HWY_ATTR {
    return BitCast(u32, Min(Max(ShiftRight<16>(value), Zero(i32)), Set(i32, 255)));
  };
  const Words red = to_byte(Add(luma, Mul(cr, Set(i32, 25802))));
  const Words green = to_byte(Sub(luma, Add(Mul(cb, Set(i32, 3069)), Mul(cr, Set(i32, 7670)))));
  const Words blue = to_byte(Add(luma, Mul(cb, Set(i32, 30402))));
  return Or(red, Or(ShiftLeft<8>(green), ShiftLeft<16>(blue)));
}

// Writes the first min(count, lane_count) lanes.
HWY_INLINE void store_points(Words xy, Words z, Words colors, const LevelTransform& transform,
                             std::size_t count, Point* output) {
  // A fused multiply-add would round differently on the targets that have one.
  const auto to_center = [&](Words coordinate, int axis) HWY_ATTR {
    const auto scaled = Mul(ConvertTo(f32, BitCast(i32, coordinate)), Set(f32, transform.scale));
    return Add(scaled, Set(f32, transform.offsets[axis]));
  };
  const Words attributes = Or(convert_to_rgb(colors), Set(u32, transform.size_log2 << 24));
  HWY_ALIGN float partial[4 * lane_count];
  StoreInterleaved4(to_center(And(xy, Set(u32, 0xffff)), 0), to_center(ShiftRight<16>(xy), 1),
                    to_center(z, 2), BitCast(f32, attributes), f32,
                    count >= lane_count ? &output->x : partial);
  if (count < lane_count) std::memcpy(output, partial, count * sizeof(Point));
}

HWY_INLINE void load_positions(const Position* positions, Words& xy, Words& z) {
  LoadInterleaved2(u32, reinterpret_cast<const std::uint32_t*>(positions), xy, z);
}

}  // namespace

Point* write_nodes(const Level& nodes, NodeRange range, int level, const VoxelGrid& grid,
                   Point* output) {
  const LevelTransform transform(grid, level);
  for (std::size_t node = range.begin; node < range.end; node += lane_count) {
    Words xy, z;
    load_positions(&nodes.positions[node], xy, z);
    store_points(xy, z, LoadU(u32, &nodes.colors[node]), transform, range.end - node,
                 output + (node - range.begin));
  }
  return output + range.size();
}

// Writes the children of each tile slot by slot, an order that is the same for every vector width.
Point* write_children(const Level& parents, std::uint32_t parent_count, int child_level,
                      const VoxelGrid& grid, Point* output) {
  const LevelTransform transform(grid, child_level);
  constexpr std::size_t capacity = tile_size * slot_count + lane_count;
  HWY_ALIGN std::uint32_t child_xy[capacity]{}, child_z[capacity]{}, child_colors[capacity]{};
  for (std::uint32_t tile = 0; tile < parent_count; tile += tile_size) {
    Words xy[tile_size / lane_count], z[tile_size / lane_count];
    for (std::size_t index = 0; index < tile_size / lane_count; ++index) {
      load_positions(&parents.positions[tile + index * lane_count], xy[index], z[index]);
      xy[index] = ShiftLeft<1>(xy[index]);
      z[index] = ShiftLeft<1>(z[index]);
    }
    const PackedColor* source = &parents.child_colors[get_child_color_index(tile)];
    std::size_t count = 0;
    for (const Position offset : slot_offsets) {
      const Words xy_offset = Set(u32, static_cast<std::uint32_t>(offset));
      const Words z_offset = Set(u32, static_cast<std::uint32_t>(offset >> 32));
      for (std::size_t index = 0; index < tile_size / lane_count; ++index, source += lane_count) {
        const Words colors = Load(u32, source);
        const auto is_occupied = TestBit(colors, Set(u32, occupied_flag));
        StoreU(compress_lanes(colors, is_occupied), u32, child_colors + count);
        StoreU(compress_lanes(Or(xy[index], xy_offset), is_occupied), u32, child_xy + count);
        StoreU(compress_lanes(Or(z[index], z_offset), is_occupied), u32, child_z + count);
        count += count_true_lanes(u32, is_occupied);
      }
    }
    for (std::size_t index = 0; index < count; index += lane_count) {
      store_points(Load(u32, child_xy + index), Load(u32, child_z + index),
                   Load(u32, child_colors + index), transform, count - index, output + index);
    }
    output += count;
  }
  return output;
}

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec::version1 {

HWY_EXPORT(write_nodes);
HWY_EXPORT(write_children);

Point* write_nodes(const Level& nodes, NodeRange range, int level, const VoxelGrid& grid,
                   Point* output) {
  return HWY_DYNAMIC_DISPATCH(write_nodes)(nodes, range, level, grid, output);
}

Point* write_subtree(const Subtree& subtree, const VoxelGrid& grid, Point* output) {
  const Level& nodes = subtree.get_level();
  const Cursor cursor = subtree.cursor;
  output = HWY_DYNAMIC_DISPATCH(write_children)(nodes, cursor.refined_count, cursor.level - 1, grid,
                                                output);
  return write_nodes(nodes, {cursor.refined_count, nodes.node_count}, cursor.level, grid, output);
}

}  // namespace voxcast::codec::version1
#endif
