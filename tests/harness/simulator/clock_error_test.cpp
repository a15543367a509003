// Measures the true age of displayed frames, with the production classes on every hop.
#include <gmock/gmock.h>

#include "client/viewer_client.h"
#include "cluster/topology.h"
#include "core/random.h"
#include "encoder/encoder_node.h"
#include "relay/relay_node.h"
#include "relay/test_viewer.h"
#include "rig/rig_server.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

constexpr Duration encode_latency = 50ms;

// Records the true time of each capture.
struct RecordingImageSource : ImageSource {
  explicit RecordingImageSource(const VirtualNetwork& own_network) : network(own_network) {}
  Result<RigImage> read_image(ClusterTime capture_time) override {
    capture_times[capture_time] = network.get_time();
    RigImage image{.calibration = {.width = 1, .height = 1}};
    image.append_sample(0, 0, 1000, {});
    return image;
  }

  const VirtualNetwork& network;
  std::map<ClusterTime, Duration> capture_times;
};

struct CallbackPipeline : StagePipeline {
  void submit_frame(CapturedFrame frame, const FrameParameters&) override {
    handle_capture(frame.capture_time);
  }
  std::function<void(ClusterTime)> handle_capture;
};

class ClockErrorTest : public testing::Test {
 protected:
  ClockErrorTest() {
    network.get_delay = [this](const NodeRecord& source, const NodeRecord& destination) {
      const Duration delay = 1ms + extra_delays[{source.name, destination.name}];
      if (source.role != Role::Rig || !preserves_rig_message_order) return delay;
      // A rig sends over TCP, so a shorter delay reorders nothing.
      Duration& arrival_time = arrival_times_[{source.name, destination.name}];
      arrival_time = std::max(arrival_time, network.get_time() + delay);
      return arrival_time - network.get_time();
    };
  }

  void start_cluster(int rig_count, int encoder_count, int relay_count = 1) {
    for (const auto& [role, count] : {std::pair(Role::Rig, rig_count),
                                      {Role::Encoder, encoder_count},
                                      {Role::Relay, relay_count}}) {
      for (int index = 0; index < count; ++index) {
        auto& host = network.add_host(
            {.name = std::string(get_role_name(role)) + "-" + std::to_string(index),
             .role = role,
             .stage = role == Role::Rig ? "main" : ""});
        host.clock_offset = 1h * membership.nodes.size();
        host.clock_drift_ppm = clock_drifts_ppm[host.record.name];
        membership.nodes.push_back(host.record);
      }
    }
    viewer_host_.clock_drift_ppm = clock_drifts_ppm["viewer"];
    for (const NodeRecord& node : membership.nodes) start_node(network.get_host(node.name));
    network.run_for(10s);
    ViewerOptions options{.relay_addresses = {network.get_host("relay-0").record.address},
                          .ticket = "ticket"};
    options.payload_mode = PayloadMode::Discard;
    viewer_host_.set_handler(&client.emplace(viewer_host_, options));
    client->start(viewer_host_.get_time());
  }

