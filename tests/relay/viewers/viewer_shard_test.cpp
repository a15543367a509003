#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

class ViewerShardTest : public RelayClusterFixture {
 protected:
  JoinResult join_relay(const NodeName& relay_name, const JoinRequest& request) {
    return request_join(connect_peer(relay_name), request);
  }
  RelayStatus get_relay_status() { return relays["relay-0"]->get_status(); }
};

TEST_F(ViewerShardTest, JoinGivesAFrameTheClockAndTheDirectoryInOneRoundTrip) {
  start_cluster(1, 2, 1);
  EXPECT_EQ(join_relay("relay-0", {.is_standby = true, .ticket = issue_ticket()}),
            JoinResult::Standby);
  network.run_for(100ms);
  EXPECT_EQ(viewers[0]->message_counts[MessageType::Media], 0);

  const TestViewer& viewer = add_viewer("relay-0", "");
  EXPECT_EQ(viewer.frames.size(), 1U);
  EXPECT_EQ(viewer.response->stage, "main");
  EXPECT_EQ(viewer.response->clock->cluster_time, get_cluster_time() - 2ms);
  ASSERT_EQ(viewer.relay_list.other_relays.size(), 2U);
  EXPECT_EQ(viewer.relay_list.other_relays[0].name, "relay-1");
  EXPECT_EQ(viewer.relay_list.other_relays[1].region, "far");
  EXPECT_EQ(viewer.stage_list.stages, (std::vector<StageListEntry>{{"main", StageState::Live}}));
}

TEST_F(ViewerShardTest, PongNamesTheNewestFrameUntilItExpires) {
  start_cluster(1, 1);
  TestViewer& viewer = add_viewer("relay-0");
  network.run_for(1s);
  kill_node("encoder-0");
  network.run_for(100ms);
  viewer.send_message(ClockPing{});
  network.run_for(10ms);
  EXPECT_EQ(viewer.status.newest_capture_time, viewer.frames.rbegin()->first);
  network.run_for(max_frame_age);
  viewer.send_message(ClockPing{});
  network.run_for(10ms);
  EXPECT_FALSE(viewer.status.newest_capture_time);
}

TEST_F(ViewerShardTest, ServesEveryLayerToMoreViewersThanOneBatch) {
  start_cluster(1, 1);
  for (int index = 0; index < 40; ++index) add_viewer("relay-0");
  network.run_for(1s);
  const auto newest_complete_frame = std::next(viewers[0]->frames.rbegin());
  for (const auto& viewer : viewers) {
    const TestViewer::Frame& frame = viewer->frames.at(newest_complete_frame->first);
    EXPECT_EQ(frame.layer_count, full_layer_count);
    EXPECT_EQ(frame.arrival_time, newest_complete_frame->second.arrival_time);
  }
}

TEST_F(ViewerShardTest, RefusesInvalidRequests) {
  start_cluster(1, 1);
  add_viewer("relay-0");
  EXPECT_EQ(join_relay("relay-0", {}), JoinResult::TicketMalformed);
  EXPECT_EQ(join_relay("relay-0", {.ticket = "unknown"}), JoinResult::InvalidTicket);
  EXPECT_EQ(join_relay("relay-0", {.resume_token = issue_ticket()}), JoinResult::InvalidTicket);
  EXPECT_EQ(join_relay("relay-0", {.stage = "main", .ticket = issue_ticket({"side"})}),
            JoinResult::StageNotAllowed);
  EXPECT_EQ(join_relay("relay-0", {.ticket = issue_ticket({"side"})}), JoinResult::UnknownStage);
  EXPECT_EQ(join_relay("relay-0", {.version = protocol_version + 1, .ticket = issue_ticket()}),
            JoinResult::UnsupportedVersion);
  network.run_for(1s);
  for (std::size_t index = 1; index < viewers.size(); ++index) {
    EXPECT_EQ(viewers[index]->message_counts[MessageType::Media], 0);
  }
}

