#include "codec/motion/motion_compensation.h"

#include <map>

#include <gtest/gtest.h>

#include "codec/geometry/test_levels.h"

namespace voxcast::codec {
namespace {

NodeTree make_random_tree(Random& random) {
  Positions positions = make_random_level(3000, 20, random).positions;
  for (Position& position : positions) position += make_position(500, 250, 8);
  NodeTree tree;
  tree.start_at_nodes(0, sort_positions(positions));
  for (std::uint32_t leaf = 0; leaf < tree[0].node_count; ++leaf) {
    for (int channel = 0; channel < channel_count; ++channel)
      tree[0].colors[leaf][channel] = 16 * random.draw_index(256);
  }
  return tree;
}

// Returns the weighted sums of the channels, and the sum of the weights.
Int32x4 sum_surrounding_colors(const std::map<Position, ColorVector>& colors, Int16x4 quarters) {
  Int32x4 sums{};
  for (const Position offset : slot_offsets) {
    const auto match = colors.find(to_bits(quarters >> 2) + offset);
    if (match == colors.end()) continue;
    int weight = 1;
    for (int axis = 0; axis < 3; ++axis)
      weight *= get_coordinate(offset, axis) != 0 ? quarters[axis] % 4 : 4 - quarters[axis] % 4;
    sums += __builtin_convertvector((match->second + Int16x4{0, 0, 0, 1}), Int32x4) * weight;
  }
  return sums;
}

TEST(MotionCompensator, InterpolatesTrilinearlyAtEveryOffsetWithinAParent) {
  Random random(1);
  const NodeTree previous = make_random_tree(random), current = make_random_tree(random);
  std::map<Position, ColorVector> previous_colors;
  for (std::uint32_t leaf = 0; leaf < previous[0].node_count; ++leaf)
    previous_colors[previous[0].positions[leaf]] = previous[0].colors[leaf];
  TrackReference reference;
  reference.assign_leaves(previous, 0);
  MotionGrid grid;
  grid.assign_blocks(current, 3);
  MotionCompensator compensator;
  std::vector<ColorVector> colors(current[0].node_count);
  int checked_count = 0;
  for (int offset = 0; offset < 512; ++offset) {
    const Int16x4 vector = make_int16x4(offset / 64 - 5, offset / 8 % 8 + 2, offset % 8 - 11);
    compensator.predict_colors(current, reference,
                               {&grid, std::vector(grid.vertices.size(), vector)}, colors.data());
    for (std::size_t leaf = offset % 50; leaf < colors.size(); leaf += 50) {
      const Int32x4 sums = sum_surrounding_colors(
          previous_colors, (std::bit_cast<Int16x4>(current[0].positions[leaf]) << 2) + vector);
      for (int channel = 0; channel < channel_count && sums[3] != 0; ++channel, ++checked_count)
        ASSERT_NEAR(colors[leaf][channel], 1.0 * sums[channel] / sums[3], 1) << offset;
    }
  }
  EXPECT_GT(checked_count, 30'000);
}

}  // namespace
}  // namespace voxcast::codec
