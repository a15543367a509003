// What an admitted viewer keeps, and what it cannot gain, by further requests.
#include "core/random.h"
#include "relay/access_fixture.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

class AdmittedViewerTest : public AccessFixture {
 protected:
  int fill_relay(const NodeName& relay_name) {
    int admitted_count = 0;
    while (request_join(connect_peer(relay_name), {.ticket = issue_ticket()}) ==
           JoinResult::Admitted) {
      ++admitted_count;
    }
    return admitted_count;
  }
};

TEST_F(AdmittedViewerTest, SessionIsClosedWhenItsRemovedStageIsAddedAgain) {
  start_cluster(1, 1);
  const TestViewer& viewer = add_viewer("relay-0");
  const std::vector<StageRecord> stages = std::exchange(membership.stages, {});
  broadcast_membership();
  network.run_for(1s);
  EXPECT_EQ(viewer.status.stage_state, StageState::Ended);
  EXPECT_FALSE(viewer.is_closed);
  membership.stages = stages;
  broadcast_membership();
  network.run_for(1s);
  EXPECT_TRUE(viewer.is_closed);
  EXPECT_TRUE(is_playing(join_viewer("relay-0", {.resume_token = viewer.response->resume_token})));
}

TEST_F(AdmittedViewerTest, NewViewerGetsItsResumeTokenDespiteOneLostDatagram) {
  start_cluster(1, 1);
  network.should_drop = [has_dropped = false](const NodeRecord&, const NodeRecord&,
                                              ByteSpan message) mutable {
    return get_message_type(message) == MessageType::JoinResponse &&
           !std::exchange(has_dropped, true);
  };
  TestViewer& viewer = connect_peer("relay-0");
  viewer.send_join({.ticket = issue_ticket()});
  network.run_for(100ms);
  ASSERT_TRUE(viewer.response);
  EXPECT_NE(viewer.response->resume_token, "");
}

TEST_F(AdmittedViewerTest, UnknownStageNamesAnotherRelay) {
  start_cluster(1, 2);
  TestViewer& viewer = connect_peer("relay-0");
  EXPECT_EQ(request_join(viewer, {.stage = "side", .ticket = issue_ticket()}),
            JoinResult::UnknownStage);
  EXPECT_TRUE(viewer.response->redirect);
}

TEST_F(AdmittedViewerTest, ValidTicketRenewsAnExpiredResumeTokenOnAFullRelay) {
  admission.max_viewer_count = 2;
  start_cluster(1, 1);
  add_viewer("relay-0");
  const std::string ticket = issue_ticket();
  const std::string token = verifier.issue_resume_token(
      {{ticket, {"*"}}, 7, get_cluster_time() - JoinPolicy::resume_token_lifetime});
  for (const std::string& presented_ticket : {issue_ticket(), ticket}) {
    TestViewer& viewer = connect_peer("relay-0");
    EXPECT_EQ(request_join(viewer, {.resume_token = token, .viewer_id = 7}),
              JoinResult::InvalidTicket);
    EXPECT_EQ(request_join(viewer, {.ticket = presented_ticket, .viewer_id = 7}),
              presented_ticket == ticket ? JoinResult::Admitted : JoinResult::Full);
  }
}

TEST_F(AdmittedViewerTest, DefaultStageIsOneThatTheExpiredTicketStillCovers) {
  membership.stages = {{.name = "arena"}, {.name = "club"}};
  verifier.ticket_lifetime = 2s;
  start_cluster(1, 1);
  const std::string token = add_viewer("relay-0", "club").response->resume_token;
  set_stage_state(StageState::Ended, "relay-0");
  network.run_for(3s);
  set_stage_state(StageState::Rehearsal, "relay-0");
  EXPECT_EQ(join_viewer("relay-0", {.resume_token = token}).response->stage, "club");
}

