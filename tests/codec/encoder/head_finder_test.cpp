#include "codec/encoder/head_finder.h"

#include <cmath>

#include <gtest/gtest.h>

namespace voxcast::codec {
namespace {

// Appends the shell of an upright ellipsoid, in nodes of 32 mm.
void add_ellipsoid(const VoxelCoordinates& center, double radius, double half_height,
                   std::vector<Position>& nodes) {
  for (int index = 0; index < 32 * 32 * 32; ++index) {
    const int x = index % 32 - 16, y = index / 32 % 32 - 16, z = index / (32 * 32) - 16;
    if (std::abs(std::hypot(x, y * radius / half_height, z) - radius) < 0.7)
      nodes.push_back(make_position(center[0] + x, center[1] + y, center[2] + z));
  }
}

std::vector<Position> make_figure(double head_radius, int y = 50) {
  std::vector<Position> nodes;
  add_ellipsoid({30, y, 30}, head_radius, 3.5, nodes);
  add_ellipsoid({30, y - 12, 30}, 6, 7, nodes);
  return nodes;
}

std::vector<VoxelCoordinates> find_heads(const std::vector<Position>& nodes) {
  return HeadFinder().find_heads(nodes, 3, 0.004);
}

TEST(HeadFinderTest, FindsABallOfAHeadsSizeOnlyOnABody) {
  const std::vector<VoxelCoordinates> heads = find_heads(make_figure(3));
  ASSERT_EQ(heads.size(), 1U);
  EXPECT_LT(std::hypot(heads[0][0] - 244, heads[0][1] - 404, heads[0][2] - 244), 12);
  EXPECT_TRUE(find_heads(make_figure(1.2)).empty());
  EXPECT_TRUE(find_heads(make_figure(6)).empty());
  std::vector<Position> ball = {make_position(0, 0, 0)};
  add_ellipsoid({30, 50, 30}, 3, 3.5, ball);
  EXPECT_TRUE(find_heads(ball).empty());
}

TEST(HeadFinderTest, FindsTheHalfThatOneCameraSeesAtAnyHeightInTheGrid) {
  std::vector<Position> nodes = make_figure(3, 400);
  std::erase_if(nodes, [](Position node) { return get_coordinate(node, 2) < 30; });
  EXPECT_EQ(find_heads(nodes).size(), 1U);
}

TEST(HeadFinderTest, AHandBesideAHeadDoesNotEndIt) {
  std::vector<Position> nodes = make_figure(3);
  HeadFinder finder;
  finder.find_heads(nodes, 3, 0.004);
  add_ellipsoid({36, 50, 30}, 1, 3, nodes);
  EXPECT_TRUE(find_heads(nodes).empty());
  EXPECT_EQ(finder.find_heads(nodes, 3, 0.004).size(), 1U);
}

TEST(HeadFinderTest, IgnoresAFrameThatIsTooWide) {
  std::vector<Position> nodes = make_figure(3);
  nodes.push_back(make_position(8000, 30, 8000));
  EXPECT_TRUE(find_heads(nodes).empty());
}

}  // namespace
}  // namespace voxcast::codec
