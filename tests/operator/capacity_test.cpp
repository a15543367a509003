#include "operator/capacity.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

using Json = nlohmann::json;

// Stage main has two base encoders and two tiles, stage side one stream, and stage idle only
// base layers.
Json compute_capacity(double main_cap_mbps) {
  Json status = Json::parse(R"({
    "stages": [{"name": "main"}, {"name": "side"}, {"name": "idle"}],
    "nodes": [
      {"stage_rates": [{"name": "main", "stream_mbps": 1, "tile_mbps": 0},
                       {"name": "side", "stream_mbps": 2, "tile_mbps": 0, "has_detail": true},
                       {"name": "idle", "stream_mbps": 1, "tile_mbps": 0}]},
      {"stage_rates": [{"name": "main", "stream_mbps": 1, "tile_mbps": 0}]},
      {"stage_rates": [{"name": "main", "stream_mbps": 0, "tile_mbps": 9}]},
      {"stage_rates": [{"name": "main", "stream_mbps": 0, "tile_mbps": 10}]},
      {"egress_limit_mbps": 1000, "spare_viewer_count": 430, "stages": []},
      {"egress_limit_mbps": 1000, "spare_viewer_count": 300,
       "stages": [{"name": "main", "viewer_count": 30}, {"name": "side", "viewer_count": 100}]},
      {"egress_limit_mbps": 100, "spare_viewer_count": 20,
       "stages": [{"name": "main", "viewer_count": 23}]},
      {"is_reachable": false}]})");
  add_full_rate_capacity(
      status,
      {{.name = "main", .max_viewer_mbps = main_cap_mbps}, {.name = "side"}, {.name = "idle"}});
  return status;
}

TEST(CapacityTest, CountsWhatEachRelaysViewersLeaveAtTheStagesRates) {
  Json status = compute_capacity(0);
  EXPECT_EQ(status["stages"][0]["viewer_mbps"], 20);
  EXPECT_EQ(status["stages"][0]["spare_full_rate_viewer_count"], 50 + 10 + 0);
  EXPECT_EQ(status["stages"][1]["spare_full_rate_viewer_count"], 430 + 100 + 0);
  EXPECT_TRUE(status["stages"][2].at("spare_full_rate_viewer_count").is_null());
  EXPECT_EQ(status["spare_full_rate_viewer_count"], 60);
}

TEST(CapacityTest, AStagesCapLowersItsRateDownToTheBaseLayers) {
  EXPECT_EQ(compute_capacity(5)["stages"][0]["spare_full_rate_viewer_count"], 200 + 130 + 0);
  EXPECT_EQ(compute_capacity(0.01)["stages"][0]["viewer_mbps"], 1);
}

}  // namespace
}  // namespace voxcast