TEST_F(AdmittedViewerTest, RepeatedRequestsDoNotEvadeTheSeatLimit) {
  start_cluster(1, 2);
  const std::string ticket = issue_ticket();
  TestViewer& first = join_viewer("relay-0", {.ticket = ticket});
  join_viewer("relay-1", {.ticket = ticket});
  for (int step = 0; step < 30; ++step) {
    first.send_join({.stage = "main"});
    network.run_for(100ms);
  }
  EXPECT_EQ(first.denial_cause, JoinResult::TicketInUse);
}

TEST_F(AdmittedViewerTest, SwitchToAHigherCapDoesNotUseTheFailoverReserve) {
  membership.stages = {{.name = "main"}, {.name = "side"}};
  membership.stages[1].base_layer_cap_mbps = 5;
  admission.egress_mbps = 14;
  start_cluster(1, 1);
  TestViewer& first = add_viewer("relay-0");
  TestViewer& second = add_viewer("relay-0");
  EXPECT_EQ(request_join(first, {.stage = "side"}), JoinResult::Admitted);
  EXPECT_EQ(request_join(second, {.stage = "side"}), JoinResult::Full);
  EXPECT_EQ(request_join(second, {.stage = "main"}), JoinResult::Admitted);
}

TEST_F(AdmittedViewerTest, ViewerInTheReserveMayReturnToItsStageAfterASwitchOrAHigherCap) {
  membership.stages = {{.name = "main"}, {.name = "side"}};
  membership.stages[0].base_layer_cap_mbps = 2;
  admission.egress_mbps = 5;
  start_cluster(1, 2);
  add_viewer("relay-0");
  TestViewer& viewer =
      join_viewer("relay-0", {.resume_token = add_viewer("relay-1").response->resume_token});
  EXPECT_EQ(request_join(viewer, {.stage = "side"}), JoinResult::Admitted);
  EXPECT_EQ(request_join(viewer, {.stage = "main"}), JoinResult::Admitted);
  membership.stages[0].base_layer_cap_mbps = 3;
  broadcast_membership();
  network.run_for(100ms);
  EXPECT_EQ(request_join(viewer, {.stage = "main"}), JoinResult::Admitted);
  EXPECT_EQ(request_join(viewer, {.stage = "side"}), JoinResult::Admitted);
  network.run_for(20s);
  EXPECT_EQ(request_join(viewer, {.stage = "main"}), JoinResult::Full);
}

// The parameter is true if a partition hides the other relay's viewers.
class MovedViewerTest : public AdmittedViewerTest, public testing::WithParamInterface<bool> {};

TEST_P(MovedViewerTest, RelayWithoutFramesResellsOnlyWhatAnotherRelayHasTakenOver) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  encoder_behaviors["encoder-0"].has_rigs = GetParam();
  start_cluster(2, 2);
  if (GetParam()) partition_nodes({"relay-0", "encoder-1"});
  network.run_for(4s);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  network.run_for(1s);
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(12s);
  EXPECT_EQ(fill_relay("relay-0"), GetParam() ? 0 : 3);
}

TEST_P(MovedViewerTest, RelayOfALargeClusterResellsOnlyIfItHearsOfTheMoves) {
  constexpr int capacity = 8;
  admission.max_viewer_count = std::size_t{2} * capacity;
  start_cluster(2, 30);
  network.run_for(4s);
  ASSERT_EQ(fill_relay("relay-0"), capacity);
  if (GetParam()) partition_nodes({"relay-0", "encoder-1"});
  for (int index = 0; index < capacity; ++index) {
    join_viewer("relay-" + std::to_string(1 + index),
                {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_trial = true}), JoinResult::Admitted);
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  int resold_count = 0;
  for (int step = 0; step < 15; ++step) {
    network.run_for(1s);
    resold_count += fill_relay("relay-0");
  }
  EXPECT_EQ(resold_count, GetParam() ? 0 : capacity);
}

