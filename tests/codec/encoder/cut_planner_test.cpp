#include "codec/encoder/cut_planner.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast::codec {
namespace {

constexpr int cell_edge = 16;

// Appends a hollow, upright box of 4 x 25 x 4 cells: 308 cells.
void add_pillar(int x, int z, std::vector<Position>& cells) {
  for (int index = 0; index < 4 * 25 * 4; ++index) {
    const int x_offset = index % 4, z_offset = index / 4 % 4, y = index / 16;
    if (x_offset % 3 == 0 || z_offset % 3 == 0 || y % 24 == 0)
      cells.push_back(make_position(x + x_offset, y, z + z_offset));
  }
}

const PlannedBox& find_box(const CutPlan& plan, const VoxelCoordinates& voxel) {
  return *std::ranges::find_if(
      plan.boxes, [&](const PlannedBox& box) { return box.box.contains_voxel(voxel); });
}

TEST(CutPlannerTest, BoxesCoverEveryVoxelOnceAndEqualThoseOfTheTree) {
  Random random(1);
  CutPlan plan;
  for (const int pillar_count : {0, 1, 3, 9, 8, 2, 5, 1, 0}) {
    std::vector<Position> cells;
    for (int count = pillar_count; count > 0; --count)
      add_pillar(random.draw_index(30), random.draw_index(30), cells);
    const VoxelCoordinates heads[] = {{100, 350, 100}, {110, 350, 100}};
    const VoxelBox regions[] = {{{160, 0, 160}, {320, 160, 320}}};
    plan = CutPlanner().plan_boxes(
        cells, {.max_cell_count = 200, .heads = heads, .regions = regions}, plan);
    Bytes bytes;
    write_slice_tree(plan.tree, ByteWriter(bytes));
    ByteReader reader(bytes);
    const SliceBoxes slices = read_slice_tree(reader, 4);
    ASSERT_TRUE(reader.is_complete());
    EXPECT_LE(slices.count, std::ssize(plan.boxes) + CutPlanner::max_unused_id_count);
    for (const PlannedBox& box : plan.boxes) EXPECT_EQ(slices.boxes[box.id], box.box);
    for (int trial = 0; trial < 200; ++trial) {
      VoxelCoordinates voxel{};
      for (int& coordinate : voxel) coordinate = random.draw_index(600);
      EXPECT_EQ(
          std::ranges::count_if(
              plan.boxes, [&](const PlannedBox& box) { return box.box.contains_voxel(voxel); }),
          1);
    }
  }
}

TEST(CutPlannerTest, EachMovingBodyKeepsAWholeBoxAndItsId) {
  CutPlan plan;
  std::array<int, 2> first_ids{};
  for (int frame = 0; frame < 20; ++frame) {
    // They pass each other, so their order along x changes.
    const std::array<VoxelCoordinates, 2> corners = {{{frame, 0, 0}, {19 - frame, 0, 6}}};
    std::vector<Position> cells;
    for (const VoxelCoordinates& corner : corners) add_pillar(corner[0], corner[2], cells);
    plan = CutPlanner().plan_boxes(cells, {.max_cell_count = 400}, plan);
    ASSERT_EQ(plan.boxes.size(), 2U);
    for (int index = 0; index < 2; ++index) {
      const PlannedBox& box =
          find_box(plan, {corners[index][0] * cell_edge, 0, corners[index][2] * cell_edge});
      if (frame == 0) first_ids[index] = box.id;
      EXPECT_EQ(box.id, first_ids[index]) << "frame " << frame;
      EXPECT_EQ(box.is_new, frame == 0);
      EXPECT_EQ(box.cell_count, std::ssize(cells) / 2);
    }
  }
}

TEST(CutPlannerTest, CutsThroughALargeBodyInsteadOfAroundAStrayCell) {
  std::vector<Position> cells;
  add_pillar(0, 0, cells);
  add_pillar(4, 0, cells);
  cells.push_back(make_position(12, 0, 0));
  const CutPlan plan =
      CutPlanner().plan_boxes(cells, {.max_cell_count = 400, .has_only_vertical_cuts = true}, {});
  for (const PlannedBox& box : plan.boxes) EXPECT_GT(box.cell_count, 100);
}

TEST(CutPlannerTest, AHeadStaysWholeEvenAtTheFaceOfARegion) {
  std::vector<Position> cells;
  add_pillar(10, 10, cells);
  const VoxelCoordinates heads[] = {{12 * cell_edge, 23 * cell_edge, 12 * cell_edge}};
  const VoxelBox regions[] = {{{0, 0, 0}, {12 * cell_edge, 1024, 1024}}};
  const CutPlan plan = CutPlanner().plan_boxes(cells, {.heads = heads, .regions = regions}, {});
  const PlannedBox& head = find_box(plan, heads[0]);
  EXPECT_TRUE(head.is_head);
  EXPECT_EQ(head.cell_count, 4 * 12 + 4);
  EXPECT_NE(find_box(plan, {11 * cell_edge, 0, 0}).id, find_box(plan, {12 * cell_edge, 0, 0}).id);
}

}  // namespace
}  // namespace voxcast::codec
