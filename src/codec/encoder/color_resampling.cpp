#include "codec/encoder/color_resampling.h"

namespace voxcast::codec {
namespace {

struct Source {
  // Returns false if no node differs from position by 1 along exactly axis_count axes.
  template <int axis_count>
  bool find_mean_color(Position position, ColorVector& mean) const {
    const std::uint32_t* keys[3];
    for (int axis = 0; axis < 3; ++axis)
      keys[axis] = NodeLocator::get_keys(axis, get_coordinate(position, axis) - 1);
    ColorVector half_sum{};
    int count = 0;
#pragma GCC unroll 27
    for (int index = 0; index < 27; ++index) {
      const int x = index / 9, y = index / 3 % 3, z = index % 3;
      if ((x != 1) + (y != 1) + (z != 1) != axis_count) continue;
      const std::uint32_t node =
          std::max(nodes.find_node(keys[0][x] + keys[1][y] + keys[2][z]), 1U) - 1;
      const int is_match =
          positions[node] + make_position(1, 1, 1) == position + make_position(x, y, z);
      half_sum += colors[node] >> 1 & broadcast_lane(-is_match);
      count += is_match;
    }
    if (count > 0)
      mean = axis_count == 0 ? half_sum << 1 : divide_rounded(half_sum, broadcast_lane(count)) << 1;
    return count > 0;
  }

  NodeLocator::View nodes;
  const Position* positions;
  const ColorVector* colors;
};

}  // namespace

void resample_colors(std::span<const Position> source_positions, const ColorVector* source_colors,
                     NodeLocator& locator, TreeLevel& nodes) {
  locator.add_nodes(source_positions);
  const Source source{locator.get_view(), source_positions.data(), source_colors};
  ColorVector* color = nodes.colors.data();
  for (const Position position : nodes.get_positions()) {
    if (!source.find_mean_color<0>(position, *color) &&
        !source.find_mean_color<1>(position, *color))
      source.find_mean_color<2>(position, *color);
    ++color;
  }
  locator.remove_nodes();
}

}  // namespace voxcast::codec
