#include "codec/decoder/slice_writer.h"

#include <gtest/gtest.h>

namespace voxcast::codec {
namespace {

constexpr int slice_count = 4;
constexpr std::uint32_t coded_count = 10;

// Slice 1 has voxels, so its count is known in advance. The others have nodes of level 1, which the
// plan expects to have four children each.
FrameUnits make_frame(std::uint32_t point_budget) {
  FrameUnits frame{.units = {{}}, .point_budget = point_budget};
  for (std::uint8_t index = 0; index < slice_count; ++index) {
    const std::uint8_t level = index == 1 ? 0 : 1;
    frame.units.push_back({.layer_index = 1,
                           .slice_index = index,
                           .slice_count = slice_count,
                           .point_count = coded_count,
                           .role = {.node_level = level, .upsampling_depth = level}});
  }
  return frame;
}

// Passes the slices to a writer in order. Each node of level 1 has five children.
Result<std::size_t> write_slices(const std::array<int, slice_count>& order,
                                 std::uint32_t point_budget, PointCloud& output) {
  const FrameUnits frame = make_frame(point_budget);
  UpsamplingPlan plan;
  plan.add_slices(frame, frame.units[0], std::array<std::uint32_t, slice_count>{});
  plan.choose_levels(point_budget);
  const VoxelGrid grid{.voxel_size = 1};
  SliceWriter writer;
  writer.start_frame(plan, point_budget, output);
  for (const int index : order) {
    std::vector<Position> positions;
    for (int node = 0; node < static_cast<int>(coded_count); ++node)
      positions.push_back(make_position(index, 0, node));
    LevelRange levels{index == 1 ? 0 : 1, index == 1 ? 0 : 1};
    NodeTree tree;
    tree.start_at_nodes(levels.top, positions);
    if (plan.get_level(index) < levels.top &&
        5 * coded_count <= writer.get_max_point_count(index)) {
      std::fill_n(tree[1].children.occupancy.data(), coded_count, 0x1f);
      tree.count_children(1);
      tree.add_children(1);
      levels.bottom = 0;
    }
    writer.write_slice(index, tree, levels, grid, {});
  }
  return writer.finish_frame();
}

TEST(SliceWriterTest, EveryOrderOfCompletionGivesTheSameOutput) {
  // At 130 and 159 the plan upsamples the last slice, but its predecessors leave it no room.
  for (const auto& [point_budget, expected_count] :
       {std::pair(0U, 40U), {100, 80}, {130, 120}, {159, 120}, {160, 160}}) {
    std::array<int, slice_count> order = {0, 1, 2, 3};
    PointCloud expected(expected_count);
    ASSERT_EQ(*write_slices(order, point_budget, expected), expected_count);
    while (std::ranges::next_permutation(order).found) {
      PointCloud output(expected_count), short_output(expected_count - 1);
      EXPECT_EQ(*write_slices(order, point_budget, output), expected_count);
      EXPECT_TRUE(output == expected) << "point_budget " << point_budget;
      EXPECT_EQ(write_slices(order, point_budget, short_output).error().code,
                ErrorCode::LimitExceeded);
    }
  }
}

}  // namespace
}  // namespace voxcast::codec
