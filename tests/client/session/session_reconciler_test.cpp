#include <gtest/gtest.h>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

// The parameter is the seed, and shifts the fault against the frame and ping intervals.
class FailoverTest : public testing::TestWithParam<int> {
 protected:
  FailoverTest() {
    cluster.start_viewer();
    cluster.run_for(2s + GetParam() * 107ms);
  }

  double measure_freeze_ms(Duration duration) {
    return to_milliseconds(cluster.measure_freeze(duration));
  }
  const ViewerStatistics& get_statistics() const { return cluster.client->get_statistics(); }

  void expect_steady_state() {
    cluster.run_for(6s);
    EXPECT_LE(measure_freeze_ms(1s), 60);
    EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
    EXPECT_EQ(cluster.count_active_sessions(), 1);
    EXPECT_EQ(cluster.count_open_connections(), 3);
    EXPECT_EQ(get_statistics().standby_count, 2U);
  }

  FakeCluster cluster{4, 3, static_cast<std::uint64_t>(GetParam())};
};

TEST_P(FailoverTest, SilentRelayFreezesAtMost250Ms) {
  cluster.relays[0].is_silent = true;
  EXPECT_LE(measure_freeze_ms(2s), 250);
  EXPECT_EQ(cluster.get_primary_relay().contact.region, "near");
  expect_steady_state();
  EXPECT_EQ(get_statistics().failover_count, 1U);
}

TEST_P(FailoverTest, RelayThatAnswersWithoutFramesFreezesAtMost250Ms) {
  cluster.relays[0].has_source = false;
  EXPECT_LE(measure_freeze_ms(2s), 250);
  expect_steady_state();
}

TEST_P(FailoverTest, ClosedConnectionFreezesAtMost150Ms) {
  cluster.relays[0].is_silent = true;
  cluster.reset_connections(cluster.relays[0]);
  EXPECT_LE(measure_freeze_ms(2s), 150);
  expect_steady_state();
}

TEST_P(FailoverTest, LeavesRelayThatFallsBehindGradually) {
  for (int step = 0; step < 40; ++step) {
    cluster.relays[0].source_delay += 10ms;
    cluster.run_for(100ms);
    EXPECT_LE(to_milliseconds(cluster.now - cluster.displayed.back().time), 250);
  }
  EXPECT_NE(cluster.client->get_relay_name(), "relay-0");
}

TEST_P(FailoverTest, LostRegionFreezesAtMostOneSecondAndViewerReturns) {
  for (int index = 0; index < 4; ++index) cluster.relays[index].is_silent = true;
  EXPECT_LE(measure_freeze_ms(3s), 1000);
  EXPECT_EQ(cluster.get_primary_relay().contact.region, "far");
  for (int index = 0; index < 4; ++index) cluster.restart_relay(cluster.relays[index]);
  EXPECT_LE(measure_freeze_ms(5s), 100);
  EXPECT_EQ(cluster.get_primary_relay().contact.region, "near");
  expect_steady_state();
}

TEST_P(FailoverTest, FindsTheOnlySurvivingRelayWithinTwoSeconds) {
  for (FakeRelay& relay : cluster.relays) relay.is_silent = &relay != &cluster.relays.back();
  EXPECT_LE(measure_freeze_ms(4s), 2000);
}

TEST_P(FailoverTest, SecondFaultDuringRecovery) {
  cluster.relays[0].is_silent = true;
  cluster.run_for(130ms + GetParam() * 20ms);
  cluster.relays[1].is_silent = true;
  EXPECT_LE(measure_freeze_ms(3s), 1000);
}

TEST_P(FailoverTest, ResumesWithinTwoSecondsWhenOneRelayOfADeadClusterRestarts) {
  for (FakeRelay& relay : cluster.relays) relay.is_silent = true;
  cluster.run_for(5s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Interrupted);
  cluster.restart_relay(cluster.relays[GetParam() % cluster.relays.size()]);
  EXPECT_LE(measure_freeze_ms(4s), 2000);
  EXPECT_EQ(get_statistics().eviction_count, 0U);
}

