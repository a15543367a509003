#include "delivery/wire/frame_messages.h"
#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

// Two roots and their child, each with a viewer.
class SlowParentTest : public RelayClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(2, 3);
    child = get_ranked_name(Role::Relay, 2);
    const auto candidates = compute_upstream_candidates(membership, "main", child);
    parents = {candidates[0].name, candidates[1].name};
    for (const NodeName& name : parents) add_viewer(name);
    viewer = &add_viewer(child);
    wait_until_stable();
    network.should_drop = [this](const NodeRecord& source, const NodeRecord& destination,
                                 ByteSpan message) {
      request_count += get_message_type(message) == MessageType::FrameRequest;
      return source.name == parents[0] && destination.name == child &&
             get_message_type(message) == MessageType::Media &&
             random.draw_bernoulli(first_parent_loss);
    };
  }

  void delay_node(const NodeName& name, Duration delay) {
    network.get_delay = [=](const NodeRecord& source, const NodeRecord&) {
      return source.name == name ? delay : 1ms;
    };
  }

  // Returns how often the child changed its active parent.
  int run_and_count_changes(Duration duration, const std::function<void()>& run_step = [] {}) {
    int change_count = 0;
    for (; duration > 0ms; duration -= 10ms) {
      const NodeName parent = get_parent_name(child);
      run_step();
      network.run_for(10ms);
      change_count += get_parent_name(child) != parent;
    }
    return change_count;
  }

  // The newest frame may be in transit.
  std::ptrdiff_t count_incomplete_frames() const {
    return std::count_if(
        viewer->frames.begin(), std::prev(viewer->frames.end()),
        [&](const auto& entry) { return entry.second.layer_count < full_layer_count; });
  }

  NodeName child;
  std::array<NodeName, 2> parents;
  TestViewer* viewer = nullptr;
  int request_count = 0;
  double first_parent_loss = 0;
  Random random{1};
};

TEST_F(SlowParentTest, RequestsNothingWhileBothParentsAreEquallyLate) {
  for (const Duration latency : {0ms, 30ms, 0ms, 30ms}) {
    for (auto& [name, behavior] : encoder_behaviors) behavior.extra_latency = latency;
    EXPECT_EQ(run_and_count_changes(1s), 0);
  }
  EXPECT_EQ(request_count, 0);
}

TEST_F(SlowParentTest, StallsCostNoDetailAndChangeNoPath) {
  for (const Duration stall : {20ms, 60ms, 110ms}) {
    network.get_host(parents[0]).pause_for(stall);
    EXPECT_EQ(run_and_count_changes(2010ms), 0);
  }
  EXPECT_EQ(count_incomplete_frames(), 0);
  EXPECT_LT(viewer->compute_max_freeze_ms(), 48);
  EXPECT_LE(request_count, 7);
}

TEST_F(SlowParentTest, CrashCostsNoDetail) {
  kill_node(parents[0]);
  EXPECT_EQ(run_and_count_changes(2s), 1);
  EXPECT_EQ(count_incomplete_frames(), 0);
  EXPECT_LT(viewer->compute_max_freeze_ms(), 48);
}

TEST_F(SlowParentTest, LossCostsNoDetail) {
  first_parent_loss = 0.4;
  EXPECT_LE(run_and_count_changes(10s), 1);
  EXPECT_EQ(count_incomplete_frames(), 0);
  EXPECT_LT(viewer->compute_max_freeze_ms(), 48);
}

TEST_F(SlowParentTest, FetchesFromAParentWithAnotherEncodersStream) {
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
    return source.name == primary && destination.name == parents[1];
  };
  wait_until_stable();
  network.get_host(parents[0]).pause_for(110ms);
  network.run_for(1s);
  EXPECT_EQ(count_incomplete_frames(), 0);
  EXPECT_LT(viewer->compute_max_freeze_ms(), 80);
}

TEST_F(SlowParentTest, SlowParentForwardsNoDetailUntilTheOtherIsSlower) {
  delay_node(parents[0], 15ms);
  EXPECT_EQ(run_and_count_changes(6s), 1);
  request_count = 0;
  EXPECT_EQ(run_and_count_changes(70s), 0);
  EXPECT_EQ(request_count, 0);
  EXPECT_EQ(relays[parents[0]]->get_status().stages[0].children.at(0).level,
            SubscriptionLevel::Base);

  delay_node(parents[1], 15ms);
  EXPECT_EQ(run_and_count_changes(6s), 1);
  EXPECT_EQ(count_incomplete_frames(), 0);
}

TEST_F(SlowParentTest, ParentThatIsSlowOnlyUnderLoadCausesNoOscillation) {
  const int change_count = run_and_count_changes(
      50s, [&] { delay_node(parents[0], get_parent_name(child) == parents[0] ? 15ms : 1ms); });
  EXPECT_EQ(change_count, 1);
}

TEST_F(SlowParentTest, ServesOnlyRequestsWithinTheSubscription) {
  const auto count_packets = [&](SubscriptionLevel level, std::uint8_t layer_end) {
    NodeName name = "peer-" + std::to_string(viewers.size());
    while (compute_rank("main", name) < compute_rank("main", child)) name += "-0";
    TestViewer& peer = connect_peer(child, Role::Relay, name);
    peer.send_message(SubscribeRequest{.stage = "main", .level = level});
    network.run_for(100ms);
    const auto& [capture_time, frame] = *std::prev(viewer->frames.end(), 2);
    peer.message_counts.clear();
    for (int index = 0; index < 20; ++index)
      peer.send_message(FrameRequest{{frame.stream_id, capture_time}, 0, layer_end});
    network.run_for(5ms);
    return peer.message_counts[MessageType::Media];
  };
  EXPECT_GE(count_packets(SubscriptionLevel::Base, UINT8_MAX), 20);
  EXPECT_LE(count_packets(SubscriptionLevel::Base, 1), 2);
  EXPECT_EQ(count_packets(SubscriptionLevel::None, UINT8_MAX), 0);
}

TEST_F(SlowParentTest, RootsWaitForAnEncoderThatOftenStallsButAtMost100Ms) {
  for (auto& [name, behavior] : encoder_behaviors) behavior.has_audio = true;
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  for (const Duration stall : {35ms, 55ms, 75ms}) {
    for (int index = 0; index < 6; ++index) {
      network.run_for(305ms);
      network.get_delay = [&, end_time = network.get_time() + stall](const NodeRecord& source,
                                                                     const NodeRecord&) {
        return source.name == primary ? std::max<Duration>(end_time - network.get_time(), 1ms)
                                      : 1ms;
      };
    }
  }
  network.run_for(300ms);
  EXPECT_EQ(relays[parents[0]]->get_status().stages[0].subscriber.failover_count, 0U);
  EXPECT_EQ(count_incomplete_frames(), 0);
  kill_node(primary);
  network.run_for(1s);
  EXPECT_LT(viewer->compute_max_freeze_ms(), 140);
}

}  // namespace
}  // namespace voxcast