  // Returns the true ages of the displayed frames, by the captures of rig-0.
  std::vector<Duration> measure_ages(Duration duration) {
    std::vector<Duration> ages;
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms) {
      network.run_for(5ms);
      const TimePoint now = viewer_host_.get_time();
      while (client->poll_decode_job(now) != nullptr)
        gate_.add_frame(now, client->handle_decode_result(now, true, 1ms).value());
      if (const auto frame = gate_.select_frame(now)) {
        ages.push_back(network.get_time() -
                       first_source_->capture_times.at(frame->frame_id.capture_time));
      }
    }
    return ages;
  }

  // Makes encoder-0, and through it every node, step forward.
  void step_cluster_time(Duration step) {
    VirtualNetwork::Host& host = network.get_host("encoder-0");
    const auto& [capture_time, true_time] = *first_source_->capture_times.rbegin();
    const ClusterTime time = capture_time + (network.get_time() - true_time) + step;
    constexpr ConnectionId connection = 1'000'000;
    ConnectionHandler& encoder = *roles_.at("encoder-0");
    encoder.handle_connected(host.get_time(), connection,
                             {.role = Role::Archive, .name = "archive"});
    encoder.handle_message(
        host.get_time(), connection,
        serialize_message(TimebaseRequest{{}, {.is_synchronized = true, .time = time}}));
  }

  void restart_node(const NodeName& name) { start_node(network.get_host(name)); }

  // Returns 0 if no frame is displayed.
  double measure_max_age_ms(Duration duration) {
    const std::vector<Duration> ages = measure_ages(duration);
    return ages.empty() ? 0 : to_milliseconds(std::ranges::max(ages));
  }

  static constexpr double max_age_ms = (max_frame_age - min_display_lead) / 1.0ms;

  VirtualNetwork network;
  Membership membership{.stages = {{.name = "main"}}};
  std::map<std::pair<NodeName, NodeName>, Duration> extra_delays;  // By source and destination.
  std::map<NodeName, double> clock_drifts_ppm;
  bool preserves_rig_message_order = false;
  int capture_count = 0;  // Of all encoders.

 private:
  void start_node(VirtualNetwork::Host& host) {
    const NodeName& name = host.record.name;
    const auto start_role = [&](auto role) {
      host.set_handler(role.get());
      role->set_membership(host.get_time(), membership);
      roles_[name] = std::move(role);
    };
    if (host.record.role == Role::Rig) {
      const auto source =
          name == "rig-0" ? first_source_ : std::make_shared<RecordingImageSource>(network);
      start_role(std::make_unique<RigServer>(
          host, RigServerOptions{.node_name = name, .image_source = source}));
    } else if (host.record.role == Role::Relay) {
      start_role(std::make_unique<RelayNode>(host, verifier_, RelayOptions{.name = name}));
    } else {
      start_role(std::make_unique<EncoderNode>(
          host, EncoderNodeOptions{.name = name, .timebase = {.wall_clock_offset = 1000h}},
          [this, &host](const StageRecord&) { return make_pipeline(host); }));
    }
  }

  std::unique_ptr<StagePipeline> make_pipeline(VirtualNetwork::Host& host) {
    auto pipeline = std::make_unique<CallbackPipeline>();
    pipeline->handle_capture = [this, &host, stream_id = ++stream_count_](ClusterTime time) {
      ++capture_count;
      const SharedLayer layer = std::make_shared<EncodedLayer>(
          EncodedLayer{.frame_id = {stream_id, time},
                       .layer_count = 1,
                       .full_layer_count = 1,
                       .voxel_size = 0.064F,
                       .slices = {{.key_payload = Bytes(100), .point_count = 100}}});
      network.post_action(host, encode_latency, [this, &host, layer] {
        dynamic_cast<EncoderNode&>(*roles_.at(host.record.name))
            .publish_layer(host.get_time(), "main", layer);
      });
    };
    return pipeline;
  }

  TableVerifier verifier_ = [] {
    TableVerifier verifier;
    verifier.tickets["ticket"] = {"ticket", {"*"}};
    return verifier;
  }();
  std::shared_ptr<RecordingImageSource> first_source_ =
      std::make_shared<RecordingImageSource>(network);
  std::map<NodeName, std::unique_ptr<ConnectionHandler>> roles_;
  std::map<std::pair<NodeName, NodeName>, Duration> arrival_times_;  // Of the last message.
  StreamId stream_count_ = 0;
  VirtualNetwork::Host& viewer_host_ = network.add_host({.name = "viewer", .role = Role::Viewer});
  DisplayGate gate_;

 protected:
  std::optional<ViewerClient> client;
};

// The parameter is the source and destination of the delayed direction of one hop.
class OneWayDelayTest : public ClockErrorTest,
                        public testing::WithParamInterface<std::pair<NodeName, NodeName>> {};

TEST_P(OneWayDelayTest, DisplaysNoLateFrameAndSaysWhy) {
  extra_delays[GetParam()] = 370ms;
  start_cluster(1, 1);
  EXPECT_EQ(measure_ages(10s).size(), 0U);
  EXPECT_THAT(client->get_last_error(), testing::HasSubstr("round trip to the stage"));
}

TEST_P(OneWayDelayTest, DisplaysFramesThatAreProvablyInTime) {
  extra_delays[GetParam()] = 250ms;
  start_cluster(1, 1);
  const std::vector<Duration> ages = measure_ages(10s);
  EXPECT_GT(ages.size(), 240U);
  EXPECT_THAT(ages, testing::Each(testing::Le(max_frame_age - min_display_lead)));
}