TEST_F(ViewerShardTest, LimitsAndClosesAnUnauthenticatedConnection) {
  start_cluster(1, 1);
  TestViewer& viewer = connect_peer("relay-0");
  for (int attempt = 0; attempt < 20; ++attempt) request_join(viewer, {.ticket = "unknown"});
  viewer.send_message(DirectoryRequest{});
  network.run_for(6s);
  EXPECT_EQ(verifier.verification_count, 4);
  EXPECT_EQ(viewer.message_counts, (std::map<MessageType, int>{{MessageType::JoinResponse, 20}}));
  EXPECT_TRUE(viewer.is_closed);
}

TEST_F(ViewerShardTest, SwitchesOnlyToAnAllowedStage) {
  membership.stages = {{.name = "main"}, {.name = "private"}, {.name = "side"}};
  start_cluster(6, 1);
  TestViewer& viewer = connect_peer("relay-0");
  request_join(viewer, {.ticket = issue_ticket({"main", "side"})});
  network.run_for(500ms);
  EXPECT_EQ(viewer.stage_list.total_count, 2);
  const StreamId main_stream_id = viewer.frames.rbegin()->second.stream_id;
  viewer.frames.clear();
  EXPECT_EQ(request_join(viewer, {.stage = "private"}), JoinResult::StageNotAllowed);
  EXPECT_EQ(request_join(viewer, {.stage = "side"}), JoinResult::Admitted);
  viewer.send_message(JoinRequest{.request_id = 1, .stage = "main"});  // Reordered.
  network.run_for(500ms);
  EXPECT_GE(viewer.frames.size(), 15U);
  EXPECT_NE(viewer.frames.rbegin()->second.stream_id, main_stream_id);
  EXPECT_EQ(get_relay_status().admission.viewer_count, 1U);
}

TEST_F(ViewerShardTest, OnlyAnAdmittedViewerUsesTheReserveEvenAfterItsTicketExpires) {
  admission.egress_mbps = 2.5;
  start_cluster(1, 2);
  add_viewer("relay-0");
  const std::string resume_token = add_viewer("relay-1").response->resume_token;

  TestViewer& newcomer = connect_peer("relay-0");
  EXPECT_EQ(request_join(newcomer, {.is_standby = true, .ticket = issue_ticket()}),
            JoinResult::Standby);
  EXPECT_EQ(newcomer.response->resume_token, "");
  EXPECT_EQ(request_join(newcomer, {}), JoinResult::Full);
  EXPECT_GT(newcomer.response->retry_delay, 0s);

  verifier.tickets.clear();
  EXPECT_EQ(join_relay("relay-0", {.resume_token = resume_token}), JoinResult::Admitted);
}

TEST_F(ViewerShardTest, RestartedRelayWithholdsTheReserveThatIsInUseElsewhere) {
  admission.max_viewer_count = 2;
  start_cluster(1, 4);
  const NodeName failed_name = get_ranked_name(Role::Relay, 3);
  const std::string resume_token = add_viewer(failed_name).response->resume_token;
  for (int index = 0; index < 3; ++index) add_viewer(get_ranked_name(Role::Relay, index));
  kill_node(failed_name);
  EXPECT_EQ(join_relay(get_ranked_name(Role::Relay, 2), {.resume_token = resume_token}),
            JoinResult::Admitted);
  TestViewer& moved_viewer = *viewers.back();
  network.run_for(1s);

  start_node(failed_name);
  for (int attempt = 0; attempt < 100; ++attempt) {
    ASSERT_TRUE(is_refusal(join_relay(failed_name, {.ticket = issue_ticket()})));
    network.run_for(attempt * 1ms);
  }
  moved_viewer.close_connection();
  network.run_for(6s);
  EXPECT_EQ(join_relay(failed_name, {.ticket = issue_ticket()}), JoinResult::Admitted);
}

