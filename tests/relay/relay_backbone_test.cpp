#include <ranges>

#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

class RelayBackboneTest : public RelayClusterFixture {
 protected:
  // Returns how many media packets a peer gets for a subscription.
  int count_subscribed_packets(TestViewer& peer, std::uint32_t fallback_priority = 0) {
    peer.send_message(SubscribeRequest{
        .stage = "main", .level = SubscriptionLevel::Base, .fallback_priority = fallback_priority});
    network.run_for(5ms);
    peer.message_counts.clear();
    network.run_for(200ms);
    return peer.message_counts[MessageType::Media];
  }

  int count_carrying_relays(std::size_t stage_index, SubscriptionLevel level) {
    return static_cast<int>(std::ranges::count_if(relays, [&](const auto& entry) {
      return entry.second->get_status().stages[stage_index].subscriber.level >= level;
    }));
  }
};

TEST_F(RelayBackboneTest, CarriesAStageOnlyAboveItsViewers) {
  membership.stages.push_back({.name = "side"});
  start_cluster(4, 10);
  EXPECT_EQ(count_carrying_relays(0, SubscriptionLevel::Base), 0);
  TestViewer& viewer = add_viewer(get_ranked_name(Role::Relay, 9));
  network.run_for(10ms);
  EXPECT_FALSE(viewer.frames.empty());
  wait_until_stable();
  EXPECT_EQ(count_carrying_relays(0, SubscriptionLevel::AllLayers), 2);
  EXPECT_EQ(count_carrying_relays(0, SubscriptionLevel::Base), 3);
  EXPECT_EQ(count_carrying_relays(1, SubscriptionLevel::Base), 0);
  viewer.close_connection();
  network.run_for(5s);
  EXPECT_EQ(count_carrying_relays(0, SubscriptionLevel::Base), 0);
}

TEST_F(RelayBackboneTest, CarriesEachOfEightStagesExactlyOnThePathsToItsViewers) {
  for (int index = 1; index < 8; ++index)
    membership.stages.push_back({.name = "side-" + std::to_string(index)});
  start_cluster(4, 14);
  std::set<std::pair<NodeName, StageName>> expected;
  for (int index = 0; index < 6; ++index) {
    const StageName& stage = membership.stages[index].name;
    std::vector<NodeName> names = {"relay-" + std::to_string(index)};
    add_viewer(names[0], stage);
    while (!names.empty()) {
      const NodeName name = names.back();
      names.pop_back();
      if (!relays.contains(name)) continue;
      expected.emplace(name, stage);
      const auto candidates = compute_upstream_candidates(membership, stage, name);
      names.insert(names.end(), {candidates[0].name, candidates[1].name});
    }
  }
  network.run_for(500ms);
  std::set<std::pair<NodeName, StageName>> carried;
  for (const auto& [name, relay] : relays) {
    for (const RelayStageStatus& stage : relay->get_status().stages) {
      if (stage.subscriber.frame_count > 0) carried.emplace(name, stage.name);
    }
  }
  EXPECT_EQ(carried, expected);
}

TEST_F(RelayBackboneTest, LosesNoFrameWhenEveryFirstParentDies) {
  start_cluster(2, 30);
  std::set<NodeName> first_parents;
  for (const auto& [name, relay] : relays) first_parents.insert(get_parent_name(name));
  std::erase_if(first_parents, [&](const NodeName& name) { return encoders.contains(name); });
  for (const auto& [name, relay] : relays) {
    if (!first_parents.contains(name)) add_viewer(name);
  }
  wait_until_stable(500ms);
  for (const NodeName& name : first_parents) kill_node(name);
  network.run_for(1s);
  for (const auto& viewer : viewers) EXPECT_LT(viewer->compute_max_freeze_ms(), 67);
}

TEST_F(RelayBackboneTest, ReachesAThirdParentSoonAfterBothDie) {
  start_cluster(2, 12);
  const NodeName leaf = get_ranked_name(Role::Relay, 11);
  const TestViewer& viewer = add_viewer(leaf);
  wait_until_stable(1s);
  const auto candidates = compute_upstream_candidates(membership, "main", leaf);
  for (const int slot : {0, 1}) kill_node(candidates[slot].name);
  network.run_for(1s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 140);
}