TEST_P(OneWayDelayTest, DisplaysNoLateFrameWhileAGrowingQueueHidesDrift) {
  clock_drifts_ppm[GetParam().second] = -400;
  start_cluster(1, 1);
  EXPECT_GT(measure_ages(3s).size(), 60U);
  for (Duration delay = 240ms; delay < 380ms; delay += 1ms) {
    extra_delays[GetParam()] = delay;
    ASSERT_THAT(measure_ages(1s), testing::Each(testing::Le(max_frame_age - min_display_lead)));
  }
}

INSTANTIATE_TEST_SUITE_P(Hops, OneWayDelayTest,
                         testing::Values(std::pair("rig-0", "encoder-0"),
                                         std::pair("encoder-0", "relay-0"),
                                         std::pair("relay-0", "viewer")),
                         [](const auto& test) { return "hop_" + std::to_string(test.index); });

TEST_F(ClockErrorTest, SlowLinkOfTheReferenceWidensNoViewersBound) {
  start_cluster(1, 2);
  const NodeName reference = rank_nodes(membership, Role::Encoder, "timebase").front()->name;
  for (const NodeRecord& node : membership.nodes)
    extra_delays[{reference, node.name}] = extra_delays[{node.name, reference}] = 400ms;
  measure_ages(100s);
  EXPECT_LT(client->get_statistics().clock_error, 10ms);
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

TEST_F(ClockErrorTest, SlowRequestsToOneRigCostViewersABoundedError) {
  start_cluster(3, 1);
  extra_delays[{"encoder-0", "rig-2"}] = 400ms;
  measure_ages(210s);
  EXPECT_LT(client->get_statistics().clock_error, 10ms);
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

TEST_F(ClockErrorTest, RelayLeavesAnEncoderWhoseBoundIsFarHigher) {
  for (const char* name : {"encoder-0", "encoder-1"})
    membership.nodes.push_back({.name = name, .role = Role::Encoder});
  const NodeName primary_name = rank_nodes(membership, Role::Encoder, "main").front()->name;
  membership.nodes.clear();
  extra_delays[{primary_name, "rig-0"}] = 150ms;
  start_cluster(1, 2);
  measure_ages(10s);
  EXPECT_LT(client->get_statistics().clock_error, 10ms);
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

TEST_F(ClockErrorTest, ViewerLeavesARelayWhoseBoundLeavesNoTime) {
  extra_delays[{"relay-0", "encoder-0"}] = extra_delays[{"relay-0", "relay-1"}] = 330ms;
  extra_delays[{"viewer", "relay-1"}] = extra_delays[{"relay-1", "viewer"}] = 15ms;
  start_cluster(1, 1, 2);
  measure_ages(3s);
  EXPECT_EQ(client->get_relay_name(), "relay-1");
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

TEST_F(ClockErrorTest, ViewerWithASlowUplinkOutlastsRestartsOfItsRelayAndEncoder) {
  start_cluster(1, 1);
  ASSERT_GT(measure_ages(3s).size(), 60U);
  extra_delays[{"viewer", "relay-0"}] = 400ms;
  restart_node("relay-0");
  measure_ages(15s);
  ASSERT_GE(measure_ages(2s).size(), 30U);
  restart_node("encoder-0");
  EXPECT_LE(measure_max_age_ms(4s), max_age_ms);
  EXPECT_GE(measure_ages(2s).size(), 30U);
  // The delay changes its direction, which no round trip shows.
  for (Duration delay = 0ms; delay <= 400ms; delay += 10ms) {
    extra_delays[{"viewer", "relay-0"}] = 400ms - delay;
    extra_delays[{"relay-0", "viewer"}] = delay;
    ASSERT_LE(measure_max_age_ms(500ms), max_age_ms);
  }
}

// The viewer's downlink makes every frame late, and hides a smaller change of the rig's clock.
class ClockChangeTest : public ClockErrorTest {
 protected:
  void start_behind_slow_downlink(int relay_count, Duration delay) {
    start_cluster(1, 1, relay_count);
    EXPECT_GT(measure_ages(5s).size(), 120U);
    extra_delays[{"relay-0", "viewer"}] = extra_delays[{"relay-1", "viewer"}] = delay;
    EXPECT_LE(measure_max_age_ms(3s), max_age_ms);
  }

  // The rig's new clock is 100 ms ahead. Returns when its first image reaches the encoder.
  void restart_rig_during_delay() {
    for (const char* name : {"encoder-0", "relay-0", "relay-1"})
      extra_delays[{"rig-0", name}] = 200ms;
    restart_node("rig-0");
    EXPECT_LE(measure_max_age_ms(100ms), max_age_ms);
    const int initial_count = capture_count;
    for (int step = 0; step < 300 && capture_count == initial_count; ++step)
      EXPECT_LE(measure_max_age_ms(10ms), max_age_ms);
  }

  void check_ages_and_recovery() {
    EXPECT_LE(measure_max_age_ms(6s), max_age_ms);
    extra_delays[{"relay-0", "viewer"}] = extra_delays[{"relay-1", "viewer"}] = 0ms;
    EXPECT_LE(measure_max_age_ms(2s), max_age_ms);
    EXPECT_GE(measure_ages(2s).size(), 55U);
  }
};

TEST_F(ClockChangeTest, StepWhileControlMessagesAreLostDisplaysNoLateFrame) {
  start_behind_slow_downlink(1, 380ms);
  network.should_drop = [](const NodeRecord&, const NodeRecord& destination, ByteSpan message) {
    return destination.name == "viewer" && get_message_type(message) != MessageType::Media;
  };
  step_cluster_time(150ms);
  EXPECT_LE(measure_max_age_ms(1500ms), max_age_ms);
  network.heal_partitions();
  check_ages_and_recovery();
}

TEST_F(ClockChangeTest, GradualAdvanceDisplaysNoLateFrame) {
  start_behind_slow_downlink(1, 380ms);
  for (int step_index = 0; step_index < 14; ++step_index) {
    step_cluster_time(10500us);
    EXPECT_LE(measure_max_age_ms(1500ms), max_age_ms);
  }
  check_ages_and_recovery();
}

TEST_F(ClockChangeTest, RigRestartBeforeANewBackboneConnectionDisplaysNoLateFrame) {
  start_behind_slow_downlink(1, 170ms);
  network.should_drop = [](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
    return source.name == "encoder-0" && destination.name == "relay-0";
  };
  restart_rig_during_delay();
  EXPECT_LE(measure_max_age_ms(100ms), max_age_ms);
  network.heal_partitions();
  check_ages_and_recovery();
}

TEST_F(ClockChangeTest, RigRestartBeforeAChangeOfRelayDisplaysNoLateFrame) {
  start_behind_slow_downlink(2, 170ms);
  restart_rig_during_delay();
  network.get_host(client->get_relay_name()).set_handler(nullptr);
  check_ages_and_recovery();
}

class RandomClockFaultTest : public ClockErrorTest, public testing::WithParamInterface<int> {};

TEST_P(RandomClockFaultTest, DisplaysNoLateFrame) {
  preserves_rig_message_order = true;
  Random random(GetParam());
  const std::vector<NodeName> names = {"rig-0",     "relay-0",   "relay-1",
                                       "encoder-0", "encoder-1", "viewer"};
  const auto draw_name = [&](double count) {
    return names[static_cast<std::size_t>(count * random.draw_uniform())];
  };
  const auto draw_duration = [&](double max_s) {
    return from_seconds(max_s * random.draw_uniform());
  };
  for (const NodeName& name : names) clock_drifts_ppm[name] = 480 * random.draw_uniform() - 240;
  start_cluster(1, 2, 2);
  network.should_drop = [loss = random.derive_stream("loss")](
                            const NodeRecord& source, const NodeRecord&, ByteSpan message) mutable {
    return source.role == Role::Relay && get_message_type(message) != MessageType::Media &&
           loss.draw_uniform() < 0.3;
  };
  std::size_t frame_count = measure_ages(2s).size();
  for (int fault_index = 0; fault_index < 30; ++fault_index) {
    const double choice = random.draw_uniform();
    if (choice < 0.2) {
      step_cluster_time(draw_duration(0.2));
    } else if (choice < 0.35) {
      restart_node(draw_name(3));
    } else if (choice < 0.5) {
      extra_delays.clear();
    } else {
      const NodeName name = choice < 0.85 ? draw_name(6) : "viewer";
      const Duration delay = 150ms + draw_duration(0.27);
      for (const NodeName& peer : names)
        extra_delays[choice < 0.75 ? std::pair(name, peer) : std::pair(peer, name)] = delay;
    }
    const std::vector<Duration> ages = measure_ages(draw_duration(3));
    ASSERT_THAT(ages, testing::Each(testing::Le(max_frame_age - min_display_lead))) << fault_index;
    frame_count += ages.size();
  }
  EXPECT_GT(frame_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Slow, RandomClockFaultTest, testing::Range(0, 24));

using EncoderChoiceTest = ClockErrorTest;

TEST_F(EncoderChoiceTest, RelayAvoidsAnEncoderWhoseRigsAreLate) {
  start_cluster(5, 2);
  const NodeName primary_name = rank_nodes(membership, Role::Encoder, "main").front()->name;
  extra_delays[{"rig-3", primary_name}] = extra_delays[{"rig-4", primary_name}] = 150ms;
  measure_ages(8s);
  std::set<NodeName> source_names;
  network.should_drop = [&](const NodeRecord&, const NodeRecord& destination, ByteSpan message) {
    const auto request = parse_message<SubscribeRequest>(message);
    if (request && request->level == SubscriptionLevel::AllLayers)
      source_names.insert(destination.name);
    return false;
  };
  measure_ages(5s);
  EXPECT_THAT(source_names, testing::ElementsAre(testing::Ne(primary_name)));
  network.heal_partitions();  // The nodes send as they stop, and should_drop refers to locals.
}

// The parameter is the interval between two stalls of a camera.
class CameraStallTest : public ClockErrorTest, public testing::WithParamInterface<int> {};

TEST_P(CameraStallTest, RelayAvoidsTheEncoderThatIsCutOffFromTheCamera) {
  start_cluster(3, 2);
  const NodeName cut_off_name = rank_nodes(membership, Role::Encoder, "main").front()->name;
  std::set<NodeName> source_names;
  network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination,
                            ByteSpan message) {
    const auto request = parse_message<SubscribeRequest>(message);
    if (request && request->level == SubscriptionLevel::AllLayers)
      source_names.insert(destination.name);
    const bool is_stalled = get_message_type(message) == MessageType::RigImage &&
                            network.get_time() % (GetParam() * 1ms) < 110ms;
    return source.name == "rig-2" && (is_stalled || destination.name == cut_off_name);
  };
  measure_ages(10s);
  source_names.clear();
  measure_ages(15s);
  EXPECT_THAT(source_names, testing::ElementsAre(testing::Ne(cut_off_name)));
  network.heal_partitions();  // The nodes send as they stop, and should_drop refers to locals.
}

INSTANTIATE_TEST_SUITE_P(IntervalMs, CameraStallTest, testing::Values(800, 5000));

TEST_F(EncoderChoiceTest, RelayAvoidsAnEncoderWhileItLacksRigs) {
  start_cluster(4, 2);
  const NodeName primary_name = rank_nodes(membership, Role::Encoder, "main").front()->name;
  bool is_cut_off = false;
  std::set<NodeName> source_names;
  network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination,
                            ByteSpan message) {
    const auto request = parse_message<SubscribeRequest>(message);
    if (request && request->level == SubscriptionLevel::AllLayers)
      source_names.insert(destination.name);
    return is_cut_off && source.role == Role::Rig && source.name != "rig-0" &&
           destination.name == primary_name;
  };
  for (const bool lacks_rigs : {false, true, false}) {
    is_cut_off = lacks_rigs;
    EXPECT_GE(measure_ages(8s).size(), 230U);
    source_names.clear();
    measure_ages(10s);
    EXPECT_THAT(source_names, testing::SizeIs(1));
    EXPECT_EQ(source_names.contains(primary_name), !lacks_rigs);
  }
  network.heal_partitions();  // The nodes send as they stop, and should_drop refers to locals.
}

}  // namespace
}  // namespace voxcast
