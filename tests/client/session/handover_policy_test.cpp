#include <gtest/gtest.h>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

// relay-0 is the primary, relay-1 is near and relay-2 is far. All are overloaded.
class LoadHandoverTest : public testing::Test {
 protected:
  LoadHandoverTest() {
    cluster.start_viewer();
    cluster.run_for(2s);
    for (FakeRelay& relay : cluster.relays) {
      relay.status.is_overloaded = true;
      cluster.broadcast_status(relay);
    }
  }

  // The primary's message arrives last.
  void announce_loads(std::uint32_t departure_percent, std::uint32_t near_percent,
                      std::uint32_t far_percent) {
    cluster.broadcast_load(cluster.relays[1], {near_percent});
    cluster.broadcast_load(cluster.relays[2], {far_percent});
    cluster.run_for(200ms);
    cluster.broadcast_load(cluster.relays[0], {200, departure_percent});
  }

  FakeCluster cluster{2, 1};
};

TEST_F(LoadHandoverTest, MovesToALowerLoadInAnotherRegionWithoutAFreeze) {
  announce_loads(180, 190, 130);
  EXPECT_LE(cluster.measure_freeze(600ms), 100ms);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-2");
  EXPECT_EQ(cluster.count_active_sessions(), 1);
  EXPECT_EQ(cluster.activation_count, 2);
}

TEST_F(LoadHandoverTest, StaysIfTheLoadsAreNearlyEqual) {
  announce_loads(150, 147, 160);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.activation_count, 1);
}

TEST_F(LoadHandoverTest, ForgetsALoadThatIsNoLongerAnnounced) {
  announce_loads(150, 190, 190);
  cluster.run_for(3s);
  cluster.broadcast_load(cluster.relays[0], {200, 150});
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-1");
}

}  // namespace
}  // namespace voxcast