TEST_P(MovedViewerTest, RelayResellsTheSlotOfADemotedViewerOnlyIfARegistrarHearsEveryRelay) {
  constexpr int capacity = 8;
  admission.max_viewer_count = std::size_t{2} * capacity;
  start_cluster(2, 30);
  network.run_for(4s);
  ASSERT_EQ(fill_relay("relay-0"), capacity);
  if (GetParam()) partition_nodes({"relay-0", "encoder-1"});
  for (int index = 0; index < capacity; ++index) {
    ASSERT_EQ(request_join(*viewers[index], {.is_trial = true}), JoinResult::Admitted);
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  int resold_count = 0;
  for (int step = 0; step < 15; ++step) {
    network.run_for(1s);
    resold_count += fill_relay("relay-0");
  }
  EXPECT_EQ(resold_count, GetParam() ? 0 : capacity);
}

INSTANTIATE_TEST_SUITE_P(IsPartitioned, MovedViewerTest, testing::Bool());

TEST_F(AdmittedViewerTest, RelayWithoutFramesResellsTheSeatsOfViewersThatMovedAndLeft) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-0"].has_rigs = encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 2);
  network.run_for(4s);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  network.run_for(1s);
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  for (const auto& viewer : viewers) viewer->close_connection();
  network.run_for(12s);
  EXPECT_EQ(fill_relay("relay-0"), 3);
}

TEST_F(AdmittedViewerTest, RelayResellsNothingThatMovedBeforeItNoticedThePartition) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 2);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  network.run_for(2s);
  partition_nodes({"relay-0", "encoder-1"});
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(12s);
  EXPECT_EQ(fill_relay("relay-0"), 0);
}

TEST_F(AdmittedViewerTest, ALostTrialKeepsAMovedViewersCapacityWithheld) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 2);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  network.run_for(2s);
  partition_nodes({"relay-0", "encoder-1"});
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
    ASSERT_EQ(request_join(*viewers[index], {.is_trial = true}), JoinResult::Admitted);
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(12s);
  EXPECT_EQ(fill_relay("relay-0"), 0);
}

// The parameter is true if the viewer closes the trial instead of making it a standby.
using LostTrialTest = MovedViewerTest;

TEST_P(LostTrialTest, ATrialOnAnotherCutOffRelayResellsNothing) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 3);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  ASSERT_EQ(fill_relay("relay-1"), 3);
  network.run_for(2s);
  partition_nodes({"relay-0", "relay-1", "encoder-1"});
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-2", {.resume_token = viewers[index]->response->resume_token});
  }
  std::vector<std::string> tokens;
  for (int index = 0; index < 3; ++index) {
    tokens.push_back(viewers[index]->response->resume_token);
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(8s);
  for (const std::string& token : tokens) {
    TestViewer& trial = join_viewer("relay-1", {.is_trial = true, .resume_token = token});
    network.run_for(500ms);
    if (GetParam()) {
      trial.close_connection();
    } else {
      ASSERT_EQ(request_join(trial, {.is_standby = true}), JoinResult::Standby);
    }
  }
  for (int step = 0; step < 12; ++step) {
    network.run_for(1s);
    ASSERT_EQ(fill_relay("relay-0") + fill_relay("relay-1"), 0) << step;
  }
}

INSTANTIATE_TEST_SUITE_P(IsClosed, LostTrialTest, testing::Bool());

TEST_F(AdmittedViewerTest, ViewersThatMoveAndLeaveWhileARelayIsDownReleaseTheirCapacity) {
  admission.max_viewer_count = 6;
  start_cluster(1, 3);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  kill_node("relay-2");
  network.run_for(8s);
  for (int index = 0; index < 3; ++index) {
    TestViewer& moved =
        join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    // The first viewer leaves while its former primary is still a trial.
    request_join(*viewers[index], {.is_standby = index > 0, .is_trial = index == 0});
    network.run_for(index * 300ms);
    moved.close_connection();
    viewers[index]->close_connection();
  }
  network.run_for(8s);
  EXPECT_EQ(fill_relay("relay-0"), 3);
}

TEST_F(AdmittedViewerTest, APartitionAfterAMoveResellsNothing) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 2);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  ASSERT_EQ(fill_relay("relay-1"), 3);
  network.run_for(2s);
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(15s);
  ASSERT_EQ(fill_relay("relay-0"), 0);
  partition_nodes({"relay-0", "encoder-1"});
  network.run_for(12s);
  EXPECT_EQ(fill_relay("relay-0"), 0);
}

