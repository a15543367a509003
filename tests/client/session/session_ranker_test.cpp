#include <gtest/gtest.h>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

constexpr int viewer_count = 20;

// relay-0 is the primary, relay-1 is near and relay-2 is far. Returns each relay's viewers after
// duration, for loads that do not change as viewers move.
std::array<int, 3> count_viewers(const std::array<std::uint16_t, 3>& percents, Duration duration,
                                 Duration delivery_age = 0ms) {
  std::array<int, 3> counts{};
  for (int seed = 0; seed < viewer_count; ++seed) {
    FakeCluster cluster(2, 1, seed);
    cluster.start_viewer();
    cluster.run_for(1s);
    for (const int index : {2, 1, 0}) {
      cluster.run_for(100ms);
      cluster.relays[index].status.load = {percents[index]};
      cluster.relays[index].status.delivery_age = delivery_age;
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

TEST(LoadRankingTest, NoLoadMovesAViewerToARegionWhoseFramesWouldOftenBeTooOld) {
  EXPECT_GE(count_viewers({500, 500, 50}, 4s, 100ms)[2], viewer_count * 3 / 4);
  EXPECT_EQ(count_viewers({500, 500, 50}, 4s, 200ms)[2], 0);
}

TEST(LoadRankingTest, ViewerReturnsToABaseOnlyRelayOnceTheOtherRegionsFramesAreLate) {
  FakeCluster cluster(1, 1);
  cluster.start_viewer();
  cluster.run_for(1s);
  cluster.relays[0].status.load = {500};
  cluster.run_for(6s);
  ASSERT_EQ(cluster.client->get_relay_name(), "relay-1");
  for (FakeRelay& relay : cluster.relays) relay.status.delivery_age = 240ms;
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-0");
}

TEST(LoadRankingTest, NoViewerMovesAtALightOrNearlyEqualLoad) {
  EXPECT_EQ(count_viewers({80, 5, 5}, 2s)[0], viewer_count);
  EXPECT_EQ(count_viewers({750, 735, 800}, 2s)[0], viewer_count);
}

TEST(StalledRelayTest, AViewerOutwaitsOnlyTheStallsThatItsRelayReportsAsUsual) {
  const auto count_trials = [](Duration frame_jitter, Duration stall_duration) {
    FakeCluster cluster(2, 0, 1);
    cluster.start_viewer();
    cluster.run_for(1s);
    FakeRelay& primary = cluster.get_primary_relay();
    primary.status.frame_jitter = frame_jitter;
    cluster.run_for(3s);
    primary.is_silent = true;
    cluster.run_for(stall_duration);
    primary.is_silent = false;
    EXPECT_LE(cluster.measure_freeze(1s), 350ms);
    return cluster.trial_count;
  };
  EXPECT_GT(count_trials(0ms, 130ms), 0);
  EXPECT_EQ(count_trials(25ms, 130ms), 0);
  EXPECT_GT(count_trials(10s, 300ms), 0);
}

class SlowRelayTest : public testing::Test {
 protected:
  // Starts a viewer on the first of two near relays. The third relay is far.
  static std::unique_ptr<FakeCluster> start_cluster(std::uint64_t seed) {
    auto cluster = std::make_unique<FakeCluster>(2, 1, seed);
    cluster->start_viewer();
    cluster->run_for(1s);
    return cluster;
  }

  static void set_ages(FakeCluster& cluster, const std::array<Duration, 3>& ages) {
    for (std::size_t index = 0; index < ages.size(); ++index)
      cluster.relays[index].status.delivery_age = ages[index];
  }

  // Returns how many of viewer_count viewers have left the first relay after duration.
  static int count_departures(const std::array<Duration, 3>& ages, std::uint16_t other_percent,
                              Duration duration) {
    int departure_count = 0;
    for (int seed = 0; seed < viewer_count; ++seed) {
      const auto cluster = start_cluster(seed);
      set_ages(*cluster, ages);
      cluster->relays[1].status.load = {other_percent};
      EXPECT_LE(cluster->measure_freeze(duration), 100ms);
      departure_count += &cluster->get_primary_relay() != &cluster->relays[0];
    }
    return departure_count;
  }
};

TEST_F(SlowRelayTest, ViewersLeaveARelayThatStaysSlowButNotAllAtOnce) {
  const int early_count = count_departures({130ms, 100ms, 100ms}, 30, 9s);
  EXPECT_GT(early_count, 0);
  EXPECT_LT(early_count, viewer_count * 3 / 4);
  EXPECT_EQ(count_departures({130ms, 100ms, 100ms}, 30, 16s), viewer_count);
}

TEST_F(SlowRelayTest, NoViewerMovesToAFullAnUnknownOrAnotherRegionsRelay) {
  EXPECT_EQ(count_departures({130ms, 100ms, 130ms}, 95, 16s), 0);
  EXPECT_EQ(count_departures({130ms, 0ms, 60ms}, 30, 16s), 0);
}

TEST_F(SlowRelayTest, ShortIncidentsAndSmallDifferencesMoveNoViewer) {
  const auto cluster = start_cluster(1);
  for (int incident_index = 0; incident_index < 4; ++incident_index) {
    set_ages(*cluster, {300ms, 100ms, 100ms});
    cluster->run_for(5s);
    set_ages(*cluster, {112ms, 100ms, 100ms});
    cluster->run_for(6s);
  }
  EXPECT_EQ(cluster->trial_count, 0);
}

TEST_F(SlowRelayTest, MovesBecomeRareIfEachPrimaryTurnsSlow) {
  const auto cluster = start_cluster(1);
  int move_count = 0;
  for (int second = 0; second < 150; ++second) {
    FakeRelay& primary = cluster->get_primary_relay();
    set_ages(*cluster, {100ms, 100ms, 100ms});
    primary.status.delivery_age = 150ms;
    cluster->run_for(1s);
    move_count += &cluster->get_primary_relay() != &primary;
  }
  EXPECT_GE(move_count, 2);
  EXPECT_LE(move_count, 4);
}

}  // namespace
}  // namespace voxcast
