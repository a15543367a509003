// A viewer whose first relays cannot serve it, while another relay can.
#include <gmock/gmock.h>

#include "client/fake_cluster.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

void remove_source(FakeCluster& cluster, FakeRelay& relay, bool is_idle) {
  relay.has_source = false;
  relay.status.is_source_idle = is_idle;
  relay.status.newest_capture_time.reset();
  cluster.broadcast_status(relay);
}

// Returns the time until the first relay_count relays report the loss of their source.
Duration partition_relays(FakeCluster& cluster, int relay_count, bool is_idle) {
  constexpr Duration detection_delay = 340ms;
  for (int index = 0; index < relay_count; ++index) cluster.relays[index].has_source = false;
  cluster.run_for(detection_delay);
  for (int index = 0; index < relay_count; ++index)
    remove_source(cluster, cluster.relays[index], is_idle);
  return detection_delay;
}

// The parameter is true if the partitioned relays reach an encoder without rigs.
class SourceSearchTest : public testing::TestWithParam<bool> {};

TEST_P(SourceSearchTest, FindsTheOnlyRelayWithFramesWithinTwoSeconds) {
  for (const int relay_count : {4, 12, 24}) {
    FakeCluster cluster(relay_count, 0);
    cluster.start_viewer();
    cluster.run_for(1s);
    const Duration delay = partition_relays(cluster, relay_count - 1, GetParam());
    EXPECT_LE(to_milliseconds(delay + cluster.measure_freeze(3s)), 2000) << relay_count;
    EXPECT_EQ(cluster.count_open_connections(), 3);
  }
}

// Returns the longest wait for frames, over each relay being the only one that regains its source.
Duration measure_late_source_delay(Duration outage_duration, bool is_idle) {
  constexpr int relay_count = 12;
  Duration max_delay{};
  for (int index = 0; index < relay_count; ++index) {
    FakeCluster cluster(relay_count, 0);
    cluster.start_viewer();
    cluster.run_for(1s);
    partition_relays(cluster, relay_count, is_idle);
    cluster.run_for(outage_duration);
    FakeRelay& relay = cluster.relays[index];
    relay.has_source = true;
    relay.status.is_source_idle = false;
    relay.status.newest_capture_time = cluster.get_cluster_time();
    cluster.broadcast_status(relay);
    max_delay = std::max(max_delay, cluster.measure_freeze(3s));
  }
  return max_delay;
}

TEST_P(SourceSearchTest, FindsARelayThatNeedsASecondToSubscribe) {
  // The search starts after 350 ms. With the detection and the outage, the limit is the 2 s of P3.
  EXPECT_LE(to_milliseconds(measure_late_source_delay(1350ms, GetParam())), 310);
  EXPECT_LE(to_milliseconds(measure_late_source_delay(1400ms, GetParam())), 310);
}

TEST_P(SourceSearchTest, FindsARelayThatRegainsItsSourceAfterTheSearch) {
  EXPECT_LE(to_milliseconds(measure_late_source_delay(5s, GetParam())), 2000);
}

TEST_P(SourceSearchTest, FindsTheOnlyRelayWithFramesInALargeRegion) {
  FakeCluster cluster(200, 0);
  cluster.start_viewer();
  cluster.run_for(1s);
  Duration delay = partition_relays(cluster, 199, GetParam());
  cluster.census_time = cluster.now + 1s;  // See SourceCensusTest.
  delay += cluster.measure_freeze(3s);
  EXPECT_LE(to_milliseconds(delay), 2000);
}

TEST(SourceSearchReturnTest, FindsARelayThatReturnsDuringALongPartition) {
  Duration max_delay{};
  for (const Duration outage_duration : {24s, 27s, 30s}) {
    FakeCluster cluster(4, 0);
    cluster.start_viewer();
    cluster.run_for(1s);
    cluster.relays.back().is_silent = true;
    partition_relays(cluster, 3, true);
    cluster.run_for(outage_duration);
    cluster.relays.back().is_silent = false;
    max_delay = std::max(max_delay, cluster.measure_freeze(3s));
  }
  EXPECT_LE(to_milliseconds(max_delay), 2000);
}

