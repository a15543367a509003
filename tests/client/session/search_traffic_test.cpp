// What a viewer sends while it searches for a relay with frames.
#include <gtest/gtest.h>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

void isolate_relay(FakeCluster& cluster, FakeRelay& relay) {
  relay.has_source = false;
  relay.status.is_isolated = true;
  cluster.broadcast_status(relay);
}

TEST(SearchTraffic, SessionsShareOneRateForRepeatedRequests) {
  FakeCluster cluster(9, 0);
  cluster.start_viewer();
  cluster.run_for(2s);
  cluster.ignores_join_requests = true;
  for (FakeRelay& relay : cluster.relays) isolate_relay(cluster, relay);
  cluster.join_request_count = 0;
  cluster.run_for(500ms);
  // Six new sessions send a request, and one for a trial. Repeats take one each 60 ms.
  constexpr int session_count = 6;
  EXPECT_GE(cluster.join_request_count, session_count);
  EXPECT_LE(cluster.join_request_count, 2 * session_count + 500ms / 60ms);
}

TEST(SearchTraffic, ASecondSessionWithAnIsolatedPrimaryGetsNoTrial) {
  FakeCluster cluster(1, 0);
  cluster.start_viewer();
  cluster.run_for(2s);
  FakeRelay& relay = cluster.relays[0];
  relay.is_silent = true;
  cluster.run_for(250ms);
  ASSERT_EQ(cluster.count_pending_handshakes(TransportKind::Datagram), 1);
  relay.is_silent = false;
  isolate_relay(cluster, relay);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.activation_count, 1);
}

}  // namespace
}  // namespace voxcast
