#include "codec/encoder/color_resampling.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace voxcast::codec {
namespace {

// By the count of matches, with 15 fraction bits.
constexpr auto reciprocals = [] {
  std::array<std::int16_t, 13> table{};
  for (int count = 1; count < std::ssize(table); ++count) table[count] = 32767 / count;
  return table;
}();

struct Source {
  // Colors the pending nodes from which a source node differs by 1 along exactly axis_count axes.
  // Returns the others. A branch on the matches would be mispredicted.
  template <int axis_count>
  std::span<std::uint32_t> color_nodes(std::span<std::uint32_t> pending_nodes,
                                       const Position* node_positions,
                                       ColorVector* node_colors) const {
    std::size_t pending_count = 0;
    for (const std::uint32_t node : pending_nodes) {
      const Position position = node_positions[node];
      const ColorVector color = node_colors[node];
      const std::uint32_t* keys[3];
      for (int axis = 0; axis < 3; ++axis)
        keys[axis] = NodeLocator::get_keys(axis, get_coordinate(position, axis) - 1);
      ColorVector half_differences{};
      int count = 0;
#pragma GCC unroll 27
      for (int index = 0; index < 27; ++index) {
        const int x = index / 9, y = index / 3 % 3, z = index % 3;
        if ((x != 1) + (y != 1) + (z != 1) != axis_count) continue;
        const std::uint32_t entry = nodes.find_node(keys[0][x] + keys[1][y] + keys[2][z]);
        const std::uint32_t match = entry - (entry != 0);
        const int is_match =
            positions[match] + make_position(1, 1, 1) == position + make_position(x, y, z);
        half_differences += (colors[match] - color) >> 1 & broadcast_lane(-is_match);
        count += is_match;
      }
      node_colors[node] =
          color + (axis_count == 0 ? half_differences << 1
                                   : multiply_high(half_differences + broadcast_lane(count),
                                                   broadcast_lane(reciprocals[count]))
                                         << 2);
      pending_nodes[pending_count] = node;
      pending_count += count == 0;
    }
    return pending_nodes.first(pending_count);
  }

  NodeLocator::View nodes;
  const Position* positions;
  const ColorVector* colors;
};

}  // namespace

void ColorResampler::resample_colors(std::span<const Position> source_positions,
                                     const ColorVector* source_colors, TreeLevel& nodes) {
  locator_.add_nodes(source_positions);
  const Source source{locator_.get_view(), source_positions.data(), source_colors};
  pending_nodes_.reserve(nodes.node_count);
  std::span pending_nodes(pending_nodes_.data(), nodes.node_count);
  std::iota(pending_nodes.begin(), pending_nodes.end(), 0U);
  pending_nodes = source.color_nodes<0>(pending_nodes, nodes.positions.data(), nodes.colors.data());
  pending_nodes = source.color_nodes<1>(pending_nodes, nodes.positions.data(), nodes.colors.data());
  source.color_nodes<2>(pending_nodes, nodes.positions.data(), nodes.colors.data());
  locator_.remove_nodes();
}

}  // namespace voxcast::codec