TEST_P(SourceSearchTest, FindsWhicheverOfManyFailedRelaysReturns) {
  for (int index = 3; index < 12; ++index) {
    FakeCluster cluster(12, 0);
    cluster.start_viewer();
    cluster.run_for(1s);
    for (int other = 0; other < 12; ++other) {
      cluster.relays[other].is_silent = other >= 3;
      cluster.relays[other].status.is_isolated = other < 3 && !GetParam();
    }
    partition_relays(cluster, 3, GetParam());
    cluster.run_for(12s);
    cluster.relays[index].is_silent = false;
    EXPECT_LE(to_milliseconds(cluster.measure_freeze(2500ms)), 2000) << index;
  }
}

TEST(SourceSearchRouteTest, FindsTheOnlyRelayWithFramesAfterTheRouteHasBecomeLonger) {
  FakeCluster cluster(16, 0);
  cluster.link.one_way_delay = 5ms;
  cluster.start_viewer();
  cluster.run_for(2s);
  cluster.link.one_way_delay = 90ms;
  cluster.run_for(12s);
  Duration delay = partition_relays(cluster, 15, true);
  delay += cluster.measure_freeze(3s);
  EXPECT_LE(to_milliseconds(delay), 2000);
}

TEST(SourceSearchRouteTest, DistantRelaysOfTheSameRegionDoNotNarrowTheSearch) {
  FakeCluster cluster(16, 0);
  for (int index = 1; index < 16; ++index) cluster.relays[index].extra_delay = 85ms;
  cluster.start_viewer();
  cluster.run_for(2s);
  const Duration delay = partition_relays(cluster, 15, true);
  EXPECT_LE(to_milliseconds(delay + cluster.measure_freeze(3s)), 2000);
}

TEST(SourceSearchInterruptionTest, KeepsItsHandshakesWhenASuspectPrimaryAnswersAgain) {
  FakeCluster cluster(9, 0);
  cluster.start_viewer();
  cluster.run_for(1s);
  FakeRelay& primary = cluster.get_primary_relay();
  for (FakeRelay& relay : cluster.relays) relay.is_silent = &relay != &primary;
  partition_relays(cluster, 9, true);
  cluster.run_for(400ms);
  primary.is_silent = true;
  cluster.run_for(250ms);
  const int handshake_count = cluster.count_pending_handshakes(TransportKind::Datagram);
  ASSERT_GE(handshake_count, 6);
  primary.is_silent = false;
  cluster.run_for(100ms);
  EXPECT_GE(cluster.count_pending_handshakes(TransportKind::Datagram), handshake_count);
}

TEST_P(SourceSearchTest, AsksEachRegionFirst) {
  FakeCluster cluster(60, 2);
  cluster.relays.back().contact.region = "third";
  cluster.start_viewer();
  cluster.run_for(1s);
  const Duration delay = partition_relays(cluster, 61, GetParam());
  EXPECT_LE(to_milliseconds(delay + cluster.measure_freeze(2s)), 2000);
}

TEST_P(SourceSearchTest, FindsAStageThatGoesLiveDuringThePartition) {
  FakeCluster cluster(8, 0);
  for (FakeRelay& relay : cluster.relays) {
    relay.status = {.stage_state = StageState::Hold, .is_media_allowed = false};
  }
  cluster.start_viewer();
  cluster.run_for(1s);
  partition_relays(cluster, 7, GetParam());
  cluster.run_for(4s);
  cluster.relays.back().status.stage_state = StageState::Live;
  cluster.relays.back().status.is_media_allowed = true;
  cluster.broadcast_status(cluster.relays.back());
  EXPECT_LE(to_milliseconds(cluster.measure_freeze(3s)), 2000);
}

TEST_P(SourceSearchTest, AsksEachRelayAboutOnceIfNoneHasFrames) {
  FakeCluster cluster(12, 0);
  cluster.start_viewer();
  cluster.run_for(1s);
  partition_relays(cluster, 12, GetParam());
  cluster.run_for(5s);
  EXPECT_LE(cluster.handshake_count, 12 + 6);
  EXPECT_EQ(cluster.activation_count, 1);
}