TEST_F(ViewerShardTest, FullRelayRedirectsOnlyWhileAnotherHasCapacity) {
  admission.max_viewer_count = 2;
  start_cluster(1, 2);
  TestViewer& newcomer = connect_peer("relay-0");
  for (const NodeName filled_relay : {"relay-0", "relay-1"}) {
    add_viewer(filled_relay);
    network.run_for(2s);
    EXPECT_EQ(request_join(newcomer, {.ticket = issue_ticket()}), JoinResult::Full);
    EXPECT_EQ(newcomer.response->redirect.has_value(), filled_relay == "relay-0");
  }
}

TEST_F(ViewerShardTest, StageThatFitsNoRelayDoesNotMakeTheClusterFull) {
  admission.max_viewer_count = 2;
  start_cluster(1, 2);
  membership.stages.push_back({.name = "side", .base_layer_cap_mbps = 2 * admission.egress_mbps});
  broadcast_membership();
  add_viewer("relay-0");
  network.run_for(4s);
  TestViewer& newcomer = connect_peer("relay-0");
  EXPECT_EQ(request_join(newcomer, {.stage = "main", .ticket = issue_ticket()}), JoinResult::Full);
  EXPECT_TRUE(newcomer.response->redirect);
}

class CpuRedirectTest : public ViewerShardTest {
 protected:
  // Without frames, a thread assumes that it can serve 500 viewers.
  int count_viewers_before_redirect(int relay_count) {
    admission.egress_mbps = 100'000;
    admission.max_viewer_count = 10'000;
    start_cluster(1, relay_count);
    kill_node("encoder-0");
    int count = 0;
    while (count < 250 && join_relay("relay-0", {.allows_redirect = true,
                                                 .ticket = issue_ticket()}) == JoinResult::Admitted)
      ++count;
    return count;
  }
};

TEST_F(CpuRedirectTest, RelayRedirectsOnceItsCpuWouldNotCarryAHeavierScene) {
  EXPECT_NEAR(count_viewers_before_redirect(3), 200, 5);
  EXPECT_EQ(viewers.back()->response->result, JoinResult::Redirected);
  EXPECT_EQ(request_join(*viewers.back(), {.ticket = issue_ticket()}), JoinResult::Admitted);
}

TEST_F(CpuRedirectTest, OneOfTwoRelaysDoesNotRedirectForItsCpu) {
  EXPECT_EQ(count_viewers_before_redirect(2), 250);
}

TEST_F(ViewerShardTest, RestartedFarRelayAsksForAShortWaitAndServesSoon) {
  start_cluster(1, 0, 1);
  const std::string resume_token = add_viewer("relay-0").response->resume_token;
  kill_node("relay-0");
  start_node("relay-0");
  TestViewer& viewer = connect_peer("relay-0");
  EXPECT_EQ(request_join(viewer, {.resume_token = resume_token}), JoinResult::Unavailable);
  EXPECT_LE(viewer.response->retry_delay, 125ms);
  network.run_for(4 * 80ms);  // A handshake and three clock samples.
  EXPECT_EQ(request_join(viewer, {.resume_token = resume_token}), JoinResult::Admitted);
  network.run_for(81ms);
  EXPECT_FALSE(viewer.frames.empty());
}

TEST_F(ViewerShardTest, RefusesAnExpiredResumeToken) {
  start_cluster(1, 1);
  const std::string token = verifier.issue_resume_token(
      {{"id", {"*"}}, 1, get_cluster_time() - JoinPolicy::resume_token_lifetime});
  EXPECT_EQ(join_relay("relay-0", {.resume_token = token}), JoinResult::InvalidTicket);
}

TEST_F(ViewerShardTest, ReconnectingViewerReplacesItsSession) {
  start_cluster(1, 1);
  const std::string ticket = issue_ticket();
  EXPECT_EQ(join_relay("relay-0", {.ticket = ticket}), JoinResult::Admitted);
  EXPECT_EQ(join_relay("relay-0", {.resume_token = viewers[0]->response->resume_token}),
            JoinResult::Admitted);
  network.run_for(200ms);
  EXPECT_TRUE(viewers[0]->is_closed);
  EXPECT_EQ(get_relay_status().stages[0].audience.viewer_count, 1U);
}

