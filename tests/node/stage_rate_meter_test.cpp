#include "node/stage_rate_meter.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace voxcast {
namespace {

// 25 frames a second, whose layers have 5,000 bytes in key form and 2,500 in delta form.
class StageRateMeterTest : public testing::Test {
 protected:
  void add_layer(int frame_index, int layer_index, int layer_count, TileId tile_id = 0) {
    const EncodedSlice slice{.key_payload = Bytes(5000),
                             .delta_payload = Bytes(layer_index > 0 ? 2500 : 0),
                             .point_count = 1};
    meter.add_layer(now, "main",
                    std::make_shared<const EncodedLayer>(
                        EncodedLayer{.frame_id = {1, ClusterTime(frame_index * 40ms)},
                                     .layer_index = static_cast<std::uint8_t>(layer_index),
                                     .layer_count = static_cast<std::uint8_t>(layer_count),
                                     .slices = {slice},
                                     .tile_id = tile_id}));
  }

  StageRateMeter meter;
  TimePoint now;
};

TEST_F(StageRateMeterTest, NeitherOverlappingNorReducedFramesLowerTheRate) {
  const auto count_layers = [](int frame_index) { return frame_index % 2 == 0 ? 3 : 1; };
  for (int index = 0; index < 200; ++index, now += 40ms) {
    add_layer(index, 0, count_layers(index));
    for (int layer_index = 1; index > 0 && layer_index < count_layers(index - 1); ++layer_index)
      add_layer(index - 1, layer_index, 3);
  }
  const nlohmann::json rate = meter.describe_rates(now).at(0);
  // 2 Mbit/s of payload, with packet headers and audio.
  EXPECT_NEAR(rate["stream_mbps"], 2.4, 0.1);
  EXPECT_EQ(rate["has_detail"], true);
  EXPECT_TRUE(meter.describe_rates(now + 3s).empty());
}

TEST_F(StageRateMeterTest, TilesAndBaseLayersAreApart) {
  for (int index = 0; index < 50; ++index, now += 40ms) {
    add_layer(index, 0, 1);
    for (const int layer_index : {0, 1}) add_layer(index, layer_index, 2, 7);
  }
  const nlohmann::json rate = meter.describe_rates(now).at(0);
  EXPECT_NEAR(rate["stream_mbps"], 1.3, 0.1);
  EXPECT_NEAR(rate["tile_mbps"], 1.6, 0.1);
  EXPECT_EQ(rate["has_detail"], false);
}

}  // namespace
}  // namespace voxcast