TEST_F(RelayBackboneTest, FarRegionReplacesBothRootsInOneRoundTrip) {
  start_cluster(2, 0, 12);
  network.run_for(2s);
  for (int index = 2; index < 12; ++index) add_viewer(get_ranked_name(Role::Relay, index));
  wait_until_stable(1s);
  for (int index = 0; index < 2; ++index) kill_node(get_ranked_name(Role::Relay, index));
  network.run_for(2s);
  for (const auto& viewer : viewers) EXPECT_LT(viewer->compute_max_freeze_ms(), 220);
}

TEST_F(RelayBackboneTest, BoundsEncoderFanOutWhenBothRootsDie) {
  start_cluster(2, 16);
  for (int index = 2; index < 16; ++index) add_viewer(get_ranked_name(Role::Relay, index));
  wait_until_stable(1s);
  for (const auto& [name, encoder] : encoders) {
    EXPECT_EQ(encoder->get_status().stages[0].subscribers.size(), roots_per_region);
  }
  for (int index = 0; index < 2; ++index) kill_node(get_ranked_name(Role::Relay, index));
  network.run_for(4s);
  for (const auto& viewer : viewers) EXPECT_LT(viewer->compute_max_freeze_ms(), 500);
  for (const auto& [name, encoder] : encoders) {
    EXPECT_LE(encoder->get_status().stages[0].subscribers.size(), roots_per_region);
  }
}

class MassFailureTest : public RelayBackboneTest, public testing::WithParamInterface<int> {};