TEST_P(FailoverTest, FindsTheOneOfFortyRelaysThatRestartsAfterALongOutage) {
  FakeCluster large_cluster(20, 20, GetParam());
  large_cluster.start_viewer();
  large_cluster.run_for(1s);
  for (FakeRelay& relay : large_cluster.relays) {
    relay.is_silent = true;
    relay.has_source = false;
  }
  large_cluster.run_for(20s + GetParam() * 300ms);
  FakeRelay& restarted = large_cluster.relays[3 + GetParam() * 6];
  large_cluster.restart_relay(restarted);
  restarted.has_source = true;
  EXPECT_LE(large_cluster.measure_freeze(3s), 2s);
}

TEST_P(FailoverTest, LosingTheNearbyStandbyTooFreezesAtMost250Ms) {
  cluster.run_for(6s);
  cluster.relays[0].is_silent = cluster.relays[1].is_silent = true;
  EXPECT_LE(measure_freeze_ms(1s), 250);
}

TEST_P(FailoverTest, NewNearbySessionOvertakesATrialInAnotherRegion) {
  for (int index = 0; index < 3; ++index) cluster.relays[index].is_silent = true;
  EXPECT_LE(measure_freeze_ms(350ms), 250);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-3");
}

TEST_P(FailoverTest, SearchesAtOnceWhenItsRelaysAreIsolated) {
  for (const int index : {0, 1, 4}) {
    cluster.relays[index].has_source = false;
    cluster.relays[index].status.is_isolated = true;
  }
  EXPECT_LE(measure_freeze_ms(2s), 300);
}

TEST_P(FailoverTest, LeavesRelaysThatWronglyReportAnIdleSource) {
  for (const int index : {0, 1, 2, 3}) {
    cluster.relays[index].has_source = false;
    cluster.relays[index].status.is_source_idle = true;
    cluster.broadcast_status(cluster.relays[index]);
  }
  EXPECT_LE(measure_freeze_ms(2s), 1000);
}

TEST_P(FailoverTest, RepeatedStageSwitchesDoNotPostponeAFailover) {
  cluster.relays[0].has_source = false;
  for (const char* stage : {"side", "main", "side"}) {
    cluster.client->switch_stage(cluster.now, stage);
    cluster.run_for(300ms);
  }
  EXPECT_EQ(get_statistics().failover_count, 1U);
}

TEST_P(FailoverTest, RefusedStageSwitchDoesNotBlockAFailover) {
  for (const char* stage : {"private", "attic"}) {
    FakeCluster small_cluster(2, 1, GetParam());
    small_cluster.start_viewer();
    small_cluster.run_for(2s);
    small_cluster.relays[0].is_silent = true;
    small_cluster.client->switch_stage(small_cluster.now, stage);
    EXPECT_LE(small_cluster.measure_freeze(3s), 1s) << stage;
    EXPECT_EQ(small_cluster.client->get_stage(), "main");
  }
}

TEST_P(FailoverTest, OverloadedRelayIsLeftWithoutAFreeze) {
  cluster.relays[0].status.load = {300};
  EXPECT_LE(measure_freeze_ms(3500ms), 100);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-1");
}

TEST_P(FailoverTest, HandoverIsAbandonedIfItOverloadsTheNextRelay) {
  cluster.relays[0].status.load = {120};
  for (FakeRelay& relay : cluster.relays) relay.trial_load = {130};
  for (int step = 0; step < 20000 && cluster.activation_count == 1; ++step) cluster.run_for(1ms);
  ASSERT_EQ(cluster.count_active_sessions(), 2);
  cluster.run_for(1s);
  EXPECT_EQ(get_statistics().failover_count, 0U);
  EXPECT_EQ(cluster.count_active_sessions(), 1);
}

TEST_P(FailoverTest, TrialCarriesTheBaseLayerUntilItsPromotion) {
  cluster.relays[0].is_silent = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.trial_count, cluster.activation_count - 1);
  EXPECT_EQ(cluster.displayed.back().frame.layer_count, 3);
}

TEST_P(FailoverTest, StaysOnWebSocketWhereDatagramsCarryNoMedia) {
  cluster.link.max_udp_message_size = 900;
  EXPECT_LE(measure_freeze_ms(3s), 2000);
  EXPECT_LE(measure_freeze_ms(25s), 100);
  EXPECT_EQ(get_statistics().transport_kind, TransportKind::WebSocket);
}

