#include "encoder/tiles/tile_layout.h"

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast {
namespace {

constexpr int cell_level = 5;
using Boxes = std::vector<std::optional<TileBox>>;

// A body has 6 by 4 columns of 20 cells.
void add_body(int x, int z, std::vector<FloorCell>& cells) {
  for (int index = 0; index < 6 * 4 * 20; ++index) {
    cells.push_back(
        {static_cast<std::uint16_t>(x + index % 6), static_cast<std::uint16_t>(z + index / 6 % 4)});
  }
}

std::vector<FloorCell> make_bodies(int count, int x_spacing, int z_spacing) {
  std::vector<FloorCell> cells;
  for (int index = 0; index < count; ++index)
    add_body(10 + index % 4 * x_spacing, 10 + index / 4 * z_spacing, cells);
  return cells;
}

bool overlaps(const TileBox& box, const TileBox& other) {
  return box.min[0] < other.end[0] && other.min[0] < box.end[0] && box.min[1] < other.end[1] &&
         other.min[1] < box.end[1];
}

void expect_partition(const Boxes& boxes) {
  std::uint64_t area = 0;
  for (const std::optional<TileBox>& box : boxes) {
    if (!box) continue;
    area += std::uint64_t{box->end[0] - box->min[0]} * (box->end[1] - box->min[1]);
    EXPECT_EQ((box->min[0] | box->min[1] | box->end[0] | box->end[1]) % (1 << cell_level), 0U);
    for (const std::optional<TileBox>& other : boxes)
      EXPECT_EQ(other && overlaps(*box, *other), &other == &box);
  }
  EXPECT_EQ(area, std::uint64_t{unbounded_tile_end} * unbounded_tile_end);
}

std::vector<TileShare> continue_boxes(const Boxes& boxes) {
  std::vector<TileShare> shares;
  for (const std::optional<TileBox>& box : boxes) shares.push_back({1, box});
  return shares;
}

TEST(TileLayoutTest, AnySceneAndSharesGiveAPartitionOfTheGrid) {
  Random random(1);
  Boxes boxes;
  for (int round = 0; round < 60; ++round) {
    std::vector<FloorCell> cells(random.draw_index(4) == 0 ? random.draw_index(3) : 300);
    const std::size_t extent = 1 + random.draw_index(2048);
    for (FloorCell& cell : cells) {
      for (std::uint16_t& coordinate : cell) coordinate = random.draw_index(round % 2 ? extent : 3);
    }
    std::vector<TileShare> shares = continue_boxes(boxes);
    shares.resize(1 + random.draw_index(20));
    for (TileShare& share : shares) share.weight = 1.0 + random.draw_index(9);
    boxes = divide_floor(cells, cell_level, shares);
    expect_partition(boxes);
  }
}

TEST(TileLayoutTest, CutsPassBetweenBodiesAndFollowTheWeights) {
  const std::vector<FloorCell> cells = make_bodies(12, 20, 15);
  const std::vector<TileShare> shares = {{1}, {2}, {3}, {4}, {2}};
  const Boxes boxes = divide_floor(cells, cell_level, shares);
  for (std::size_t index = 0; index < shares.size(); ++index)
    EXPECT_EQ(count_tile_cells(cells, cell_level, *boxes[index]), 480 * shares[index].weight);
}

TEST(TileLayoutTest, AnEmbraceInACornerIsDividedEvenly) {
  std::vector<FloorCell> cells;
  for (int index = 0; index < 12; ++index) add_body(index % 3 * 6, index / 3 * 4, cells);
  // The margin alone adds 60% to a box of 4.5 by 8 columns.
  for (const auto& box : divide_floor(cells, cell_level, std::vector<TileShare>(8)))
    EXPECT_LE(count_tile_cells(cells, cell_level, box.value()), 1.7 * cells.size() / 8);
}

TEST(TileLayoutTest, ACutThroughAWalkerRunsAlongItsPath) {
  std::vector<FloorCell> cells, later_cells;
  add_body(10, 10, cells);
  add_body(15, 10, later_cells);
  const std::vector<TileShare> shares(2);
  EXPECT_EQ(divide_floor(cells, cell_level, shares)[0]->end[0], 13U << cell_level);
  EXPECT_EQ(divide_floor(cells, cell_level, shares, later_cells)[0]->end[1], 12U << cell_level);
}

TEST(TileLayoutTest, BodiesKeepTheirOwnersAsTheyMoveAndTilesAreAdded) {
  const std::vector<FloorCell> cells = make_bodies(12, 20, 15);
  const auto count_moved_bodies = [&](const Boxes& before, const Boxes& after) {
    int count = 0;
    for (std::size_t index = 0; index < cells.size(); index += 480) {
      const auto find_owner = [&](const Boxes& boxes) {
        return std::ranges::find_if(boxes,
                                    [&](const auto& box) {
                                      return count_tile_cells({&cells[index], 1}, cell_level,
                                                              *box) > 0;
                                    }) -
               boxes.begin();
      };
      count += find_owner(before) != find_owner(after);
    }
    return count;
  };
  const Boxes first = divide_floor(make_bodies(12, 21, 14), cell_level, std::vector<TileShare>(6));
  std::vector<TileShare> shares = continue_boxes(first);
  EXPECT_EQ(count_moved_bodies(first, divide_floor(cells, cell_level, shares)), 0);
  shares.emplace_back();
  EXPECT_LE(count_moved_bodies(first, divide_floor(cells, cell_level, shares)), 3);
}

}  // namespace
}  // namespace voxcast
