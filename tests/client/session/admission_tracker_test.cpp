#include <gmock/gmock.h>

#include "client/fake_cluster.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

TEST(AdmissionTest, FollowsOneRedirect) {
  FakeCluster cluster(3, 0);
  for (FakeRelay& relay : cluster.relays) relay.join_result = JoinResult::Redirected;
  cluster.relays[0].redirect = cluster.relays[2].contact;
  cluster.start_viewer();
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-2");
  EXPECT_EQ(cluster.client->get_statistics().redirect_count, 1U);
  EXPECT_EQ(cluster.client->get_statistics().refusal_count, 0U);
}

TEST(AdmissionTest, SurvivesARedirectToADeadRelay) {
  FakeCluster cluster(2, 0);
  cluster.relays[0].join_result = JoinResult::Redirected;
  cluster.relays[0].redirect = cluster.relays[1].contact;
  cluster.relays[1].is_silent = true;
  cluster.start_viewer();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
  EXPECT_EQ(cluster.client->get_statistics().transport_kind, TransportKind::Datagram);
}

TEST(AdmissionTest, RetriesAFullRelayAtTheRetryIntervalWithoutNewHandshakes) {
  FakeCluster cluster(3, 0);
  cluster.relays[0].join_result = JoinResult::Full;
  cluster.start_viewer();
  cluster.run_for(4500ms);
  const ViewerStatistics& statistics = cluster.client->get_statistics();
  EXPECT_EQ(statistics.state, ViewerState::Full);
  EXPECT_EQ(statistics.refusal_count, 5U);
  EXPECT_TRUE(statistics.first_response_time);
  EXPECT_FALSE(statistics.admission_time);
  EXPECT_EQ(cluster.handshake_count, 1);

  cluster.relays[0].join_result = JoinResult::Admitted;
  cluster.run_for(1200ms);
  EXPECT_EQ(statistics.state, ViewerState::Playing);
  EXPECT_LT(statistics.admission_time.value() - statistics.join_request_time, 50ms);
}

TEST(AdmissionTest, RedirectCycleEndsInStateFull) {
  FakeCluster cluster(5, 0);
  for (std::size_t index = 0; index < 5; ++index) {
    cluster.relays[index].join_result = JoinResult::Full;
    cluster.relays[index].redirect = cluster.relays[(index + 1) % 5].contact;
  }
  cluster.start_viewer();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Full);
  EXPECT_EQ(cluster.handshake_count, 3);
}

TEST(AdmissionTest, EachRetryFollowsOneRedirect) {
  FakeCluster cluster(5, 0);
  for (std::size_t index = 0; index < 5; ++index) {
    cluster.relays[index].join_result = JoinResult::Full;
    cluster.relays[index].redirect = cluster.relays[(index + 1) % 5].contact;
  }
  cluster.start_viewer();
  cluster.run_for(10s);
  const int earlier_handshake_count = cluster.handshake_count;
  cluster.run_for(12s);  // An attempt and its retry interval take 1.17 s.
  EXPECT_NEAR(cluster.handshake_count - earlier_handshake_count, 10, 1);
}

TEST(AdmissionTest, RedirectedCrowdSpreadsItsStandbyHandshakes) {
  constexpr int viewer_count = 20;
  int early_viewer_count = 0;
  for (int seed = 0; seed < viewer_count; ++seed) {
    FakeCluster cluster(3, 1, seed);
    cluster.relays[0].join_result = JoinResult::Redirected;
    cluster.relays[0].redirect = cluster.relays[1].contact;
    cluster.start_viewer();
    cluster.run_for(1s);
    early_viewer_count += cluster.handshake_count > 2 ? 1 : 0;
    cluster.run_for(6s);
    EXPECT_EQ(cluster.client->get_statistics().standby_count, 2U);
  }
  EXPECT_LE(early_viewer_count, viewer_count / 3);
}

TEST(AdmissionTest, CountsAnEvictionWhenEveryRelayRefusesAnAdmittedViewer) {
  FakeCluster cluster(3, 0);
  cluster.start_viewer();
  cluster.run_for(1s);
  for (FakeRelay& relay : cluster.relays) relay.join_result = JoinResult::Full;
  cluster.relays[0].is_silent = true;
  cluster.run_for(6s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Full);
  EXPECT_EQ(cluster.client->get_statistics().eviction_count, 1U);
}

