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

// Delivers the downlink's packets in one burst for each burst_interval, as to a viewer that lacks
// CPU.
void run_with_bursts(FakeCluster& cluster, Duration burst_interval, Duration duration) {
  for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
    if (cluster.now > cluster.link.stall_end_time)
      cluster.link.stall_end_time = cluster.now + burst_interval;
    cluster.run_for(10ms);
  }
}

TEST(SearchTraffic, RepeatedStallsOfTheLinkShareOneRateOfHandshakes) {
  for (const Duration queue_delay : {0ms, 1500ms, 60000ms}) {
    FakeCluster cluster(50, 50);
    cluster.start_viewer();
    cluster.run_for(2s);
    cluster.link.uplink_queue_delay = queue_delay;
    run_with_bursts(cluster, 900ms, 1s);
    cluster.handshake_count = 0;
    run_with_bursts(cluster, 900ms, 5s);
    EXPECT_LE(cluster.handshake_count, 5s / search_step_interval + failover_search_width)
        << queue_delay;
  }
}

TEST(SearchTraffic, AFailoverRightAfterAStallOfTheLinkTakesUnderTwoSeconds) {
  FakeCluster cluster(20, 20);
  cluster.start_viewer();
  cluster.run_for(2s);
  run_with_bursts(cluster, 900ms, 1s);
  cluster.link.stall_end_time = cluster.now;
  cluster.run_for(100ms);
  for (int index = 0; index < 39; ++index) cluster.relays[index].is_silent = true;
  EXPECT_LE(cluster.measure_freeze(3s), 2s);
}

// The search's own traffic may be what delays the relays' frames.
TEST(SearchTraffic, ASourceThatReturnsOnlyBrieflyDoesNotRestartTheSearchAtFullRate) {
  FakeCluster cluster(50, 50);
  cluster.start_viewer();
  cluster.run_for(2s);
  const auto set_source = [&](bool has_source, Duration duration) {
    for (FakeRelay& relay : cluster.relays) {
      relay.has_source = has_source;
      relay.status.newest_capture_time =
          has_source ? std::optional(cluster.get_cluster_time() - 100ms) : std::nullopt;
      cluster.broadcast_status(relay);
    }
    cluster.run_for(duration);
  };
  for (int cycle = 0; cycle < 10; ++cycle) {
    if (cycle == 5) cluster.handshake_count = 0;
    set_source(false, 1500ms);
    set_source(true, 100ms);
  }
  EXPECT_LE(cluster.handshake_count, 25);

  set_source(true, 4s);
  for (int index = 0; index < 90; ++index) cluster.relays[index].is_silent = true;
  EXPECT_LE(cluster.measure_freeze(3s), 2s);
}

// A round trip is recorded as at most max_round_trip_time.
TEST(SearchTraffic, AnswersThatAreSecondsLateCountAsCongestion) {
  FakeCluster cluster(50, 50);
  cluster.start_viewer();
  cluster.run_for(2s);
  cluster.link.uplink_queue_delay = 1500ms;
  cluster.run_for(4s);
  int congested_count = 0;
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(20ms);
    congested_count += cluster.client->get_session_pool().link.is_congested();
  }
  EXPECT_GE(congested_count, 90);
}

// Their refusals overlap, so at each one the viewer awaits the answer of another.
TEST(SearchTraffic, RefusalsOfDistantRelaysDoNotDelayTheSearchForTheNearRegion) {
  constexpr int distant_count = 100;
  FakeCluster cluster(distant_count + 2, 0);
  for (int index = 0; index < distant_count; ++index) {
    cluster.relays[index].contact.region = "distant";
    cluster.relays[index].extra_delay = 200ms;
    cluster.relays[index].join_result = JoinResult::TooFar;
  }
  cluster.start_viewer("", 16);
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
}

}  // namespace
}  // namespace voxcast
