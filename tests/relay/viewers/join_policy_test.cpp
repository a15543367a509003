#include "relay/access_fixture.h"

namespace voxcast {
namespace {

class TicketExpiryTest : public AccessFixture {
 protected:
  TicketExpiryTest() {
    verifier.ticket_lifetime = 5s;
    start_cluster(1, 2);
  }

  void change_state(StageState state, Duration duration = 1s) {
    set_stage_state(state, "encoder-0");
    network.run_for(duration);
  }

  JoinResult reload_page(const TestViewer& viewer) {
    return request_join(connect_peer("relay-1"), {.resume_token = viewer.response->resume_token,
                                                  .viewer_id = viewers.size()});
  }
};

TEST_F(TicketExpiryTest, ViewerStaysThroughAHoldAndAReload) {
  change_state(StageState::Rehearsal);
  TestViewer& viewer = add_viewer("relay-0");
  network.run_for(10s);
  for (const StageState state : {StageState::Live, StageState::Hold, StageState::Live})
    change_state(state);
  EXPECT_TRUE(is_playing(viewer));
  EXPECT_EQ(reload_page(viewer), JoinResult::Admitted);
}

TEST_F(TicketExpiryTest, MatineeTicketGetsNoFrameOfTheEveningShow) {
  for (const StageState break_state : {StageState::Ended, StageState::Rehearsal}) {
    for (const Duration matinee_duration : {1s, 10s}) {
      TestViewer& viewer = add_viewer("relay-0");
      network.run_for(matinee_duration);
      change_state(break_state, 10s);
      viewer.frames.clear();
      change_state(StageState::Live, 3s);
      EXPECT_TRUE(viewer.frames.empty());
      EXPECT_EQ(viewer.denial_cause, JoinResult::TicketExpired);
      EXPECT_EQ(reload_page(viewer), JoinResult::TicketExpired);
    }
  }
}

// The control node's wall clock is an hour behind the cluster time, or an hour ahead of it.
TEST_F(TicketExpiryTest, AShowWithoutAnExactTimeIsIdentifiedByItsCommand) {
  for (const Duration error : {-1h, 1h}) {
    const auto give_command = [&](StageState state) {
      append_stage_command(membership.stages[0], state, get_cluster_time() + error,
                           TimeSource::WallClock);
      broadcast_membership();
      network.run_for(10s);
    };
    const TestViewer& earlier_viewer = add_viewer("relay-0");
    give_command(StageState::Rehearsal);
    TestViewer& waiting_viewer = add_viewer("relay-0");
    give_command(StageState::Live);
    EXPECT_EQ(earlier_viewer.denial_cause, JoinResult::TicketExpired);
    EXPECT_EQ(reload_page(earlier_viewer), JoinResult::TicketExpired);
    EXPECT_TRUE(is_playing(waiting_viewer));
    EXPECT_EQ(reload_page(waiting_viewer), JoinResult::Admitted);
  }
}

TEST_F(TicketExpiryTest, AnExpiredTicketCoversNoStageThatIsAddedOnAirWithoutAnExactTime) {
  const TestViewer& viewer = add_viewer("relay-0");
  network.run_for(10s);
  append_stage_command(membership.stages.emplace_back(StageRecord{"side", StageState::Ended}),
                       StageState::Live, get_cluster_time() - 1h, TimeSource::WallClock,
                       StageCommandKind::Addition);
  broadcast_membership();
  network.run_for(1s);
  EXPECT_EQ(request_join(connect_peer("relay-1"),
                         {.stage = "side", .resume_token = viewer.response->resume_token}),
            JoinResult::TicketExpired);
  EXPECT_EQ(reload_page(viewer), JoinResult::Admitted);
}

TEST_F(TicketExpiryTest, RelayThatMissedTheBreakRefusesATokenFromIt) {
  change_state(StageState::Ended);
  const TestViewer& viewer = add_viewer("relay-0");
  kill_node("relay-1");
  network.run_for(10s);
  change_state(StageState::Live);
  start_node("relay-1");
  network.run_for(3s);
  EXPECT_EQ(reload_page(viewer), JoinResult::TicketExpired);
}

TEST_F(TicketExpiryTest, TicketThatIsValidAtTheNextStartCoversThatShow) {
  TestViewer& viewer = add_viewer("relay-0");
  change_state(StageState::Ended);
  change_state(StageState::Live, 10s);
  EXPECT_TRUE(is_playing(viewer));
}

TEST_F(TicketExpiryTest, OnlyAnExpiredTicketEndsTwelveHoursAfterAdmission) {
  for (const Duration lifetime : {-1h, 1h}) {
    const std::string token =
        verifier.issue_resume_token({.ticket = {issue_ticket(), {"*"}},
                                     .admission_time = get_cluster_time() - 12h + 2s,
                                     .ticket_expiry_time = get_cluster_time() + lifetime});
    TestViewer& viewer = join_viewer("relay-0", {.resume_token = token});
    EXPECT_TRUE(is_playing(viewer));
    network.run_for(3s);
    EXPECT_EQ(is_playing(viewer), lifetime > 0s);
  }
}

TEST_F(TicketExpiryTest, StandbySessionDoesNotExtendAnUnusedTicket) {
  TestViewer& standby = join_viewer("relay-0", {.is_standby = true, .ticket = issue_ticket()});
  network.run_for(6s);
  EXPECT_EQ(request_join(standby, {}), JoinResult::TicketExpired);
}

}  // namespace
}  // namespace voxcast