void check_stalls_among_full_relays(int relay_count, Duration stall_duration) {
  FakeCluster cluster(relay_count, 0);
  cluster.start_viewer();
  cluster.run_for(1s);
  FakeRelay& primary = cluster.get_primary_relay();
  for (FakeRelay& relay : cluster.relays) {
    if (&relay != &primary) relay.join_result = JoinResult::Full;
  }
  for (int stall = 0; stall < 12; ++stall) {
    primary.is_silent = true;
    cluster.run_for(stall_duration);
    primary.is_silent = false;
    cluster.run_for(1s);
    ASSERT_EQ(cluster.client->get_statistics().eviction_count, 0U) << stall;
  }
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
  EXPECT_EQ(cluster.client->get_last_error(), "");
}

TEST(AdmissionTest, RefusalsDuringSeparateStallsOfThePrimaryDoNotAddUpToAnEviction) {
  check_stalls_among_full_relays(2, 2700ms);
}

TEST(AdmissionTest, ManyRefusalsDuringAStallOfThePrimaryAreNoEviction) {
  check_stalls_among_full_relays(30, 1800ms);
}

TEST(AdmissionTest, KeepsItsSessionWithAStartingRelay) {
  FakeCluster cluster(1, 0);
  cluster.relays[0].join_result = JoinResult::Unavailable;
  cluster.start_viewer();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Connecting);
  cluster.relays[0].join_result = JoinResult::Admitted;
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
  EXPECT_EQ(cluster.handshake_count, 1);
}

TEST(AdmissionTest, AdmittedViewerLosesNoRoundTripToAStartingRelay) {
  for (Duration startup_duration = 700ms; startup_duration < 1s; startup_duration += 50ms) {
    FakeCluster cluster(1, 0);
    cluster.link.one_way_delay = 90ms;
    cluster.start_viewer();
    cluster.run_for(1s);
    cluster.restart_relay(cluster.relays[0]);
    cluster.relays[0].join_result = JoinResult::Unavailable;
    cluster.run_for(startup_duration);
    cluster.displayed.clear();
    cluster.relays[0].join_result = JoinResult::Admitted;
    cluster.run_for(2 * cluster.link.one_way_delay + 20ms);
    EXPECT_FALSE(cluster.displayed.empty()) << startup_duration.count();
  }
}

TEST(AdmissionTest, ExpiredTicketIsDenied) {
  FakeCluster cluster(3, 0);
  cluster.is_ticket_expired = true;
  cluster.start_viewer();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Denied);
  EXPECT_THAT(cluster.client->get_last_error(), HasSubstr("ticket has expired"));
  EXPECT_EQ(cluster.handshake_count, 1);
  EXPECT_TRUE(cluster.displayed.empty());
}

TEST(AdmissionTest, UnknownStageIsDeniedUntilTheViewerSwitches) {
  FakeCluster cluster(1, 0);
  cluster.start_viewer("attic");
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Denied);
  EXPECT_THAT(cluster.client->get_last_error(), HasSubstr("\"attic\""));
  cluster.client->switch_stage(cluster.now, "side");
  cluster.run_for(300ms);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
}

TEST(AdmissionTest, JoinsOverWebSocketWhereUdpIsBlocked) {
  FakeCluster cluster(3, 0);
  cluster.link.blocks_udp = true;
  cluster.start_viewer();
  EXPECT_LT(cluster.measure_freeze(5s), 1s);
  EXPECT_EQ(cluster.client->get_statistics().transport_kind, TransportKind::WebSocket);
  cluster.get_primary_relay().is_silent = true;
  EXPECT_LE(cluster.measure_freeze(2s), 250ms);
}

TEST(AdmissionTest, ReconnectsToItsOnlyRelayAfterASilentRestart) {
  FakeCluster cluster(1, 0);
  cluster.start_viewer();
  cluster.run_for(1s);
  cluster.restart_relay(cluster.relays[0]);
  EXPECT_LT(cluster.measure_freeze(3s), 1s);
  EXPECT_EQ(cluster.count_open_connections(), 1);
}

}  // namespace
}  // namespace voxcast
