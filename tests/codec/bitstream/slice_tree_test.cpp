#include "codec/bitstream/slice_tree.h"

#include <optional>
#include <vector>

#include <gtest/gtest.h>

namespace voxcast::codec {
namespace {

constexpr int leaf = SliceTreeNode::leaf_axis, cell_level = 4;

std::optional<SliceBoxes> parse_tree(const std::vector<SliceTreeNode>& nodes) {
  Bytes bytes;
  write_slice_tree(nodes, ByteWriter(bytes));
  ByteReader reader(bytes);
  const SliceBoxes slices = read_slice_tree(reader, cell_level);
  return reader.is_complete() ? std::optional(slices) : std::nullopt;
}

// Cuts x at the cells 1 to slice_count - 1.
std::vector<SliceTreeNode> make_comb(int slice_count) {
  std::vector<SliceTreeNode> nodes;
  for (int index = 0; index < slice_count; ++index) {
    if (index + 1 < slice_count) nodes.push_back({0, index + 1});
    nodes.push_back({leaf, index});
  }
  return nodes;
}

TEST(SliceTreeTest, LeavesNameTheirIndicesAndOthersStayEmpty) {
  const SliceBoxes slices =
      parse_tree({{0, 5}, {leaf, 3}, {1, 2}, {leaf, 0}, {leaf, 1}}).value_or(SliceBoxes());
  ASSERT_EQ(slices.count, 4);
  EXPECT_TRUE(slices.boxes[3].contains_voxel({79, 500, 0}));
  EXPECT_TRUE(slices.boxes[0].contains_voxel({80, 31, 0}));
  EXPECT_TRUE(slices.boxes[1].contains_voxel({80, 32, 0}));
  EXPECT_EQ(slices.boxes[2], empty_box);
  const Position cells[] = {make_position(0, 0, 0), make_position(5, 1, 9), make_position(4, 7, 0)};
  std::array<std::uint32_t, 4> counts{};
  slices.count_nodes(cells, cell_level, [](std::uint32_t cell) { return cell + 1; }, counts);
  EXPECT_EQ(counts, (std::array<std::uint32_t, 4>{2, 0, 0, 4}));
}

TEST(SliceTreeTest, RejectsInvalidTrees) {
  EXPECT_TRUE(parse_tree(make_comb(max_box_count)));
  EXPECT_FALSE(parse_tree(make_comb(max_box_count + 1)));
  EXPECT_FALSE(parse_tree({{leaf, max_box_count}}));
  EXPECT_FALSE(parse_tree({{0, 5}, {leaf, 1}, {leaf, 1}}));
  EXPECT_FALSE(parse_tree({{0, 5}, {0, 5}, {leaf, 0}, {leaf, 1}, {leaf, 2}}));
  EXPECT_FALSE(parse_tree({{0, 5}, {leaf, 0}, {0, 4}, {leaf, 1}, {leaf, 2}}));
  EXPECT_FALSE(parse_tree({{0, 4097}, {leaf, 0}, {leaf, 1}}));
  for (std::vector<SliceTreeNode> nodes = make_comb(5); !nodes.empty();) {
    nodes.pop_back();
    EXPECT_FALSE(parse_tree(nodes));
  }
}

}  // namespace
}  // namespace voxcast::codec
