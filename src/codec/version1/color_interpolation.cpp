#include "codec/version1/color_interpolation.h"

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/version1/color_interpolation.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
namespace {

using namespace hwy::HWY_NAMESPACE;

constexpr ScalableTag<std::uint32_t> u32;
constexpr std::size_t lane_count = MaxLanes(u32);
using Colors = Vec<ScalableTag<std::uint32_t>>;

// The 3 x 3 x 3 reference children around the eight children of each of lane_count nodes.
using SampleGrid = PackedColor[3][3][3][lane_count];

// Half of each channel's differing bits, without carries between the channels.
HWY_INLINE Colors halve_difference(Colors first, Colors second) {
  return ShiftRight<1>(
      AndNot(Set(u32, 1 << 21 | 1 << 11 | 1 << 1 | occupied_flag), Xor(first, second)));
}

// An occupied slot overrides an empty one, and an empty one overrides a missing node.
HWY_INLINE Colors blend_colors(Colors lower, Colors upper, int quarter_count) {
  if (quarter_count == 0) return lower;
  Colors blend = Sub(Or(lower, upper), halve_difference(lower, upper));
  if (quarter_count != 2) {
    const Colors nearest = quarter_count == 1 ? lower : upper;
    blend = Add(And(blend, nearest), halve_difference(blend, nearest));
  }
  const auto is_overridden = [](Colors colors, Colors other) HWY_ATTR {
    return Or(Eq(colors, Zero(u32)), TestBit(AndNot(colors, other), Set(u32, occupied_flag)));
  };
  return IfThenElse(is_overridden(lower, upper), upper,
                    IfThenElse(is_overridden(upper, lower), lower, blend));
}

// Three consecutive children always lie in two consecutive nodes. first_slot is the first sample's.
template <int first_slot>
void gather_samples(const Position* positions, NodeRange nodes, Position node_offset,
                    const PackedColor* const* cells, SampleGrid& samples) {
  for (std::size_t node = nodes.begin; node < nodes.end; ++node) {
    const Position position = (positions[node] & make_position(31, 31, 31)) + node_offset;
    const PackedColor* corners[slot_count];
    for (int corner = 0; corner < slot_count; ++corner) {
      corners[corner] = cells[ReferenceWindow::get_cell_index(position + slot_offsets[corner])];
    }
    HWY_UNROLL(27)
    for (int index = 0; index < 27; ++index) {
      const int x = index / 9 + (first_slot >> 2), y = index / 3 % 3 + (first_slot >> 1 & 1),
                z = index % 3 + (first_slot & 1);
      samples[index / 9][index / 3 % 3][index % 3][node % lane_count] =
          corners[x / 2 * 4 + y / 2 * 2 + z / 2][(x % 2 * 4 + y % 2 * 2 + z % 2) * tile_size];
    }
  }
}

HWY_INLINE void blend_samples(const SampleGrid& samples, std::array<int, 3> quarter_counts,
                              Colors (&colors)[slot_count]) {
  for (int z = 0; z < 2; ++z) {
    Colors planes[3][2];
    for (int x = 0; x < 3; ++x) {
      Colors rows[3];
      for (int y = 0; y < 3; ++y) {
        rows[y] = blend_colors(Load(u32, samples[x][y][z]), Load(u32, samples[x][y][z + 1]),
                               quarter_counts[2]);
      }
      for (int y = 0; y < 2; ++y)
        planes[x][y] = blend_colors(rows[y], rows[y + 1], quarter_counts[1]);
    }
    for (int xy = 0; xy < 4; ++xy) {
      colors[2 * xy + z] =
          blend_colors(planes[xy / 2][xy % 2], planes[xy / 2 + 1][xy % 2], quarter_counts[0]);
    }
  }
}

}  // namespace

SliceMask interpolate_block_colors(const Block& block, const BlockMotion& motion,
                                   ReferenceWindow& window, Level& level) {
  MotionVector first;
  std::array<int, 3> quarter_counts;
  for (int axis = 0; axis < 3; ++axis) {
    first[axis] = motion.vector[axis] + (motion.color_offset[axis] >> 2);
    quarter_counts[axis] = motion.color_offset[axis] & 3;
  }
  const SliceMask slices = window.load_blocks(block.position, first, /*has_margin=*/true);
  constexpr std::array gatherers = {gather_samples<0>, gather_samples<1>, gather_samples<2>,
                                    gather_samples<3>, gather_samples<4>, gather_samples<5>,
                                    gather_samples<6>, gather_samples<7>};
  HWY_ALIGN SampleGrid samples{};
  for (std::uint32_t begin = block.nodes.begin; begin < block.nodes.end;) {
    const std::uint32_t first_lane_node = begin / lane_count * lane_count;
    const std::uint32_t end =
        std::min<std::uint32_t>(first_lane_node + lane_count, block.nodes.end);
    gatherers[get_odd_axes(first)](level.positions.data(), {begin, end}, get_node_offset(first),
                                   window.get_cells(), samples);
    Colors colors[slot_count];
    blend_samples(samples, quarter_counts, colors);
    const auto is_in_block =
        AndNot(FirstN(u32, begin - first_lane_node), FirstN(u32, end - first_lane_node));
    for (int slot = 0; slot < slot_count; ++slot) {
      PackedColor* output = &level.child_colors[get_child_color_index(first_lane_node, slot)];
      Store(IfThenElse(is_in_block, colors[slot], Load(u32, output)), u32, output);
    }
    begin = end;
  }
  return slices;
}

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec::version1 {

HWY_EXPORT(interpolate_block_colors);

SliceMask interpolate_block_colors(const Block& block, const BlockMotion& motion,
                                   ReferenceWindow& window, Level& level) {
  return HWY_DYNAMIC_DISPATCH(interpolate_block_colors)(block, motion, window, level);
}

}  // namespace voxcast::codec::version1
#endif