TEST_F(ViewerShardTest, RefusesAFifthConcurrentSessionOfATicketButLetsAViewerReconnect) {
  start_cluster(1, 1);
  const std::string ticket = issue_ticket();
  for (int index = 0; index < 4; ++index)
    EXPECT_EQ(join_relay("relay-0", {.ticket = ticket}), JoinResult::Admitted);
  EXPECT_EQ(join_relay("relay-0", {.ticket = ticket}), JoinResult::SessionLimit);
  EXPECT_EQ(join_relay("relay-0", {.resume_token = viewers[3]->response->resume_token}),
            JoinResult::Admitted);
  network.run_for(3s);
  EXPECT_FALSE(viewers.back()->is_closed);
  EXPECT_EQ(get_relay_status().stages[0].audience.viewer_count, 1U);
}

TEST_F(ViewerShardTest, KeepsSendingToASilentViewerThenReleasesIt) {
  start_cluster(1, 1);
  const TestViewer& viewer = add_viewer("relay-0");
  wait_until_stable(1s);
  network.should_drop = [](const NodeRecord& source, const NodeRecord&, ByteSpan) {
    return source.role == Role::Viewer;
  };
  network.run_for(10s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 40);
  network.run_for(6s);
  EXPECT_EQ(get_relay_status().admission.viewer_count, 0U);
}

TEST_F(ViewerShardTest, RateLimitsEachSessionSeparately) {
  start_cluster(1, 1);
  TestViewer& noisy = add_viewer("relay-0");
  TestViewer& quiet = add_viewer("relay-0");
  for (int index = 0; index < 1000; ++index) noisy.send_message(ClockPing{});
  quiet.send_message(ClockPing{});
  network.run_for(10ms);
  EXPECT_LE(noisy.message_counts[MessageType::ClockPong], 100);
  EXPECT_EQ(quiet.message_counts[MessageType::ClockPong], 1);
  const std::uint64_t control_count = 1000 - noisy.message_counts[MessageType::ClockPong];
  for (int index = 0; index < 1000; ++index)
    noisy.send_bytes({static_cast<std::uint8_t>(MessageType::MediaFeedback)});
  network.run_for(200ms);
  EXPECT_GE(get_relay_status().sessions.rate_limited_message_count, control_count + 500);
}

TEST_F(ViewerShardTest, RepeatedJoinsDoNotMultiplyAViewersTraffic) {
  start_cluster(1, 1);
  TestViewer& steady = add_viewer("relay-0");
  TestViewer& resuming = add_viewer("relay-0");
  TestViewer& switching = add_viewer("relay-0");
  for (int index = 0; index < 400; ++index) {
    resuming.send_join({.is_standby = index % 2 == 0,
                        .resume_point = ResumePoint{get_cluster_time() - 1s, max_layer_count}});
    switching.send_join({.stage = "main"});
    network.run_for(10ms);
  }
  const int steady_count = steady.message_counts[MessageType::Media];
  for (TestViewer* viewer : {&resuming, &switching}) {
    EXPECT_LT(viewer->message_counts[MessageType::Media], steady_count);
    viewer->frames.clear();
  }
  network.run_for(1s);
  EXPECT_GE(resuming.frames.size(), 27U);
  EXPECT_GE(switching.frames.size(), 27U);
}

TEST_F(ViewerShardTest, DrainKeepsServingUntilTheViewerHasMoved) {
  start_cluster(1, 2);
  TestViewer& viewer = add_viewer("relay-0");
  wait_until_stable(1s);
  relays["relay-0"]->start_drain(viewer.host.get_time());
  EXPECT_EQ(join_relay("relay-0", {.ticket = issue_ticket()}), JoinResult::Unavailable);
  EXPECT_TRUE(viewer.status.is_draining);
  network.run_for(1s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 40);
  EXPECT_FALSE(relays["relay-0"]->is_drained());
  EXPECT_EQ(request_join(viewer, {.is_standby = true}), JoinResult::Standby);
  EXPECT_TRUE(relays["relay-0"]->is_drained());
}

