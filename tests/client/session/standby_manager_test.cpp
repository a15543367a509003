#include <gtest/gtest.h>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

// Relays 0 and 1 are near, and relay 5 is far. Relays 2 to 4, in two more regions, are so distant
// that their frames are too old to be displayed.
class StandbyManagerTest : public testing::Test {
 protected:
  StandbyManagerTest() {
    for (const int index : {2, 3, 4}) {
      cluster.relays[index].contact.region = index == 4 ? "distant-2" : "distant-1";
      cluster.relays[index].extra_delay = 150ms;
      cluster.relays[index].source_delay = 140ms;
    }
  }

  FakeCluster cluster{2, 4};
};

TEST_F(StandbyManagerTest, LostRegionFailsOverToTheNearestOtherOne) {
  cluster.start_viewer();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.handshake_count, 5);  // Each region is measured once.
  EXPECT_EQ(cluster.count_open_connections(), 3);
  cluster.relays[0].is_silent = cluster.relays[1].is_silent = true;
  EXPECT_LE(cluster.measure_freeze(5s), 400ms);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-5");
}

TEST_F(StandbyManagerTest, KeepsADistantStandbyWhileNoNearerRegionAnswers) {
  cluster.relays[5].is_silent = true;
  cluster.start_viewer();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.client->get_statistics().standby_count, 2U);
}

TEST_F(StandbyManagerTest, ViewerThatJoinsADistantRelayPlaysWithinTwoSecondsOfItsAdmission) {
  std::swap(cluster.relays[0], cluster.relays[2]);
  std::swap(cluster.relays[1], cluster.relays[4]);
  cluster.start_viewer();
  cluster.run_for(4s);
  ASSERT_FALSE(cluster.displayed.empty());
  EXPECT_LE(cluster.displayed.front().time, *cluster.client->get_statistics().admission_time + 2s);
  EXPECT_EQ(cluster.get_primary_relay().contact.region, "near");
}

}  // namespace
}  // namespace voxcast
