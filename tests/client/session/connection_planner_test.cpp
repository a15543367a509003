#include <algorithm>
#include <span>
#include <vector>

#include <gtest/gtest.h>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

// Relays 0 and 1 are near, and relay 5 is far. Relays 2 to 4, in two more regions, are so distant
// that their frames are too old to be displayed.
class StandbyTest : public testing::Test {
 protected:
  StandbyTest() {
    for (const int index : {2, 3, 4}) {
      cluster.relays[index].contact.region = index == 4 ? "distant-2" : "distant-1";
      cluster.relays[index].extra_delay = 150ms;
      cluster.relays[index].source_delay = 140ms;
    }
  }

  FakeCluster cluster{2, 4};
};

TEST_F(StandbyTest, LostRegionFailsOverToTheNearestOtherOne) {
  cluster.start_viewer();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.handshake_count, 5);  // Each region is measured once.
  EXPECT_EQ(cluster.count_open_connections(), 3);
  cluster.relays[0].is_silent = cluster.relays[1].is_silent = true;
  EXPECT_LE(cluster.measure_freeze(5s), 400ms);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-5");
}

TEST_F(StandbyTest, KeepsADistantStandbyWhileNoNearerRegionAnswers) {
  cluster.relays[5].is_silent = true;
  cluster.start_viewer();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.client->get_statistics().standby_count, 2U);
}

TEST_F(StandbyTest, ViewerThatJoinsADistantRelayPlaysWithinTwoSecondsOfItsAdmission) {
  std::swap(cluster.relays[0], cluster.relays[2]);
  std::swap(cluster.relays[1], cluster.relays[4]);
  cluster.start_viewer();
  cluster.run_for(4s);
  ASSERT_FALSE(cluster.displayed.empty());
  EXPECT_LE(cluster.displayed.front().time, *cluster.client->get_statistics().admission_time + 2s);
  EXPECT_EQ(cluster.get_primary_relay().contact.region, "near");
}

TEST(SearchTest, NewViewerIsAnsweredWithinASecondAlthoughItsFirstContactsAreDead) {
  for (const auto& [round_trip_count, dead_count] : {std::pair{1, 12U}, {5, 4U}}) {
    FakeCluster cluster(13, 0);
    cluster.link.udp_handshake_round_trip_count = round_trip_count;
    for (std::size_t index = 0; index < dead_count; ++index) cluster.relays[index].is_silent = true;
    cluster.start_viewer("", 13);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.client->get_statistics().admission_time) << round_trip_count;
  }
}

TEST(SearchTest, HandshakeOfFiveRoundTripsCausesNoFallbackAndNoDeferral) {
  FakeCluster cluster(3, 0);
  cluster.link = {.one_way_delay = 45ms, .udp_handshake_round_trip_count = 5};
  cluster.start_viewer("", 3);
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.client->get_statistics().standby_count, 2U);
  EXPECT_EQ(cluster.handshake_count, 3);
}

TEST(SearchTest, KeepsAtMostEightWebSocketHandshakesPending) {
  FakeCluster cluster(20, 20);
  cluster.link.blocks_udp = true;
  cluster.start_viewer();
  cluster.run_for(3s);
  cluster.link.loss_probability = 1;
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(50ms);
    ASSERT_LE(cluster.count_pending_handshakes(TransportKind::WebSocket), 8);
  }
  cluster.link.loss_probability = 0;
  for (FakeRelay& relay : cluster.relays) cluster.restart_relay(relay);
  EXPECT_LE(cluster.measure_freeze(2s), 1s);
}

// Returns the longest freeze of 12 viewers whose cluster loses all but a random ten of 200 relays.
Duration measure_last_relay_freeze(int handshake_round_trip_count) {
  Duration max_freeze{};
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    FakeCluster cluster(100, 100, seed);
    cluster.link.udp_handshake_round_trip_count = handshake_round_trip_count;
    std::vector<FakeRelay*> failing_relays;
    for (FakeRelay& relay : cluster.relays) failing_relays.push_back(&relay);
    Random(seed).derive_stream("failures").shuffle_range(std::span(failing_relays).subspan(1));
    failing_relays.resize(190);
    for (FakeRelay* relay : std::span(failing_relays).subspan(1)) relay->has_source = false;
    cluster.start_viewer();
    cluster.run_for(1s);
    for (FakeRelay* relay : failing_relays) relay->is_silent = true;
    max_freeze = std::max(max_freeze, cluster.measure_freeze(4500ms));
  }
  return max_freeze;
}

TEST(SearchTest, FindsTheLastTenOfTwoHundredRelaysWithinTwoSeconds) {
  EXPECT_LE(measure_last_relay_freeze(1), 2s);
}

TEST(SearchTest, SlowBrowserFindsTheLastTenOfTwoHundredRelaysWithinFourSeconds) {
  EXPECT_LE(measure_last_relay_freeze(5), 4s);
}

}  // namespace
}  // namespace voxcast