TEST_F(AdmittedViewerTest, ARelayWithoutABackboneResellsNoClosedSessionUntilItReturns) {
  admission.max_viewer_count = 6;
  start_cluster(1, 2);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  ASSERT_EQ(fill_relay("relay-1"), 3);
  partition_nodes({"relay-0"});
  // Two viewers resume on the other relay, and the third leaves.
  for (int index = 0; index < 3; ++index) {
    const std::string token = viewers[index]->response->resume_token;
    viewers[index]->close_connection();
    if (index < 2) ASSERT_TRUE(is_playing(join_viewer("relay-1", {.resume_token = token})));
  }
  network.run_for(60s);
  EXPECT_EQ(fill_relay("relay-0"), 0);
  network.heal_partitions();
  network.run_for(10s);
  EXPECT_EQ(fill_relay("relay-0"), 1);
}

// The parameter is the time in milliseconds between the move and the partition.
class EarlierMoveTest : public AdmittedViewerTest, public testing::WithParamInterface<int> {};

TEST_P(EarlierMoveTest, APartitionResellsNothingAtAnyTime) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 2);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  ASSERT_EQ(fill_relay("relay-1"), 3);
  network.run_for(2s);
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(GetParam() * 1ms);
  partition_nodes({"relay-0", "encoder-1"});
  int admitted_count = 0;
  for (int step = 0; step < 30; ++step) {
    network.run_for(500ms);
    admitted_count += fill_relay("relay-0");
  }
  EXPECT_EQ(admitted_count, 0);
}

INSTANTIATE_TEST_SUITE_P(DelayMs, EarlierMoveTest,
                         testing::Values(0, 100, 200, 300, 1000, 2500, 5000, 7000));

TEST_F(AdmittedViewerTest, APartitionJustAfterAMoveResellsNothingWhileARelayIsDown) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 3);
  kill_node("relay-2");
  network.run_for(8s);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  ASSERT_EQ(fill_relay("relay-1"), 3);
  network.run_for(2s);
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(100ms);
  partition_nodes({"relay-0", "encoder-1"});
  network.run_for(12s);
  EXPECT_EQ(fill_relay("relay-0"), 0);
}

class FailedOverViewerTest : public AdmittedViewerTest {
 protected:
  // relay-1 takes the three viewers of relay-2 into its reserve. relay-0 has no viewer.
  void SetUp() override {
    admission.max_viewer_count = 6;
    start_cluster(1, 3);
    ASSERT_EQ(fill_relay("relay-1"), 3);
    ASSERT_EQ(fill_relay("relay-2"), 3);
    network.run_for(2s);
    std::vector<std::string> tokens;
    for (const auto& viewer : viewers) {
      if (viewer->response->result == JoinResult::Admitted)
        tokens.push_back(viewer->response->resume_token);
    }
    kill_node("relay-2");
    for (int index = 3; index < 6; ++index)
      moved_viewers.push_back(&join_viewer("relay-1", {.resume_token = tokens.at(index)}));
    network.run_for(12s);
    ASSERT_EQ(fill_relay("relay-1"), 0);
    ASSERT_EQ(fill_relay("relay-0"), 0);
  }

  void close_moved_viewers() {
    for (TestViewer* viewer : moved_viewers) viewer->close_connection();
    network.run_for(8s);
  }

  std::vector<TestViewer*> moved_viewers;
};

TEST_F(FailedOverViewerTest, ViewersThatLeaveWhileTheirRelayIsDownReleaseTheReserve) {
  close_moved_viewers();
  EXPECT_EQ(fill_relay("relay-0"), 3);
}