TEST_P(FailoverTest, StallsInAnOverloadedClusterCauseNoTrialOrHandshake) {
  for (FakeRelay& relay : cluster.relays) {
    relay.status.load = {500};
    cluster.broadcast_status(relay);
  }
  for (int step = 0; step < 10; ++step) {
    cluster.run_for(400ms);
    cluster.relays[0].is_silent = step % 2 == 0;
  }
  EXPECT_EQ(cluster.handshake_count, 3);
  EXPECT_EQ(cluster.activation_count, 1);
}

TEST_P(FailoverTest, ExpiredTicketDoesNotPreventFailover) {
  cluster.is_ticket_expired = true;
  for (const int index : {0, 1, 4}) cluster.relays[index].is_silent = true;
  EXPECT_LE(measure_freeze_ms(3s), 2000);
}

TEST_P(FailoverTest, SkipsAFullStandby) {
  cluster.relays[0].is_silent = true;
  cluster.relays[1].join_result = JoinResult::Full;
  EXPECT_LE(measure_freeze_ms(3s), 1000);
  EXPECT_EQ(get_statistics().eviction_count, 0U);
}

TEST_P(FailoverTest, DrainingRelayIsLeftWithoutAFreeze) {
  cluster.relays[0].status.is_draining = true;
  cluster.broadcast_status(cluster.relays[0]);
  EXPECT_LE(measure_freeze_ms(500ms), 100);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-1");
  expect_steady_state();
}

TEST_P(FailoverTest, AccessLinkStallStartsNoTrial) {
  for (const Duration stall : {150ms, 300ms, 1500ms}) {
    cluster.link.stall_end_time = cluster.now + stall;
    cluster.run_for(stall);
    EXPECT_LE(measure_freeze_ms(2s), 300);
  }
  EXPECT_EQ(cluster.activation_count, 1);
  expect_steady_state();
}

TEST_P(FailoverTest, LostFramesBehindALongQueueCauseNoFailover) {
  for (; cluster.link.one_way_delay < 330ms; cluster.link.one_way_delay += 10ms)
    cluster.run_for(100ms);
  cluster.relays[0].has_source = false;
  cluster.run_for(2s);
  ASSERT_GT(cluster.trial_count, 0);
  EXPECT_EQ(get_statistics().failover_count, 0U);
}

TEST_P(FailoverTest, ASaturatedLinkGetsNoSecondStream) {
  cluster.relays[0].status.is_link_saturated = true;
  for (; cluster.link.one_way_delay < 330ms; cluster.link.one_way_delay += 10ms)
    cluster.run_for(100ms);
  cluster.relays[0].has_source = false;
  cluster.run_for(300ms);
  cluster.relays[0].has_source = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.trial_count, 0);
}

TEST_P(FailoverTest, ARelayThatTakesItsOwnQueueForTheLinksIsLeft) {
  cluster.relays[0].status.is_link_saturated = true;
  cluster.run_for(2s);
  cluster.relays[0].has_source = false;
  EXPECT_LE(measure_freeze_ms(2s), 250);
}

TEST_P(FailoverTest, AccessLinkOutageCausesNoFailover) {
  for (const Duration outage : {100ms, 200ms, 500ms, 4000ms}) {
    cluster.link.loss_probability = 1;
    cluster.run_for(outage);
    cluster.link.loss_probability = 0;
    EXPECT_LE(measure_freeze_ms(2s), 300);
  }
  EXPECT_EQ(get_statistics().failover_count, 0U);
  expect_steady_state();
}

TEST_P(FailoverTest, JitterAndLossCauseNoFailover) {
  cluster.link.max_jitter = 140ms;
  cluster.link.loss_probability = 0.05;
  cluster.run_for(20s);
  EXPECT_EQ(get_statistics().failover_count, 0U);
  EXPECT_LE(cluster.activation_count, 3);
  EXPECT_EQ(cluster.handshake_count, 3);
}

TEST_P(FailoverTest, UpstreamOutageCausesNoFailoverAndFewHandshakes) {
  for (FakeRelay& relay : cluster.relays) relay.has_source = false;
  cluster.run_for(3s);
  for (FakeRelay& relay : cluster.relays) relay.has_source = true;
  EXPECT_LE(measure_freeze_ms(1s), 200);
  EXPECT_EQ(get_statistics().failover_count, 0U);
  EXPECT_LE(cluster.handshake_count, 8);
  expect_steady_state();
}