TEST_F(ViewerShardTest, LowersDetailEvenlyToFitTheEgress) {
  admission.egress_mbps = 20;
  fine_layer_size = 8000;
  start_cluster(1, 1);
  for (int index = 0; index < 4; ++index) add_viewer("relay-0");
  wait_until_stable(2s);
  const std::size_t initial_size = network.get_host("relay-0").sent_size;
  network.run_for(2s);
  EXPECT_LE(network.get_host("relay-0").sent_size - initial_size, 2 * 20e6 / 8);
  for (const auto& viewer : viewers) {
    EXPECT_NEAR(viewer->compute_mean_layer_count(), 3, 0.4);
    EXPECT_LT(viewer->compute_max_freeze_ms(), 40);
  }
  EXPECT_TRUE(get_relay_status().load.is_overloaded());
}

TEST_F(ViewerShardTest, LoadIsProportionalToTheViewersUntilDetailIsShed) {
  admission.egress_mbps = 30;
  fine_layer_size = 8000;
  start_cluster(1, 1);
  for (int viewer_count = 1; viewer_count <= 3; ++viewer_count) {
    add_viewer("relay-0");
    network.run_for(3s);
    const RelayLoad load = get_relay_status().load;
    EXPECT_NEAR(load.get_ratio(), 0.225 * viewer_count, 0.05);
    EXPECT_EQ(load.get_level(), OverloadLevel::Normal);
    EXPECT_NEAR(viewers[0]->status.load.percent, load.percent, 2);
  }
}

TEST_F(ViewerShardTest, TrialGetsDetailOnlyAfterItsPromotion) {
  start_cluster(1, 1);
  TestViewer& viewer = connect_peer("relay-0");
  ASSERT_EQ(request_join(viewer, {.is_trial = true, .ticket = issue_ticket()}),
            JoinResult::Admitted);
  network.run_for(1s);
  EXPECT_EQ(viewer.compute_mean_layer_count(), 1);
  viewer.send_message(JoinRequest{.request_id = 1});
  viewer.send_message(JoinRequest{.request_id = 1, .is_trial = true});  // A reordered copy.
  wait_until_stable(1s);
  network.run_for(1s);
  EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.2);
}

TEST_F(ViewerShardTest, CopyOfARefusedRequestIsNotAdmitted) {
  start_cluster(1, 1);
  TestViewer& viewer = connect_peer("relay-0");
  const JoinRequest request{.request_id = 1, .stage = "side", .ticket = issue_ticket()};
  ASSERT_EQ(request_join(viewer, request), JoinResult::UnknownStage);
  membership.stages.push_back({.name = "side"});
  broadcast_membership();
  viewer.send_message(request);
  network.run_for(200ms);
  EXPECT_EQ(viewer.response->result, JoinResult::UnknownStage);
  EXPECT_EQ(request_join(viewer, request), JoinResult::Admitted);
}

TEST_F(ViewerShardTest, ReportsWhatViewersDisplay) {
  start_cluster(1, 1);
  add_viewer("relay-0").send_message(
      PlaybackReport{.layer_count = 3, .frame_age = 120ms, .freeze_count = 2});
  network.run_for(1s);
  const AudienceStatus audience = get_relay_status().stages[0].audience;
  EXPECT_EQ(audience.viewer_count_by_layer_count[3], 1U);
  EXPECT_EQ(audience.max_frame_age, 120ms);
  EXPECT_EQ(audience.freeze_count, 2U);
}

TEST_F(ViewerShardTest, ReportsNoDisplayedFrameDuringAHold) {
  start_cluster(1, 1);
  add_viewer("relay-0").send_message(PlaybackReport{.layer_count = 3, .frame_age = 120ms});
  network.run_for(1s);
  membership.stages[0].state = StageState::Hold;
  membership.stages[0].state_change_time += 1s;
  broadcast_membership();
  network.run_for(1s);
  const AudienceStatus audience = get_relay_status().stages[0].audience;
  EXPECT_EQ(audience.viewer_count_by_layer_count[0], 1U);
  EXPECT_EQ(audience.max_frame_age, 0ms);
}

}  // namespace
}  // namespace voxcast
