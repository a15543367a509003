#include <gtest/gtest.h>

#include <set>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

TEST(RefusedHandshakeTest, NewViewerReportsFullBacksOffWithJitterAndJoinsLater) {
  std::set<TimePoint> last_refusal_times;
  for (int seed = 1; seed <= 5; ++seed) {
    FakeCluster cluster(1, 0, seed);
    cluster.relays[0].is_saturated = true;
    cluster.start_viewer();
    cluster.run_for(100ms);
    EXPECT_EQ(cluster.client->get_statistics().state, ViewerState::Full);
    cluster.run_for(30s);
    const std::vector<TimePoint>& times = cluster.refusal_times;
    ASSERT_GE(times.size(), 5U);
    EXPECT_LE(times.size(), 20U);
    EXPECT_GE(times.back() - times[times.size() - 2], 2s);
    last_refusal_times.insert(times.back());

    cluster.relays[0].is_saturated = false;
    cluster.run_for(9s);
    EXPECT_EQ(cluster.client->get_statistics().state, ViewerState::Playing);
  }
  EXPECT_EQ(last_refusal_times.size(), 5U);
}

TEST(RefusedHandshakeTest, NewViewerTriesItsNextRelay) {
  FakeCluster cluster(2, 0);
  cluster.relays[0].is_saturated = true;
  cluster.start_viewer("", 2);
  cluster.run_for(600ms);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-1");
  EXPECT_EQ(cluster.websocket_count, 0);
}

TEST(RefusedHandshakeTest, RefusedStandbysNeitherEvictTheViewerNorDelayItsFailover) {
  FakeCluster cluster(2, 0);
  cluster.relays[1].is_saturated = true;
  cluster.start_viewer();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.client->get_statistics().state, ViewerState::Playing);
  EXPECT_GE(cluster.refusal_times.size(), 3U);
  EXPECT_LE(cluster.refusal_times.size(), 15U);

  cluster.relays[0].is_silent = true;
  EXPECT_LE(cluster.measure_freeze(3s), 500ms);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-1");
  EXPECT_EQ(cluster.client->get_statistics().eviction_count, 0U);
}

}  // namespace
}  // namespace voxcast