TEST_P(SourceSearchTest, HandshakesDoNotGrowWithTheClusterIfNoneHasFrames) {
  for (const bool is_on_air : {true, false}) {
    FakeCluster cluster(200, 0);
    for (FakeRelay& relay : cluster.relays) relay.status.is_media_allowed = is_on_air;
    cluster.start_viewer();
    cluster.run_for(1s);
    partition_relays(cluster, 200, GetParam());
    cluster.run_for(60s);
    EXPECT_LE(cluster.handshake_count, 50) << is_on_air;
  }
}

INSTANTIATE_TEST_SUITE_P(IsIdle, SourceSearchTest, testing::Bool());

constexpr std::array relay_specific_refusals = {
    JoinResult::UnknownStage,      JoinResult::InvalidTicket, JoinResult::UnsupportedVersion,
    JoinResult::TicketNotYetValid, JoinResult::TicketExpired, JoinResult::WrongAudience};

TEST(RelayRefusalTest, NewViewerIsNeverDeniedWhileAnotherAddressAdmitsIt) {
  for (const JoinResult refusal : relay_specific_refusals) {
    FakeCluster cluster(10, 0);
    for (int index = 0; index < 9; ++index) cluster.relays[index].join_result = refusal;
    cluster.relays[1].is_silent = true;
    cluster.start_viewer("main", 10);
    for (int step = 0; step < 200; ++step) {
      cluster.run_for(10ms);
      ASSERT_NE(cluster.client->get_state(), ViewerState::Denied);
    }
    EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
    EXPECT_EQ(cluster.client->get_last_error(), "");
  }
}

TEST(RelayRefusalTest, ViewerIsDeniedWhileTheOtherRelayIsDownAndPlaysWhenItReturns) {
  for (const JoinResult refusal : relay_specific_refusals) {
    FakeCluster cluster(2, 0);
    cluster.relays[0].join_result = refusal;
    cluster.relays[1].is_silent = true;
    cluster.start_viewer("main", 2);
    cluster.run_for(2s);
    EXPECT_EQ(cluster.client->get_state(), ViewerState::Denied);
    cluster.relays[1].is_silent = false;
    cluster.run_for(2s);
    EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
  }
}

TEST(RelayRefusalTest, FailoverSkipsAStandbyThatRefuses) {
  for (const JoinResult refusal : relay_specific_refusals) {
    FakeCluster cluster(3, 0);
    cluster.start_viewer();
    cluster.run_for(1s);
    cluster.relays[0].is_silent = true;
    cluster.reset_connections(cluster.relays[0]);
    cluster.relays[1].join_result = refusal;
    EXPECT_LE(to_milliseconds(cluster.measure_freeze(2s)), 1000);
    EXPECT_EQ(cluster.client->get_statistics().eviction_count, 0U);
  }
}

TEST(RelayRefusalTest, StandbysGetTheTicketIfTheyRejectTheResumeToken) {
  FakeCluster cluster(3, 0);
  cluster.is_resume_token_expired = true;
  cluster.start_viewer();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.client->get_statistics().standby_count, 2U);
  cluster.relays[0].is_silent = true;
  EXPECT_LE(to_milliseconds(cluster.measure_freeze(2s)), 250);
}

TEST(RelayRefusalTest, SwitchToAFullStageOrAnOversizedNameKeepsTheStage) {
  for (const auto& [stage, error] :
       {std::pair{StageName("side"), "is full"}, {StageName(65, 'x'), "does not exist"}}) {
    FakeCluster cluster(3, 0);
    cluster.full_stage = "side";
    cluster.start_viewer();
    cluster.run_for(1s);
    cluster.client->switch_stage(cluster.now, stage);
    EXPECT_LE(to_milliseconds(cluster.measure_freeze(2s)), 200);
    EXPECT_EQ(cluster.client->get_stage(), "main");
    EXPECT_THAT(cluster.client->get_last_error(), HasSubstr(error));
  }
}

TEST(RelayRefusalTest, DisplacedViewerStaysDeniedAfterAStageSwitch) {
  FakeCluster cluster(1, 0);
  cluster.relays[0].join_result = JoinResult::TicketInUse;
  cluster.start_viewer();
  cluster.run_for(500ms);
  cluster.relays[0].join_result = JoinResult::Admitted;
  cluster.client->switch_stage(cluster.now, "side");
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.displayed.empty());
  EXPECT_STREQ(cluster.client->get_refusal_cause(), "ticket_in_use");
}

