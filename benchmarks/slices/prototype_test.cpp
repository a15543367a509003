#include <cmath>

#include <gtest/gtest.h>

#include "core/random.h"
#include "cut_planner.h"
#include "head_finder.h"
#include "slice_selector.h"
#include "tile_compositor.h"

namespace voxcast {
namespace {

using namespace codec;

constexpr int cell_edge = 16;

// Appends a hollow, upright box of 4 x 25 x 4 cells: 308 cells.
void add_pillar(int x, int z, std::vector<Position>& cells) {
  for (int index = 0; index < 4 * 25 * 4; ++index) {
    const int x_offset = index % 4, z_offset = index / 4 % 4, y = index / 16;
    if (x_offset % 3 == 0 || z_offset % 3 == 0 || y % 24 == 0)
      cells.push_back(make_position(x + x_offset, y, z + z_offset));
  }
}

TEST(CutPlannerTest, BoxesCoverEveryVoxelOnceAndHaveDistinctIds) {
  Random random(1);
  CutPlanner planner({.max_cell_count = 200});
  for (int frame = 0; frame < 10; ++frame) {
    std::vector<Position> cells;
    for (int count = frame; count > 0; --count)
      add_pillar(random.draw_index(30), random.draw_index(30), cells);
    const std::vector<VoxelCoordinates> heads = {{100, 350, 100}, {110, 350, 100}};
    const std::vector<PlannedBox>& boxes = planner.plan_boxes(cells, heads);
    for (const PlannedBox& box : boxes)
      EXPECT_EQ(std::ranges::count(boxes, box.id, &PlannedBox::id), 1);
    for (int trial = 0; trial < 200; ++trial) {
      VoxelCoordinates voxel{};
      for (int& coordinate : voxel) coordinate = random.draw_index(600);
      EXPECT_EQ(std::ranges::count_if(
                    boxes, [&](const PlannedBox& box) { return contains_voxel(box.box, voxel); }),
                1);
    }
  }
}

TEST(CutPlannerTest, EachMovingBodyKeepsAWholeBoxAndItsId) {
  CutPlanner planner({.max_cell_count = 400});
  std::array<int, 2> first_ids{};
  for (int frame = 0; frame < 20; ++frame) {
    // They pass each other, so their order along x changes.
    const std::array<VoxelCoordinates, 2> corners = {{{frame, 0, 0}, {19 - frame, 0, 6}}};
    std::vector<Position> cells;
    for (const VoxelCoordinates& corner : corners) add_pillar(corner[0], corner[2], cells);
    const std::vector<PlannedBox>& boxes = planner.plan_boxes(cells, {});
    ASSERT_EQ(boxes.size(), 2U);
    for (int index = 0; index < 2; ++index) {
      const PlannedBox& box = *std::ranges::find_if(boxes, [&](const PlannedBox& candidate) {
        return contains_voxel(candidate.box,
                              {corners[index][0] * cell_edge, 0, corners[index][2] * cell_edge});
      });
      if (frame == 0) first_ids[index] = box.id;
      EXPECT_EQ(box.id, first_ids[index]) << "frame " << frame;
      EXPECT_EQ(box.cell_count, std::ssize(cells) / 2);
    }
  }
}

TEST(CutPlannerTest, CutsThroughALargeBodyInsteadOfAroundAStrayCell) {
  std::vector<Position> cells;
  add_pillar(0, 0, cells);
  add_pillar(4, 0, cells);
  cells.push_back(make_position(12, 0, 0));
  CutPlanner planner({.max_cell_count = 400, .has_only_vertical_cuts = true});
  for (const PlannedBox& box : planner.plan_boxes(cells, {})) EXPECT_GT(box.cell_count, 100);
}

// Appends the shell of an upright ellipsoid, in nodes of 32 mm.
void add_ellipsoid(const VoxelCoordinates& center, double radius, double half_height,
                   std::vector<Position>& nodes) {
  for (int index = 0; index < 64 * 64 * 64; ++index) {
    const int x = index % 64, y = index / 64 % 64, z = index / (64 * 64);
    const double distance =
        std::hypot(x - center[0], (y - center[1]) * radius / half_height, z - center[2]);
    if (std::abs(distance - radius) < 0.7) nodes.push_back(make_position(x, y, z));
  }
}

TEST(HeadFinderTest, FindsABallOfAHeadsSizeOnlyOnABody) {
  std::vector<Position> nodes;
  add_ellipsoid({30, 50, 30}, 3, 3.5, nodes);
  EXPECT_TRUE(HeadFinder(3).find_heads(nodes).empty());
  add_ellipsoid({30, 35, 30}, 6, 10, nodes);
  const std::vector<VoxelCoordinates> heads = HeadFinder(3).find_heads(nodes);
  ASSERT_EQ(heads.size(), 1U);
  EXPECT_LT(std::hypot(heads[0][0] - 244, heads[0][1] - 404, heads[0][2] - 244), 12);
}

TEST(TileCompositorTest, TheFirstTileThatHoldsACellDisplaysItAndOtherwiseTheBaseLayer) {
  VoxelBox left, middle;
  left.max[0] = 64;
  middle.min[0] = 32;
  middle.max[0] = 96;
  const TileCompositor compositor({left, middle});
  EXPECT_EQ(compositor.find_source({63, 0, 0}), 0);
  EXPECT_EQ(compositor.find_source({64, 0, 0}), 1);
  EXPECT_EQ(compositor.find_source({96, 0, 0}), TileCompositor::base_layer);
}

// Ten slices along x, in two tiles. Each of their five levels has a quarter of the squared error of
// the one below, and three times its costs, times cost_scale.
FrameOffer make_offer(float cost_scale = 1) {
  std::vector<SliceOffer> slices;
  for (int index = 0; index < 10; ++index) {
    const float x = 2.0F * index - 9;
    SliceOffer& slice = slices.emplace_back(
        SliceOffer{index, index / 5, {{x - 0.3F, 0, -0.3F}, {x + 0.3F, 2, 0.3F}}, 2});
    for (std::uint8_t level = 0; level < 5; ++level) {
      const float error = std::pow(0.25F, level), cost = cost_scale * std::pow(3.0F, level);
      slice.options.push_back({level,
                               0,
                               Form::Key,
                               1e-3F * error,
                               500 * error,
                               {100 * cost, 3000 * cost, 900 * cost},
                               level > 0});
    }
  }
  return {slices, {{500, 1000, 0}, {500, 1000, 0}}};
}

HeadPose make_pose(int slice_index) {
  return {{2.0F * slice_index - 9, 1, 1.5F}, {0, 0, -1}, 1.5F};
}

constexpr Resources test_budget = {20'000, 1e6, 300'000};

TEST(SliceSelectorTest, StaysWithinAnyBudgetThatHoldsTheFirstOptions) {
  Random random(1);
  SliceSelector selector;
  const FrameOffer offer = make_offer();
  for (int frame = 0; frame < 500; ++frame) {
    Resources budget = {1100, 33'000, 10'000};
    for (float& value : budget) value *= std::exp2(0.1F * random.draw_index(70));
    const Resources costs =
        offer.sum_costs(selector.select_options(offer, make_pose(random.draw_index(10)), budget));
    EXPECT_LE(costs[0], 1.07F * budget[0]);
    EXPECT_LE(costs[1], 1.07F * budget[1]);
    EXPECT_LE(costs[2], budget[2]);
  }
}

TEST(SliceSelectorTest, MovesTheDetailInTheFrameOfAHeadTurn) {
  SliceSelector selector;
  const FrameOffer offer = make_offer();
  for (const int watched : {1, 8, 1}) {
    const std::span<const int> levels =
        selector.select_options(offer, make_pose(watched), test_budget);
    EXPECT_EQ(levels[watched], 4);
    EXPECT_LT(levels[9 - watched], 2);
  }
}

TEST(SliceSelectorTest, HoldsItsChoiceWhileCostsVaryALittle) {
  Random random(1);
  SliceSelector selector;
  std::vector<int> previous;
  for (int frame = 0; frame < 200; ++frame) {
    const std::span<const int> levels = selector.select_options(
        make_offer(0.98F + 0.01F * random.draw_index(5)), make_pose(4), test_budget);
    if (frame > 30) ASSERT_TRUE(std::ranges::equal(levels, previous)) << "frame " << frame;
    previous.assign(levels.begin(), levels.end());
  }
}

TEST(SliceSelectorTest, AnInvalidPoseCountsAsNone) {
  const FrameOffer offer = make_offer();
  SliceSelector expected_selector;
  const std::span<const int> expected =
      expected_selector.select_options(offer, std::nullopt, test_budget);
  EXPECT_GT(std::ranges::min(expected), 0);
  for (const HeadPose& pose :
       {HeadPose{.position = {NAN, 0, 0}}, HeadPose{.position = {3e38F, 0, 0}},
        HeadPose{.forward = {0, 0, 0}}, HeadPose{.pixels_per_radian = 3e38F}}) {
    SliceSelector selector;
    EXPECT_TRUE(std::ranges::equal(selector.select_options(offer, pose, test_budget), expected));
  }
}

}  // namespace
}  // namespace voxcast
