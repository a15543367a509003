#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

// One frame interval, the overdue delay, and the difference between two paths.
constexpr double max_failover_freeze_ms = 80;

class StageSubscriberTest : public RelayClusterFixture {
 protected:
  // Returns a viewer on the worst-ranked relay, which is in the deepest tier.
  TestViewer& start_show(int encoder_count, int relay_count) {
    start_cluster(encoder_count, relay_count);
    leaf_name = get_ranked_name(Role::Relay, relay_count - 1);
    TestViewer& viewer = add_viewer(leaf_name);
    wait_until_stable();
    return viewer;
  }

  void expect_full_detail(TestViewer& viewer) {
    viewer.clear_history();
    network.run_for(1s);
    EXPECT_LT(viewer.compute_max_freeze_ms(), 45);
    EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.2);
  }

  NodeName leaf_name;
};

enum class Fault { Crash, Pause, InboundCut, OutboundCut, Slowdown };

class UpstreamFaultTest : public StageSubscriberTest,
                          public testing::WithParamInterface<std::tuple<Fault, int>> {
 protected:
  void inject_fault(Fault fault, const NodeName& name) {
    if (fault == Fault::Crash) kill_node(name);
    if (fault == Fault::Pause) network.get_host(name).pause_for(4s);
    network.should_drop = [=](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
      return (fault == Fault::InboundCut && destination.name == name) ||
             (fault == Fault::OutboundCut && source.name == name);
    };
    network.get_delay = [=](const NodeRecord& source, const NodeRecord&) {
      return fault == Fault::Slowdown && source.name == name ? 120ms : 1ms;
    };
    network.run_for(4s);
    network.heal_partitions();
    network.get_delay = VirtualNetwork::get_region_delay;
    if (fault == Fault::Crash) start_node(name);
  }
};

TEST_P(UpstreamFaultTest, LosesNoFrameAndReturnsToTheFirstParent) {
  const auto [fault, hop_count] = GetParam();
  TestViewer& viewer = start_show(3, 15);
  std::vector<NodeName> path = {leaf_name};
  for (int hop = 0; hop < hop_count; ++hop) path.push_back(get_parent_name(path.back()));
  const auto get_frame_count = [&] {
    return relays[leaf_name]->get_status().stages[0].subscriber.frame_count;
  };
  const std::uint64_t initial_frame_count = get_frame_count();

  inject_fault(fault, path.back());
  EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.3);
  network.run_for(3s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), max_failover_freeze_ms);
  EXPECT_EQ(get_frame_count() - initial_frame_count, 7U * 30);
  EXPECT_EQ(get_parent_name(path[hop_count - 1]), path.back());
  expect_full_detail(viewer);
}

// 1, 2 and 3 hops above the viewer's relay: its parent, a root and the primary encoder.
INSTANTIATE_TEST_SUITE_P(, UpstreamFaultTest,
                         testing::Combine(testing::Values(Fault::Crash, Fault::Pause,
                                                          Fault::InboundCut, Fault::OutboundCut,
                                                          Fault::Slowdown),
                                          testing::Values(1, 2, 3)));

TEST_F(StageSubscriberTest, EarlierStandbyDoesNotDisplaceThePrimary) {
  TestViewer& viewer = start_show(2, 1);
  encoder_behaviors[get_ranked_name(Role::Encoder, 0)].extra_latency = 35ms;
  network.run_for(3s);
  expect_full_detail(viewer);
  EXPECT_EQ(relays[leaf_name]->get_status().stages[0].subscriber.failover_count, 0U);
}

TEST_F(StageSubscriberTest, KeepsABusyPrimaryThatLagsAndOmitsItsTopLayer) {
  start_show(2, 1);
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  encoder_behaviors[primary] = {.has_audio = true, .extra_latency = 70ms};
  encoder_behaviors[primary].max_layer_count = full_layer_count - 1;
  network.run_for(3s);
  const RelayStatus status = relays[leaf_name]->get_status();
  for (const UpstreamStatus& upstream : status.stages[0].subscriber.upstreams)
    EXPECT_EQ(upstream.is_active, upstream.name == primary) << upstream.name;
}

TEST_F(StageSubscriberTest, StandbyCoversSlowFramesWithoutReplacingALivePrimary) {
  const TestViewer& viewer = start_show(2, 1);
  EncoderBehavior& primary = encoder_behaviors[get_ranked_name(Role::Encoder, 0)];
  primary = {.has_audio = true, .extra_latency = 150ms};
  network.run_for(2 * frame_interval);
  primary.extra_latency = {};
  network.run_for(1s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), max_failover_freeze_ms);
  EXPECT_EQ(relays[leaf_name]->get_status().stages[0].subscriber.failover_count, 0U);
}