TEST_F(FailedOverViewerTest, ViewersKeepOneSlotEachAfterTheirRelaysReturnUntilTheyLeave) {
  start_node("relay-2");
  int sold_count = 0;
  for (int step = 0; step < 60; ++step) {
    network.run_for(100ms);
    sold_count += fill_relay("relay-2") + fill_relay("relay-0");
  }
  EXPECT_EQ(sold_count, 3);
  close_moved_viewers();
  EXPECT_EQ(fill_relay("relay-2") + fill_relay("relay-0"), 3);
}

// T38-2: the sums withheld a share of the used reserve, rounded up, on every relay.
TEST_F(AdmittedViewerTest, LastSlotIsSoldAfterRestartsWhileARelayIsDown) {
  admission.max_viewer_count = 4;
  start_cluster(1, 3);
  ASSERT_EQ(fill_relay("relay-0"), 2);
  const std::array tokens = {viewers[0]->response->resume_token, viewers[1]->response->resume_token,
                             add_viewer("relay-1").response->resume_token};
  for (const NodeName name : {"relay-0", "relay-1", "relay-2"}) kill_node(name);
  for (const NodeName name : {"relay-0", "relay-1"}) start_node(name);
  network.run_for(1s);
  for (const std::string& token : tokens) join_viewer("relay-0", {.resume_token = token});
  network.run_for(2s);
  EXPECT_EQ(fill_relay("relay-0") + fill_relay("relay-1"), 1);
}

TEST_F(AdmittedViewerTest, ARelayThatRestartsInAPartitionResellsNothing) {
  admission.max_viewer_count = 6;
  start_cluster(1, 2);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  ASSERT_EQ(fill_relay("relay-1"), 3);
  kill_node("relay-0");
  for (int index = 0; index < 3; ++index)
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
  partition_nodes({"relay-1"});
  start_node("relay-0");
  network.run_for(5s);
  const int admitted_count = fill_relay("relay-0");
  EXPECT_LE(admitted_count, 3);
  VOXCAST_EXPECT_FAILURE("SLOT-1", [&] { EXPECT_EQ(admitted_count, 0); });
}

TEST_F(AdmittedViewerTest, ViewersThatChangeSessionsAndLeaveWhileARelayIsDownReleaseTheirCapacity) {
  admission.max_viewer_count = 6;
  start_cluster(1, 3);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  kill_node("relay-2");
  network.run_for(8s);
  for (int index = 0; index < 3; ++index) {
    TestViewer& moved =
        join_viewer("relay-0", {.resume_token = viewers[index]->response->resume_token});
    request_join(*viewers[index], {.is_standby = true});
    network.run_for(2s);
    moved.close_connection();
    viewers[index]->close_connection();
  }
  network.run_for(30s);
  EXPECT_EQ(fill_relay("relay-0"), 3);
}

TEST_F(AdmittedViewerTest, AViewerThatChangesSessionsAndThenMovesStaysWithheldInAPartition) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 2);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  network.run_for(2s);
  partition_nodes({"relay-0", "encoder-1"});
  for (int index = 0; index < 3; ++index) {
    const std::string token = viewers[index]->response->resume_token;
    TestViewer& successor = join_viewer("relay-0", {.resume_token = token});
    request_join(*viewers[index], {.is_standby = true});
    join_viewer("relay-1", {.resume_token = token});
    ASSERT_EQ(request_join(successor, {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(12s);
  EXPECT_EQ(fill_relay("relay-0"), 0);
}

TEST_F(AdmittedViewerTest, ACutThatHealsWhileAnotherRelayIsDownWithholdsNothingAfterViewersLeave) {
  admission.max_viewer_count = 6;
  start_cluster(1, 4);
  kill_node("relay-3");
  network.run_for(8s);
  for (const NodeName name : {"relay-1", "relay-2", "relay-0"}) ASSERT_EQ(fill_relay(name), 3);
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-0", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(8s);
  partition_nodes({"relay-0"});
  network.run_for(7s);
  network.heal_partitions();
  network.run_for(8s);
  for (const auto& viewer : viewers) viewer->close_connection();
  network.run_for(20s);
  int admitted_count = 0;
  for (const NodeName name : {"relay-0", "relay-1", "relay-2"}) admitted_count += fill_relay(name);
  EXPECT_EQ(admitted_count, 9);
}

TEST_F(AdmittedViewerTest, APartitionSoonAfterAnotherRelayReturnsResellsNothing) {
  admission.max_viewer_count = 6;
  encoder_behaviors["encoder-1"].has_rigs = false;
  start_cluster(2, 3);
  for (const NodeName name : {"relay-0", "relay-1", "relay-2"}) ASSERT_EQ(fill_relay(name), 3);
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token});
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
  }
  network.run_for(12s);
  partition_nodes({"relay-2"});
  network.run_for(7s);
  network.heal_partitions();
  network.run_for(500ms);
  partition_nodes({"relay-1", "encoder-1"});
  network.run_for(12s);
  EXPECT_EQ(fill_relay("relay-0"), 0);
}