TEST(TransportFallbackTest, ReturnsToUdpWhenThePreferredWebSocketFails) {
  FakeCluster cluster(2, 0);
  cluster.start_viewer();
  cluster.run_for(1s);
  cluster.link.max_udp_message_size = 900;
  cluster.run_for(4s);
  ASSERT_EQ(cluster.client->get_statistics().transport_kind, TransportKind::WebSocket);
  cluster.link = {.blocks_tcp = true};
  EXPECT_LE(to_milliseconds(cluster.measure_freeze(4s)), 2000);
}

// The viewer joins before its network closes every port but one.
void start_behind_firewall(FakeCluster& cluster, std::uint16_t open_port) {
  for (FakeRelay& relay : cluster.relays)
    relay.contact.web_url = "https://" + relay.contact.address.host;
  cluster.link.blocks_udp = true;
  cluster.start_viewer();
  while (cluster.client->get_statistics().admission_time == std::nullopt) cluster.run_for(10ms);
  cluster.link.only_open_port = open_port;
  cluster.run_for(12s);
  // Each relay's connections are replaced behind the firewall.
  for (FakeRelay& relay : cluster.relays) {
    cluster.reset_connections(relay);
    cluster.run_for(500ms);
  }
}

TEST(TransportFallbackTest, FailsOverThroughTheOnlyOpenPort) {
  constexpr int relay_count = 6;
  for (int index = 0; index < 2 * relay_count; ++index) {
    FakeCluster cluster(relay_count, 0);
    start_behind_firewall(cluster,
                          index < relay_count ? 443 : cluster.relays[0].contact.address.port);
    for (FakeRelay& relay : cluster.relays)
      relay.is_silent = &relay != &cluster.relays[index % relay_count];
    EXPECT_LE(to_milliseconds(cluster.measure_freeze(2s)), 1000) << index;
  }
}

// Chromium's delay of a new WebSocket doubles with each recent failure, up to 5 s after 16.
TEST(BrowserWebSocketTest, ALongOutageOfTheStandbyCausesFewFailedHandshakes) {
  FakeCluster cluster(2, 0);
  cluster.is_browser = cluster.link.blocks_udp = true;
  cluster.start_viewer();
  cluster.run_for(12s);
  FakeRelay& primary = cluster.get_primary_relay();
  for (FakeRelay& relay : cluster.relays) relay.is_silent = &relay != &primary;
  cluster.websocket_count = 0;
  cluster.run_for(60s);
  EXPECT_LE(cluster.websocket_count, 8);
  for (FakeRelay& relay : cluster.relays) relay.is_silent = &relay == &primary;
  EXPECT_LE(to_milliseconds(cluster.measure_freeze(3s)), 2000);
}

TEST(BrowserWebSocketTest, ReachesAHealthyRelayThatSharesItsAddressWithPausedOnes) {
  Duration max_freeze{};
  for (int index = 0; index < 4; ++index) {
    FakeCluster cluster(4, 0);
    cluster.is_browser = cluster.serializes_websockets = cluster.link.blocks_udp = true;
    cluster.start_viewer();
    cluster.run_for(12s);
    for (int round = 0; round < 3; ++round) {
      for (FakeRelay& relay : cluster.relays)
        relay.is_silent = &relay != &cluster.relays[(index + round) % 4];
      max_freeze = std::max(max_freeze, cluster.measure_freeze(4s));
    }
  }
  EXPECT_LE(to_milliseconds(max_freeze), 4500);
  VOXCAST_EXPECT_FAILURE("T20-4", [&] { EXPECT_LE(to_milliseconds(max_freeze), 2000); });
}

TEST(TransportFallbackTest, ProbesOfSilentRelaysDoNotBlockAChangeOfPort) {
  constexpr int relay_count = 6;
  for (int index = 0; index < 2 * relay_count; ++index) {
    FakeCluster cluster(relay_count, 0);
    std::uint16_t old_port = cluster.relays[0].contact.address.port, new_port = 443;
    if (index >= relay_count) std::swap(old_port, new_port);
    start_behind_firewall(cluster, old_port);
    cluster.link.only_open_port = new_port;
    FakeRelay& healthy_relay = cluster.relays[index % relay_count];
    for (FakeRelay& relay : cluster.relays) relay.is_silent = &relay != &healthy_relay;
    cluster.reset_connections(healthy_relay);
    EXPECT_LE(to_milliseconds(cluster.measure_freeze(8s)), 2000) << index;
  }
}

