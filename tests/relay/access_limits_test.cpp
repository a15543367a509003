#include "relay/access_fixture.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

using AccessLimitsTest = AccessFixture;

TEST_F(AccessLimitsTest, AHoldReachesNodesThatShareNoRigOrViewerWithTheRest) {
  start_cluster(2, 2);
  partition_nodes({"relay-1", "encoder-1"});
  TestViewer& connected_viewer = add_viewer("relay-0");
  TestViewer& partitioned_viewer = add_viewer("relay-1");
  network.run_for(3s);
  ASSERT_TRUE(is_playing(connected_viewer));
  ASSERT_TRUE(is_playing(partitioned_viewer));
  set_stage_state(StageState::Hold, "relay-0");
  network.run_for(15s);
  ASSERT_FALSE(is_playing(connected_viewer));
  VOXCAST_EXPECT_FAILURE("S2", [&] { EXPECT_FALSE(is_playing(partitioned_viewer)); });
}

TEST_F(AccessLimitsTest, ViewersOnTwoSidesOfAPartitionDoNotShareASeat) {
  start_cluster(2, 2);
  partition_nodes({"relay-1", "encoder-1"});
  const std::string ticket = issue_ticket();
  TestViewer& first = join_viewer("relay-0", {.ticket = ticket});
  TestViewer& second = join_viewer("relay-1", {.ticket = ticket});
  network.run_for(15s);
  const int playing_count = is_playing(first) + is_playing(second);
  ASSERT_GT(playing_count, 0);
  VOXCAST_EXPECT_FAILURE("S4", [&] { EXPECT_EQ(playing_count, 1); });
}

TEST_F(AccessLimitsTest, ClientsThatKeepRejoiningDoNotShareASeat) {
  start_cluster(1, 2);
  const std::string ticket = issue_ticket();
  int playing_count = 0;
  for (int second = 0; second < 15; ++second) {
    for (const auto& [name, relay] : relays) request_join(connect_peer(name), {.ticket = ticket});
    network.run_for(400ms);
    playing_count = 0;
    for (const auto& viewer : std::span(viewers).last(2)) {
      playing_count += is_playing(*viewer);
      viewer->close_connection();
    }
  }
  ASSERT_GT(playing_count, 0);
  VOXCAST_EXPECT_FAILURE("S4", [&] { EXPECT_EQ(playing_count, 1); });
}

TEST_F(AccessLimitsTest, ARevokedTicketGetsNoDirectoryAndKeepsNoConnection) {
  const std::string ticket = issue_ticket();
  start_cluster(1, 2);
  ASSERT_TRUE(logs["relay-0"]->merge_batch(sign_run(1, {make_revocation(ticket)})[0]));
  std::set<MessageType> received_types;
  network.should_drop = [&](const NodeRecord&, const NodeRecord& destination, ByteSpan message) {
    if (destination.role == Role::Viewer && !message.empty())
      received_types.insert(get_message_type(message));
    return false;
  };
  TestViewer& viewer = connect_peer("relay-0");
  for (int attempt = 0; attempt < 6; ++attempt)
    EXPECT_EQ(request_join(viewer, {.ticket = ticket}), JoinResult::TicketRevoked);
  network.run_for(6s);
  EXPECT_EQ(received_types, std::set{MessageType::JoinResponse});
  EXPECT_EQ(viewer.host.get_connection_count(), 0U);
}

TEST_F(AccessLimitsTest, ARelaysKeyCannotEndTheSessionOfAnotherRelaysViewer) {
  start_cluster(1, 1);
  const std::string ticket = issue_ticket();
  TestViewer& viewer = join_viewer("relay-0", {.ticket = ticket});
  ASSERT_TRUE(is_playing(viewer));
  // No viewer has presented the ticket to this relay.
  connect_peer("relay-0", Role::Relay)
      .send_message(SeatReport{{{.key = {ticket, 7},
                                 .claim_time = get_cluster_time(),
                                 .receive_time = get_cluster_time() + 1s}}});
  network.run_for(3s);
  VOXCAST_EXPECT_FAILURE("S9", [&] { EXPECT_NE(viewer.denial_cause, JoinResult::TicketInUse); });
}

TEST_F(AccessLimitsTest, TheResumeKeyCannotTakeTheSeatOfAnUnseenTicket) {
  start_cluster(1, 1);
  const std::string ticket = issue_ticket();
  TestViewer& viewer = join_viewer("relay-0", {.ticket = ticket});
  ASSERT_TRUE(is_playing(viewer));
  const ClusterTime now = get_cluster_time();
  const ResumeGrant forged_grant{{ticket, {"*"}}, 7, now, now, now + 1h};
  request_join(connect_peer("relay-0"),
               {.resume_token = verifier.issue_resume_token(forged_grant)});
  network.run_for(3s);
  VOXCAST_EXPECT_FAILURE("S9", [&] { EXPECT_NE(viewer.denial_cause, JoinResult::TicketInUse); });
}

TEST_F(AccessLimitsTest, AnEmptyRelayAdmitsAViewerAfterManySessionsExpired) {
  admission.max_viewer_count = 8;
  start_cluster(1, 1);
  for (const int viewer_count : {4, 1}) {
    for (int index = 0; index < viewer_count; ++index)
      add_viewer("relay-0").host.set_handler(nullptr);
    network.run_for(1min);
  }
  ASSERT_EQ(relays["relay-0"]->get_status().admission.viewer_count, 0U);
  const JoinResult result = request_join(connect_peer("relay-0"), {.ticket = issue_ticket()});
  ASSERT_TRUE(result == JoinResult::Admitted || result == JoinResult::Full);
  VOXCAST_EXPECT_FAILURE("W7", [&] { EXPECT_EQ(result, JoinResult::Admitted); });
}

}  // namespace
}  // namespace voxcast