// A paused relay reads the demotion only after the viewer has left its next relay.
TEST_F(AdmittedViewerTest, ViewersWhoseDemotionArrivesAfterTheyLeftReleaseTheirCapacity) {
  admission.max_viewer_count = 6;
  start_cluster(1, 3);
  ASSERT_EQ(fill_relay("relay-0"), 3);
  kill_node("relay-2");
  network.run_for(8s);
  for (int index = 0; index < 3; ++index) {
    join_viewer("relay-1", {.resume_token = viewers[index]->response->resume_token})
        .close_connection();
  }
  network.run_for(4s);
  for (int index = 0; index < 3; ++index) {
    ASSERT_EQ(request_join(*viewers[index], {.is_standby = true}), JoinResult::Standby);
    viewers[index]->close_connection();
  }
  network.run_for(30s);
  EXPECT_EQ(fill_relay("relay-0"), 3);
}

TEST_F(AdmittedViewerTest, RestartedRelayWithholdsTheUsedReserveAtAnyCap) {
  constexpr int capacity = 6;
  membership.stages[0].base_layer_cap_mbps = 0.25;
  admission.egress_mbps = 2 * capacity * (0.25 + AdmissionBudget::audio_cap_mbps);
  start_cluster(1, 2);
  EXPECT_EQ(relays["relay-1"]->get_status().admission.spare_viewer_count, 6U);
  ASSERT_EQ(fill_relay("relay-1"), capacity);
  ASSERT_EQ(fill_relay("relay-0"), capacity);
  kill_node("relay-1");
  for (int index = 0; index < capacity; ++index)
    join_viewer("relay-0", {.resume_token = viewers[index]->response->resume_token});
  network.run_for(2s);
  start_node("relay-1");
  network.run_for(5s);
  EXPECT_EQ(fill_relay("relay-1"), 0);
}

TEST_F(AdmittedViewerTest, AnUnwatchedStageHidesNoUsedReserveAfterARestartOfAllRelays) {
  admission.max_viewer_count = 6;
  StageRecord unwatched = membership.stages[0];
  unwatched.name = "encore";
  unwatched.state = StageState::Ended;
  membership.stages.insert(membership.stages.begin(), unwatched);
  start_cluster(1, 2);
  network.run_for(3s);
  std::vector<std::string> tokens;
  tokens.reserve(6);
  for (int index = 0; index < 6; ++index) {
    tokens.push_back(
        join_viewer(index < 3 ? "relay-0" : "relay-1", {.stage = "main", .ticket = issue_ticket()})
            .response->resume_token);
  }
  for (Duration delay = 1s; delay < 2s; delay += 250ms) {
    network.run_for(3s);
    for (const char* name : {"relay-0", "relay-1"}) {
      kill_node(name);
      start_node(name);
    }
    network.run_for(delay);
    join_viewer("relay-1", {.stage = "main", .is_standby = true, .resume_token = tokens[0]});
    for (const std::string& token : tokens)
      connect_peer("relay-0").send_join({.stage = "main", .resume_token = token});
    network.run_for(800ms);
    EXPECT_EQ(relays["relay-1"]->get_status().admission.spare_viewer_count, 0U) << delay / 1ms;
  }
}