TEST(TransportFallbackTest, LeavesUdpThatCarriesOnlySmallBaseLayers) {
  FakeCluster cluster(2, 0);
  cluster.base_layer_size = 400;
  cluster.link.max_udp_message_size = 1000;
  cluster.start_viewer();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.client->get_statistics().transport_kind, TransportKind::WebSocket);
  EXPECT_LE(to_milliseconds(cluster.measure_freeze(15s)), 100);
  EXPECT_EQ(cluster.displayed.back().frame.layer_count, 3);
}

TEST(TransportFallbackTest, StaysOnUdpWithSmallBaseLayersAndRandomLoss) {
  FakeCluster cluster(2, 0);
  cluster.base_layer_size = 400;
  cluster.start_viewer();
  cluster.run_for(1s);
  cluster.link.loss_probability = 0.2;
  cluster.run_for(30s);
  EXPECT_EQ(cluster.client->get_statistics().transport_kind, TransportKind::Datagram);
}

TEST(LateRelayTest, DistantViewerMovesToARelayWhoseFramesAreJustInTime) {
  FakeCluster cluster(2, 0);
  cluster.link.one_way_delay = 136ms;  // Frames must then arrive at most 213 ms old.
  cluster.relays[0].source_delay = 40ms;
  cluster.relays[1].source_delay = 0ms;
  cluster.start_viewer();
  cluster.run_for(4s);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-1");
  EXPECT_LE(to_milliseconds(cluster.measure_freeze(1s)), 100);
}

TEST(LateRelayTest, ViewerAtTheDistanceLimitMovesToARelayWhoseFramesAreInTime) {
  const auto measure_freeze_ms = [](Duration one_way_delay, Duration first_source_delay) {
    FakeCluster cluster(2, 0);
    cluster.link.one_way_delay = one_way_delay;
    cluster.relays[0].source_delay = first_source_delay;
    cluster.relays[1].source_delay = 0ms;
    for (FakeRelay& relay : cluster.relays) relay.status.frame_age = 60ms + relay.source_delay;
    cluster.start_viewer();
    cluster.run_for(4s);
    return to_milliseconds(cluster.measure_freeze(1s));
  };
  for (Duration delay = 134ms; delay < 150ms; delay += 1ms) {
    for (const Duration source_delay : {0ms, 20ms, 40ms})
      EXPECT_LE(measure_freeze_ms(delay, source_delay), 100)
          << delay / 1ms << " " << source_delay / 1ms;
  }
}

TEST(IsolatedRelaysTest, ViewerKeepsOneReservationWhileAllRelaysAreIsolated) {
  FakeCluster cluster(8, 0);
  cluster.start_viewer();
  cluster.run_for(1s);
  for (FakeRelay& relay : cluster.relays) relay.status.is_isolated = true;
  partition_relays(cluster, 8, false);
  cluster.run_for(2s);
  int total_count = 0;
  constexpr int sample_count = 100;
  for (int step = 0; step < sample_count; ++step) {
    cluster.run_for(50ms);
    total_count += cluster.count_active_sessions();
  }
  EXPECT_LT(total_count, 1.3 * sample_count);
  cluster.relays.back().status.is_isolated = false;
  cluster.relays.back().has_source = true;
  EXPECT_LE(to_milliseconds(cluster.measure_freeze(3s)), 2000);
}

// The second near relay is not isolated, so its trial lasts although it has no frames.
TEST(IsolatedRelaysTest, NewSessionsWithoutAStatusDoNotOutrankATrialWhileThePrimaryAnswers) {
  FakeCluster cluster(2, 8);
  cluster.start_viewer();
  cluster.run_for(1s);
  for (FakeRelay& relay : cluster.relays) relay.status.is_isolated = &relay != &cluster.relays[1];
  const int initial_handshake_count = cluster.handshake_count;
  partition_relays(cluster, 10, false);
  cluster.run_for(2s);
  EXPECT_GE(cluster.handshake_count, initial_handshake_count + 7);
  EXPECT_EQ(cluster.trial_count, 1);
}

}  // namespace
}  // namespace voxcast