TEST_F(StageSubscriberTest, WaitsForAPrimaryThatOftenLagsButNotOnceItIsSilent) {
  TestViewer& viewer = start_show(2, 1);
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  encoder_behaviors[primary].has_audio = true;
  for (int cycle = 0; cycle < 4; ++cycle) {
    for (const Duration lag : {25ms, 50ms, 75ms, 50ms, 25ms, 0ms}) {
      encoder_behaviors[primary].extra_latency = lag;
      network.run_for(3 * frame_interval);
    }
  }
  EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.05);
  kill_node(primary);
  network.run_for(1s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), max_failover_freeze_ms);
}

TEST_F(StageSubscriberTest, LeavesALivePrimaryOnlyIfItStaysLate) {
  const TestViewer& viewer = start_show(2, 1);
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  for (const Duration duration : {500ms, 2000ms}) {
    encoder_behaviors[primary] = {.has_audio = true};
    network.run_for(1500ms);
    ASSERT_EQ(get_parent_name(leaf_name), primary);
    encoder_behaviors[primary].extra_latency = 200ms;
    network.run_for(duration);
    EXPECT_EQ(get_parent_name(leaf_name) == primary, duration == 500ms);
  }
  EXPECT_LT(viewer.compute_max_freeze_ms(), max_failover_freeze_ms);
}

TEST_F(StageSubscriberTest, RejoinsTheEncoderOfOtherSubscribersWithoutBackoff) {
  start_show(2, 2);
  add_viewer(get_ranked_name(Role::Relay, 0));
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  for (int cut_index = 0; cut_index < 5; ++cut_index) {
    network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
      return source.name == primary && destination.name == leaf_name;
    };
    network.run_for(150ms);
    ASSERT_NE(get_parent_name(leaf_name), primary);
    network.heal_partitions();
    network.run_for(2500ms);
    ASSERT_EQ(get_parent_name(leaf_name), primary) << cut_index;
  }
}

TEST_F(StageSubscriberTest, SurvivesASecondEncoderFaultDuringRecovery) {
  const TestViewer& viewer = start_show(4, 3);
  kill_node(get_ranked_name(Role::Encoder, 0));
  network.run_for(300ms);
  kill_node(get_ranked_name(Role::Encoder, 1));
  network.run_for(2s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), max_failover_freeze_ms);
}

TEST_F(StageSubscriberTest, FindsTheLastLiveEncoderOfThePool) {
  TestViewer& viewer = start_show(40, 3);
  for (int index = 0; index < 39; ++index) kill_node(get_ranked_name(Role::Encoder, index));
  network.run_for(3s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 1500);
  expect_full_detail(viewer);
}

TEST_F(StageSubscriberTest, ReachesAnEncoderWhenEveryOtherRelayIsDead) {
  TestViewer& viewer = start_show(2, 30);
  for (int index = 0; index < 29; ++index) kill_node(get_ranked_name(Role::Relay, index));
  network.run_for(3s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 1000);
  expect_full_detail(viewer);
}

TEST_F(StageSubscriberTest, FindsAnEncoderThatReachesTheRigs) {
  const TestViewer& viewer = start_show(6, 3);
  for (int index = 0; index < 4; ++index)
    encoder_behaviors[get_ranked_name(Role::Encoder, index)].has_rigs = false;
  network.run_for(2s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 500);
}

TEST_F(StageSubscriberTest, FindsTheLastEncoderOfThePoolThatReachesTheRigs) {
  TestViewer& viewer = start_show(20, 3);
  for (int index = 0; index < 19; ++index)
    encoder_behaviors[get_ranked_name(Role::Encoder, index)].has_rigs = false;
  network.run_for(3s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 1000);
  expect_full_detail(viewer);
}

TEST_F(StageSubscriberTest, RecoversWhenEveryEncoderRestarts) {
  TestViewer& viewer = start_show(2, 15);
  for (const char* name : {"encoder-0", "encoder-1"}) kill_node(name);
  network.run_for(3s);
  for (const char* name : {"encoder-0", "encoder-1"}) start_node(name);
  network.run_for(4s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 3000 + 1300);
  expect_full_detail(viewer);
}

TEST_F(StageSubscriberTest, RootCutFromTheEncodersUsesAnotherRegion) {
  start_cluster(2, 2, 2);
  const NodeName name = get_ranked_name(Role::Relay, 3);
  const std::string region = find_node(membership, name)->region;
  TestViewer& viewer = add_viewer(name);
  wait_until_stable();
  network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
    return source.role == Role::Encoder && destination.role == Role::Relay &&
           destination.region == region;
  };
  network.run_for(3s);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 1000);
  expect_full_detail(viewer);
}

