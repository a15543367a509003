#include "encoder/tiles/motion_forecaster.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// Each body has 4 by 4 columns of 10 cells.
std::vector<FloorCell> make_bodies(const std::vector<std::array<int, 2>>& corners) {
  std::vector<FloorCell> cells;
  for (const auto [x, z] : corners) {
    for (int index = 0; index < 160; ++index)
      cells.push_back({static_cast<std::uint16_t>(x + index % 4),
                       static_cast<std::uint16_t>(z + index / 4 % 4)});
  }
  return cells;
}

TEST(MotionForecasterTest, EachBodyContinuesAtItsOwnVelocityWithinTheGrid) {
  MotionForecaster forecaster;
  for (int step = 0; step <= 6; ++step) {
    forecaster.add_frame(ClusterTime(1s + step * 100ms),
                         make_bodies({{10 + 2 * step, 10}, {50, 60 - step}, {80, 80}}));
  }
  EXPECT_EQ(forecaster.predict_cells(300ms), make_bodies({{28, 10}, {50, 51}, {80, 80}}));
  EXPECT_EQ(forecaster.predict_cells(20s)[160], (FloorCell{50, 0}));
}

TEST(MotionForecasterTest, ASceneCutOrAnEmbraceIsNoMotion) {
  for (const auto& cells : {make_bodies({{40, 40}}), make_bodies({{12, 10}, {16, 10}})}) {
    MotionForecaster forecaster;
    forecaster.add_frame(ClusterTime(1s), make_bodies({{10, 10}, {18, 10}}));
    forecaster.add_frame(ClusterTime(1100ms), cells);
    EXPECT_EQ(forecaster.predict_cells(1s), cells);
  }
}

}  // namespace
}  // namespace voxcast
