#include <gtest/gtest.h>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

constexpr int viewer_count = 20;

// relay-0 is the primary, relay-1 is near and relay-2 is far. Returns each relay's viewers after
// duration, for loads that do not change as viewers move.
std::array<int, 3> count_viewers(const std::array<std::uint16_t, 3>& percents, Duration duration) {
  std::array<int, 3> counts{};
  for (int seed = 0; seed < viewer_count; ++seed) {
    FakeCluster cluster(2, 1, seed);
    cluster.start_viewer();
    cluster.run_for(1s);
    for (const int index : {2, 1, 0}) {
      cluster.run_for(100ms);
      cluster.relays[index].status.load = {percents[index]};
      cluster.broadcast_status(cluster.relays[index]);
    }
    EXPECT_LE(cluster.measure_freeze(duration), 100ms);
    ++counts[cluster.client->get_relay_name().back() - '0'];
  }
  return counts;
}

TEST(LoadRankingTest, SomeViewersMoveToALightRelayBeforeDetailIsShed) {
  const std::array<int, 3> counts = count_viewers({98, 30, 10}, 4s);
  EXPECT_GE(counts[1], 3);
  EXPECT_EQ(counts[2], 0);
}

TEST(LoadRankingTest, ViewersLeaveASaturatedRelayForAnotherRegionButNotAllAtOnce) {
  EXPECT_GE(count_viewers({900, 950, 400}, 600ms)[0], viewer_count / 3);
  const std::array<int, 3> counts = count_viewers({900, 950, 400}, 4s);
  EXPECT_EQ(counts[1], 0);
  EXPECT_GE(counts[2], viewer_count * 3 / 4);
}

TEST(LoadRankingTest, NoViewerMovesAtALightOrNearlyEqualLoad) {
  EXPECT_EQ(count_viewers({80, 5, 5}, 2s)[0], viewer_count);
  EXPECT_EQ(count_viewers({750, 735, 800}, 2s)[0], viewer_count);
}

}  // namespace
}  // namespace voxcast
