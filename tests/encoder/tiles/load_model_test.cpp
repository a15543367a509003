#include "encoder/tiles/load_model.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// Returns the factor by which 16 tiles raise the demand of 16 bodies. Each body has 6 x 6 columns,
// and they are spacing columns apart.
double compute_demand_factor(int spacing) {
  std::vector<FloorCell> cells;
  for (int body = 0; body < 16; ++body) {
    for (int column = 0; column < 36; ++column) {
      cells.insert(cells.end(), 10,
                   {static_cast<std::uint16_t>(body / 4 * spacing + column / 6),
                    static_cast<std::uint16_t>(body % 4 * spacing + column % 6)});
    }
  }
  LoadModel model({.voxel_size_m = 0.002});
  model.update_model({}, {}, cells, {}, PoolMonitor(model.get_overhead_cell_count()));
  TileList tiles(16);
  std::vector<TileAssignment*> owners;
  for (TileAssignment& tile : tiles) owners.push_back(&tile);
  model.divide_stage(owners);
  EXPECT_EQ(count_boxes(tiles), 16);
  return model.compute_demand(tiles).encoder_count / model.compute_demand({}).encoder_count;
}

TEST(LoadModelTest, TheMarginsOfADenseCrowdRaiseTheDemand) {
  EXPECT_NEAR(compute_demand_factor(20), 1, 0.01);
  EXPECT_GT(compute_demand_factor(6), 1.2);
}

}  // namespace
}  // namespace voxcast