TEST_P(FailoverTest, RecoversWhenEveryRelayRestartsAtTheEndOfASleep) {
  cluster.is_viewer_suspended = true;
  cluster.run_for(10s);
  for (FakeRelay& relay : cluster.relays) cluster.restart_relay(relay);
  cluster.is_viewer_suspended = false;
  EXPECT_LE(measure_freeze_ms(3s), 1000);
  expect_steady_state();
}

TEST_P(FailoverTest, RecoversFromASleepThatOutlastsEverySession) {
  cluster.is_viewer_suspended = true;
  cluster.run_for(5s);
  for (FakeRelay& relay : cluster.relays) cluster.restart_relay(relay);
  cluster.run_for(5s);
  cluster.is_viewer_suspended = false;
  EXPECT_LE(measure_freeze_ms(3s), 300);
  expect_steady_state();
}

TEST_P(FailoverTest, FallsBackToWebSocketMidShowAndReturnsToUdp) {
  cluster.link.blocks_udp = true;
  EXPECT_LE(measure_freeze_ms(5s), 2000);
  EXPECT_EQ(get_statistics().transport_kind, TransportKind::WebSocket);
  cluster.link.blocks_udp = false;
  EXPECT_LE(measure_freeze_ms(16s), 100);
  EXPECT_EQ(get_statistics().transport_kind, TransportKind::Datagram);
  expect_steady_state();
}

void inject_random_fault(FakeCluster& cluster, Random& random) {
  FakeRelay& relay = cluster.relays[random.draw_index(cluster.relays.size())];
  const bool is_on = random.draw_bernoulli(0.4);
  switch (random.draw_index(9)) {
    case 0:
      relay.is_silent = is_on;
      break;
    case 1:
      relay.has_source = !is_on;
      break;
    case 2:
      cluster.restart_relay(relay);
      break;
    case 3:
      cluster.reset_connections(relay);
      break;
    case 4:
      relay.join_result =
          is_on ? static_cast<JoinResult>(2 + random.draw_index(5)) : JoinResult::Admitted;
      break;
    case 5:
      relay.status.is_draining = is_on;
      break;
    case 6:
      cluster.link.loss_probability = is_on ? random.draw_uniform() : 0;
      break;
    case 7:
      cluster.is_viewer_suspended = is_on;
      break;
    default:
      cluster.client->switch_stage(cluster.now,
                                   std::array{"main", "side", "attic"}[random.draw_index(3)]);
  }
}

TEST_P(FailoverTest, PlaysWithinTwoSecondsOfTheEndOfRandomFaults) {
  Random random(GetParam());
  for (int step = 0; step < 100; ++step) {
    inject_random_fault(cluster, random);
    cluster.run_for(from_milliseconds(random.draw_exponential(100)));
  }
  for (FakeRelay& relay : cluster.relays) {
    relay.is_silent = relay.status.is_draining = false;
    relay.has_source = true;
    relay.join_result = JoinResult::Admitted;
  }
  cluster.link = {};
  cluster.is_viewer_suspended = false;
  EXPECT_LE(measure_freeze_ms(4s), 2000);
  expect_steady_state();
}

INSTANTIATE_TEST_SUITE_P(Phases, FailoverTest, testing::Range(0, 7));

// A real relay closes the old session when the new one's request arrives.
TEST(SameRelayTest, PendingRequestOnANewSessionReplacesARecoveredPrimary) {
  for (Duration outage_duration = 300ms; outage_duration < 340ms; outage_duration += 5ms) {
    FakeCluster cluster(1, 0);
    cluster.start_viewer();
    cluster.run_for(5s);
    cluster.link.max_udp_message_size = 0;  // Handshakes still complete.
    cluster.run_for(outage_duration);
    ASSERT_GE(cluster.count_open_connections(), 2);
    cluster.link.max_udp_message_size = SIZE_MAX;
    cluster.run_for(1s);
    EXPECT_GE(cluster.client->get_statistics().failover_count, 1U);
    EXPECT_EQ(cluster.count_active_sessions(), 1);
  }
}

}  // namespace
}  // namespace voxcast