TEST_F(StageSubscriberTest, OnlyARelayWithoutAnAnsweringParentIsIsolated) {
  TestViewer& leaf_viewer = start_show(1, 15);
  kill_node("encoder-0");
  network.run_for(1s);
  EXPECT_FALSE(leaf_viewer.status.is_isolated);
  for (const NodeRecord& node : membership.nodes) {
    if (node.role == Role::Relay && node.name != leaf_name) kill_node(node.name);
  }
  network.run_for(1s);
  EXPECT_TRUE(leaf_viewer.status.is_isolated);
}

TEST_F(StageSubscriberTest, KeepsTheTreeWhileTheRigsAreOff) {
  TestViewer& viewer = start_show(2, 15);
  for (auto& [name, behavior] : encoder_behaviors) behavior.has_rigs = false;
  for (int step = 0; step < 60; ++step) {
    network.run_for(50ms);
    ASSERT_EQ(relays[leaf_name]->get_status().stages[0].subscriber.upstreams.size(), 2U);
  }
  EXPECT_TRUE(viewer.status.is_source_idle);
  for (auto& [name, behavior] : encoder_behaviors) behavior.has_rigs = true;
  network.run_for(100ms);
  expect_full_detail(viewer);
}

TEST_F(StageSubscriberTest, KeepsAPrimaryWhoseFirstFrameFollowsTheStandbys) {
  start_show(2, 1);
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  for (auto& [name, behavior] : encoder_behaviors) behavior.has_rigs = false;
  network.run_for(3s);
  encoder_behaviors[primary].extra_latency = 35ms;
  for (auto& [name, behavior] : encoder_behaviors) behavior.has_rigs = true;
  for (int step = 0; step < 30; ++step) {
    network.run_for(10ms);
    ASSERT_EQ(get_parent_name(leaf_name), primary);
  }
}

TEST_F(StageSubscriberTest, LeavesAnEncoderThatDropsFineLayers) {
  TestViewer& viewer = start_show(2, 1);
  encoder_behaviors[get_ranked_name(Role::Encoder, 0)].max_layer_count = 2;
  wait_until_stable(2500ms);
  network.run_for(10s);
  EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.05);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 45);
}

TEST_F(StageSubscriberTest, DoesNotReturnToAnEncoderThatLacksTheTopLayer) {
  full_layer_count = 12;
  TestViewer& viewer = start_show(2, 1);
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  network.get_host(primary).pause_for(300ms);
  encoder_behaviors[primary].max_layer_count = full_layer_count - 1;
  wait_until_stable(500ms);
  network.run_for(5s);
  EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.2);
}

TEST_F(StageSubscriberTest, ReturnsToThePreferredOfTwoEncodersThatOmitLayers) {
  full_layer_count = 12;
  start_show(2, 1);
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  network.get_host(primary).pause_for(300ms);
  encoder_behaviors[primary].max_layer_count = 4;
  encoder_behaviors[get_ranked_name(Role::Encoder, 1)].max_layer_count = 11;
  network.run_for(500ms);
  ASSERT_NE(get_parent_name(leaf_name), primary);
  network.run_for(5s);
  EXPECT_EQ(get_parent_name(leaf_name), primary);
}

TEST_F(StageSubscriberTest, RepairsBackboneLoss) {
  TestViewer& viewer = start_show(2, 15);
  Random random(1);
  network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
    return source.role != Role::Viewer && destination.role != Role::Viewer &&
           random.draw_bernoulli(0.03);
  };
  network.run_for(10s);
  network.heal_partitions();
  EXPECT_LT(viewer.compute_max_freeze_ms(), 100);
  EXPECT_GE(viewer.frames.size(), 297U);
}

TEST_F(StageSubscriberTest, ChangesOfMembershipCostNoFrameOrDetail) {
  const TestViewer& viewer = start_show(1, 1);
  for (int index = 1; index < 16; ++index) {
    const Role role = index % 4 == 0 ? Role::Encoder : Role::Relay;
    add_node("added-" + std::to_string(index), role);
    start_node(membership.nodes.back().name);
    broadcast_membership();
    network.run_for(700ms);
  }
  EXPECT_LT(viewer.compute_max_freeze_ms(), 50);
  EXPECT_GT(viewer.compute_mean_layer_count(), full_layer_count - 0.05);
}

}  // namespace
}  // namespace voxcast