TEST_P(MassFailureTest, SlowTreeRepairsOnceAfterHalfOfTheRelaysDie) {
  start_cluster(2, 0, 60);
  network.run_for(2s);
  std::vector<const NodeRecord*> nodes = rank_nodes(membership, Role::Relay, "main");
  Random(GetParam()).shuffle_range(std::span(nodes).subspan(roots_per_region));
  for (const NodeRecord* node : std::span(nodes).last(30)) add_viewer(node->name);
  wait_until_stable(1s);
  for (const NodeRecord* node : std::span(nodes).first(30)) kill_node(node->name);
  for (const double max_freeze_ms : {1200, 100}) {
    network.run_for(1500ms);
    for (const auto& viewer : viewers) {
      ASSERT_LT(viewer->compute_max_freeze_ms(), max_freeze_ms);
      viewer->clear_history();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MassFailureTest, testing::Range(0, 3));

TEST_F(RelayBackboneTest, ShedsLayersAndRefusesOnlyNewViewersWhileItsLoopIsSaturated) {
  start_cluster(2, 1);
  fine_layer_size = 10'000;
  TestViewer& viewer = add_viewer("relay-0");
  const std::string resume_token = add_viewer("relay-0").response->resume_token;
  wait_until_stable();
  network.get_host("relay-0").report_busy_for(2s);
  wait_until_stable(300ms);
  const auto& encoder = network.get_host(get_parent_name("relay-0"));
  const std::size_t earlier_sent_size = encoder.sent_size;
  network.run_for(1s);
  EXPECT_LT(encoder.sent_size - earlier_sent_size, fine_layer_size);
  EXPECT_EQ(viewer.compute_mean_layer_count(), 1);
  EXPECT_GE(viewer.frames.size(), 20U);
  EXPECT_TRUE(viewer.status.load.is_overloaded());
  EXPECT_TRUE(relays["relay-0"]->get_status().load.is_overloaded());
  EXPECT_EQ(request_join(connect_peer("relay-0"), {.ticket = issue_ticket()}), JoinResult::Full);
  EXPECT_EQ(request_join(connect_peer("relay-0"), {.resume_token = resume_token}),
            JoinResult::Admitted);
  wait_until_stable(6s);
  network.run_for(1s);
  EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.2);
}

TEST_F(RelayBackboneTest, ForwardsEveryLayerWhileItShedsSomeForItsOwnViewers) {
  full_layer_count = 12;
  start_cluster(1, 3);
  const NodeName leaf = get_ranked_name(Role::Relay, 2);
  TestViewer& leaf_viewer = add_viewer(leaf);
  wait_until_stable();
  const NodeName parent = get_parent_name(leaf);
  TestViewer& parent_viewer = add_viewer(parent);
  wait_until_stable();
  // The second parent must not supply the layers.
  for (const std::size_t index : {0, 1}) {
    network.get_host(get_ranked_name(Role::Relay, index)).report_busy_for(150ms);
  }
  network.run_for(400ms);
  const auto count_fewest_layers = [](const TestViewer& viewer) {
    const auto frames =
        viewer.frames | std::views::values | std::views::take(viewer.frames.size() - 1);
    return std::ranges::min(frames, {}, &TestViewer::Frame::layer_count).layer_count;
  };
  EXPECT_LT(count_fewest_layers(parent_viewer), full_layer_count);
  EXPECT_EQ(count_fewest_layers(leaf_viewer), full_layer_count);
}

TEST_F(RelayBackboneTest, TreeCarriesOnlyTheLayersThatTheEgressCanUse) {
  admission = {.egress_mbps = 3};
  full_layer_count = 12;
  fine_layer_size = 4000;
  start_cluster(1, 3);
  const NodeName leaf = get_ranked_name(Role::Relay, 2);
  const TestViewer& viewer = add_viewer(leaf);
  wait_until_stable(5s);
  const auto count_encoder_layers = [&] {
    const std::size_t earlier_size = network.get_host("encoder-0").sent_size;
    network.run_for(30 * frame_interval);
    return (network.get_host("encoder-0").sent_size - earlier_size) / (30 * fine_layer_size) + 1;
  };
  EXPECT_LE(count_encoder_layers(), 6U);
  EXPECT_GE(viewer.compute_mean_layer_count(), 2.9);
  connect_peer(leaf, Role::Archive)
      .send_message(SubscribeRequest{.stage = "main", .level = SubscriptionLevel::AllLayers});
  EXPECT_GE(count_encoder_layers(), 12U);
}

TEST_F(RelayBackboneTest, ServesOnlyRelaysAndArchives) {
  start_cluster(1, 1);
  for (const char* server : {"relay-0", "encoder-0"}) {
    for (const Role role : {Role::Viewer, Role::Rig, Role::Encoder, Role::Operator}) {
      EXPECT_EQ(count_subscribed_packets(connect_peer(server, role)), 0) << get_role_name(role);
    }
    EXPECT_GT(count_subscribed_packets(connect_peer(server, Role::Archive)), 0);
  }
}

TEST_F(RelayBackboneTest, RefusesARelayOfBetterRank) {
  start_cluster(1, 1);
  std::set<bool> outcomes;
  for (int index = 0; outcomes.size() < 2; ++index) {
    const NodeName name = "other-" + std::to_string(index);
    const bool is_below = compute_rank("main", name) > compute_rank("main", "relay-0");
    if (!outcomes.insert(is_below).second) continue;
    EXPECT_EQ(count_subscribed_packets(connect_peer("relay-0", Role::Relay, name)) > 0, is_below);
  }
}

TEST_F(RelayBackboneTest, SubregionsSubscribeToTheirParentRegionAndSurviveItsLoss) {
  add_node("encoder-0", Role::Encoder);
  const std::vector<std::string> regions = {"near", "near/a", "near/b", "near/a/c"};
  for (std::size_t index = 0; index < 3 * regions.size(); ++index)
    add_node("relay-" + std::to_string(index), Role::Relay, regions[index / 3]);
  for (const NodeRecord& node : membership.nodes) start_node(node.name);
  network.run_for(3s);
  for (const NodeRecord& relay : std::span(membership.nodes).subspan(1)) add_viewer(relay.name);
  wait_until_stable();
  EXPECT_EQ(encoders["encoder-0"]->get_status().stages.at(0).subscribers.size(), roots_per_region);
  network.run_for(1s);
  for (const auto& viewer : viewers) EXPECT_GT(viewer->compute_mean_layer_count(), 3.8);

  for (const char* name : {"relay-0", "relay-1", "relay-2"}) kill_node(name);
  network.run_for(4s);
  for (std::size_t index = 3; index < viewers.size(); ++index)
    EXPECT_LT(viewers[index]->compute_max_freeze_ms(), 1000) << index;
}

TEST_F(RelayBackboneTest, SubregionsOfAFailedRegionSubscribeToItsParentAndNotToTheEncoder) {
  add_node("encoder-0", Role::Encoder);
  const std::vector<std::string> regions = {"near", "near/a", "near/a/b", "near/a/c", "near/a/d"};
  for (std::size_t index = 0; index < 2 * regions.size(); ++index)
    add_node("relay-" + std::to_string(index), Role::Relay, regions[index / 2]);
  for (const NodeRecord& node : membership.nodes) start_node(node.name);
  network.run_for(3s);
  for (const NodeRecord& relay : std::span(membership.nodes).subspan(5)) add_viewer(relay.name);
  wait_until_stable();

  for (const char* name : {"relay-2", "relay-3"}) kill_node(name);
  network.run_for(4s);
  EXPECT_EQ(encoders["encoder-0"]->get_status().stages.at(0).subscribers.size(), roots_per_region);
  for (const auto& viewer : viewers) {
    EXPECT_LT(viewer->compute_max_freeze_ms(), 1000);
    EXPECT_GT(viewer->compute_mean_layer_count(), 3.5);
  }
}

TEST_F(RelayBackboneTest, KeepsTheBestFallbackSubscribers) {
  start_cluster(1, 1);
  TestViewer& displaced = connect_peer("encoder-0", Role::Relay);
  EXPECT_GT(count_subscribed_packets(displaced, 5), 0);
  EXPECT_GT(count_subscribed_packets(connect_peer("encoder-0", Role::Relay), 4), 0);
  EXPECT_EQ(count_subscribed_packets(connect_peer("encoder-0", Role::Relay), 6), 0);
  EXPECT_GT(count_subscribed_packets(connect_peer("encoder-0", Role::Relay), 3), 0);
  EXPECT_GT(count_subscribed_packets(displaced, 5), 0) << "until it has moved";
  displaced.send_message(SubscribeRequest{.stage = "main"});
  EXPECT_EQ(count_subscribed_packets(displaced, 5), 0);
}

TEST_F(RelayBackboneTest, NoOffAirFrameReachesTheAudienceOfAStaleRelay) {
  start_cluster(1, 3);
  const NodeName leaf = get_ranked_name(Role::Relay, 2);
  const TestViewer& fan = add_viewer(leaf);
  const TestViewer& crew = add_viewer(leaf, "main", true);
  network.run_for(1s);

  network.should_drop = [](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    return get_message_type(message) == MessageType::PublisherStatus;
  };
  const ClusterTime hold_time = set_stage_state(StageState::Hold, "encoder-0");
  network.run_for(500ms);
  network.heal_partitions();
  network.run_for(2s);
  EXPECT_EQ(fan.status.stage_state, StageState::Hold);
  EXPECT_FALSE(fan.status.is_media_allowed);
  EXPECT_GT(crew.frames.rbegin()->first, hold_time + 2s);
  const TestViewer& late_fan = add_viewer(leaf);

  const ClusterTime live_time = set_stage_state(StageState::Live, "encoder-0");
  network.run_for(1s);
  for (const TestViewer* viewer : {&fan, &late_fan}) {
    const auto first = viewer->frames.lower_bound(hold_time);
    ASSERT_NE(first, viewer->frames.end());
    EXPECT_GE(first->first, live_time);
    EXPECT_LE(first->first, live_time + frame_interval);
  }
}

TEST_F(RelayBackboneTest, StateSpreadsFromAnyUpdatedNode) {
  start_cluster(2, 4);
  const TestViewer& crew = add_viewer(get_ranked_name(Role::Relay, 2), "main", true);
  network.run_for(1s);
  ASSERT_FALSE(crew.frames.empty());
  const ClusterTime end_time = set_stage_state(StageState::Ended, get_ranked_name(Role::Relay, 3));
  network.run_for(2s);
  EXPECT_EQ(crew.status.stage_state, StageState::Ended);
  EXPECT_LT(crew.frames.rbegin()->first, end_time + 200ms);
  for (const auto& [name, encoder] : encoders) EXPECT_TRUE(encoder->get_status().stages.empty());
}

TEST_F(RelayBackboneTest, KeepsItsSecondPathWhenItsChildNeedsOnlyTheBaseLayer) {
  start_cluster(2, 1);
  TestViewer& child = connect_peer("relay-0", Role::Archive);
  for (std::uint32_t number = 1; number <= 30; ++number) {
    child.send_message(SubscribeRequest{.sequence_number = number,
                                        .stage = "main",
                                        .level = SubscriptionLevel::AllLayers,
                                        .layer_limit = 1});
    network.run_for(200ms);
  }
  const auto upstreams = relays["relay-0"]->get_status().stages[0].subscriber.upstreams;
  EXPECT_EQ(std::ranges::count(upstreams, true, &UpstreamStatus::is_delivering), 2);
}

TEST_F(RelayBackboneTest, ReportsFramesAndViewersThatAreTooLate) {
  encoder_behaviors["encoder-0"].extra_latency = 420ms;
  start_cluster(1, 1);
  TestViewer& viewer = add_viewer("relay-0");
  viewer.send_message(PlaybackReport{.is_late = true});
  network.run_for(3s);
  const RelayStageStatus stage = relays["relay-0"]->get_status().stages[0];
  EXPECT_GT(stage.subscriber.late_frame_count, 60U);
  EXPECT_EQ(stage.audience.late_viewer_count, 1U);
  EXPECT_NEAR(to_milliseconds(viewer.status.frame_age), 460, 10);
}

TEST_F(RelayBackboneTest, AddsAndRemovesAStageLive) {
  start_cluster(2, 3);
  const TestViewer& main_viewer = add_viewer("relay-0");
  wait_until_stable(1s);
  membership.stages.push_back({.name = "side"});
  broadcast_membership();
  TestViewer& side_viewer = add_viewer("relay-0", "side");
  network.run_for(1s);
  EXPECT_GE(side_viewer.frames.size(), 28U);

  membership.stages.pop_back();
  broadcast_membership();
  network.run_for(1s);
  EXPECT_EQ(side_viewer.status.stage_state, StageState::Ended);
  EXPECT_EQ(relays["relay-0"]->get_status().admission.viewer_count, 1U);
  EXPECT_EQ(request_join(side_viewer, {.stage = "main"}), JoinResult::Admitted);
  EXPECT_LT(main_viewer.compute_max_freeze_ms(), 40);
}

TEST_F(RelayBackboneTest, RollingRestartCostsNoFrameOrDetail) {
  start_cluster(2, 15);
  const NodeName leaf = get_ranked_name(Role::Relay, 14);
  const TestViewer& viewer = add_viewer(leaf);
  wait_until_stable();
  const NodeName parent = get_parent_name(leaf);
  for (const NodeName& name :
       {get_ranked_name(Role::Encoder, 0), get_ranked_name(Role::Encoder, 1),
        get_ranked_name(Role::Relay, 0), get_ranked_name(Role::Relay, 1), parent}) {
    const auto drain_node = [&](auto& node) {
      node.start_drain(network.get_host(name).get_time());
      for (int step = 0; step < 200 && !node.is_drained(); ++step) network.run_for(10ms);
      EXPECT_TRUE(node.is_drained()) << name;
    };
    relays.contains(name) ? drain_node(*relays[name]) : drain_node(*encoders[name]);
    kill_node(name);
    network.run_for(200ms);
    start_node(name);
    network.run_for(500ms);
  }
  EXPECT_LT(viewer.compute_max_freeze_ms(), 50);
  EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.05);
}

}  // namespace
}  // namespace voxcast