using ExpiredSessionTest = testing::TestWithParam<SessionEnd>;

TEST_P(ExpiredSessionTest, EachSeatOfATicketWithholdsCapacity) {
  // A quarter of the eight slots is reused if their viewers are silent.
  const std::size_t reused_count = GetParam() == SessionEnd::Silent ? 2 : 0;
  AdmissionBudget budget({.max_viewer_count = 16});
  const auto join_viewer = [&](std::uint64_t viewer_id) {
    return budget.reserve_session({.ticket_id = "ticket", .viewer_id = viewer_id, .seat_count = 5})
        .reservation_id;
  };
  for (std::uint64_t viewer_id = 1; viewer_id <= 4; ++viewer_id)
    budget.release_session({}, join_viewer(viewer_id), GetParam());
  const auto count_withheld_slots = [&](std::uint64_t viewer_id) {
    join_viewer(viewer_id);
    return 8 - budget.get_status().viewer_count - budget.get_status().spare_viewer_count;
  };
  EXPECT_EQ(count_withheld_slots(5), 4 - reused_count);
  EXPECT_EQ(count_withheld_slots(1), 3 - reused_count);
  EXPECT_EQ(count_withheld_slots(6), 2 - reused_count);  // It takes the seat of an absent viewer.
}

INSTANTIATE_TEST_SUITE_P(Ends, ExpiredSessionTest,
                         testing::Values(SessionEnd::Moved, SessionEnd::Silent));

// Viewers join, move, try relays and leave, while the cluster is cut in ever new ways.
class SlotInvariantTest : public AdmittedViewerTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int relay_count = 4, slot_count = 3 * relay_count;

  NodeName draw_relay() { return "relay-" + std::to_string(random_.draw_index(relay_count)); }

  void sell_slots(const NodeName& relay_name) {
    const std::size_t first_index = viewers.size();
    for (int index = 0, count = fill_relay(relay_name); index < count; ++index)
      audience_.emplace_back(viewers[first_index + index].get(), relay_name);
  }

  void move_viewer() {
    auto& [viewer, relay_name] = audience_[random_.draw_index(audience_.size())];
    const NodeName target = draw_relay();
    if (target == relay_name) return;
    const bool is_trial = random_.draw_bernoulli(0.3);
    TestViewer& next =
        join_viewer(target, {.is_trial = is_trial, .resume_token = viewer->response->resume_token});
    network.run_for(random_.draw_index(4) * 100ms);
    if (is_trial) return next.close_connection();
    ASSERT_EQ(request_join(*viewer, {.is_standby = true}), JoinResult::Standby);
    std::exchange(viewer, &next)->close_connection();
    relay_name = target;
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  std::vector<std::pair<TestViewer*, NodeName>> audience_;
};

TEST_P(SlotInvariantTest, ViewersNeverExceedTheSlotsAndEverySlotIsSoldInTheEnd) {
  admission.max_viewer_count = 6;
  admission.lease_duration = 150s;
  encoder_behaviors["encoder-0"].has_rigs = false;
  start_cluster(1, relay_count);
  for (int step = 0; step < 120; ++step) {
    const std::uint64_t action = audience_.empty() ? 0 : random_.draw_index(10);
    if (action < 3) {
      sell_slots(draw_relay());
    } else if (action < 7) {
      move_viewer();
    } else if (action == 7) {
      random_.shuffle_range(audience_);
      audience_.back().first->close_connection();
      audience_.pop_back();
    } else if (action == 8) {
      partition_nodes({draw_relay(), draw_relay()});
    } else {
      network.heal_partitions();
    }
    network.run_for(random_.draw_index(8) * 200ms);
    ASSERT_LE(audience_.size(), slot_count) << step;
  }
  network.heal_partitions();
  network.run_for(admission.lease_duration + 10s);
  for (int index = 0; index < relay_count; ++index) sell_slots("relay-" + std::to_string(index));
  EXPECT_EQ(audience_.size(), slot_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlotInvariantTest, testing::Range(1, 7));

}  // namespace
}  // namespace voxcast
