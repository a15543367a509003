// Checks P2 under one-way delays. Every test runs without and with a time service.
#include "harness/simulator/clock_error_fixture.h"

namespace voxcast {
namespace {

class ClockErrorTest : public ClockErrorFixture, public testing::WithParamInterface<bool> {
 protected:
  ClockErrorTest() : ClockErrorFixture(GetParam(), GetParam()) {}
};

template <typename Value>
class ClockTestWithParam : public ClockErrorFixture,
                           public testing::WithParamInterface<std::tuple<bool, Value>> {
 protected:
  ClockTestWithParam()
      : ClockErrorFixture(std::get<bool>(this->GetParam()), std::get<bool>(this->GetParam())) {}
  const Value& get_value() const { return std::get<Value>(this->GetParam()); }
};

// The parameter is the source and destination of the delayed direction of one hop.
using OneWayDelayTest = ClockTestWithParam<std::pair<NodeName, NodeName>>;

TEST_P(OneWayDelayTest, DisplaysNoLateFrameAndSaysWhy) {
  extra_delays[get_value()] = 370ms;
  start_cluster(1, 1);
  EXPECT_EQ(measure_ages(10s).size(), 0U);
  EXPECT_THAT(client->get_last_error(), testing::HasSubstr("round trip to the stage"));
}

TEST_P(OneWayDelayTest, DisplaysFramesThatAreProvablyInTime) {
  extra_delays[get_value()] = 250ms;
  start_cluster(1, 1);
  const std::vector<Duration> ages = measure_ages(10s);
  EXPECT_GT(ages.size(), 240U);
  EXPECT_THAT(ages, testing::Each(testing::Le(max_frame_age - min_display_lead)));
}

TEST_P(OneWayDelayTest, DisplaysNoLateFrameWhileAGrowingQueueHidesDrift) {
  clock_drifts_ppm[get_value().second] = -400;
  start_cluster(1, 1);
  EXPECT_GT(measure_ages(3s).size(), 60U);
  for (Duration delay = 240ms; delay < 380ms; delay += 1ms) {
    extra_delays[get_value()] = delay;
    ASSERT_THAT(measure_ages(1s), testing::Each(testing::Le(max_frame_age - min_display_lead)));
  }
}

INSTANTIATE_TEST_SUITE_P(Hops, OneWayDelayTest,
                         testing::Combine(testing::Bool(),
                                          testing::Values(std::pair("rig-0", "encoder-0"),
                                                          std::pair("encoder-0", "relay-0"),
                                                          std::pair("relay-0", "viewer"))),
                         [](const auto& test) {
                           return (std::get<bool>(test.param) ? "time_service_hop_" : "hop_") +
                                  std::to_string(test.index % 3);
                         });

TEST_P(ClockErrorTest, SlowLinkOfTheReferenceWidensNoViewersBound) {
  start_cluster(1, 2);
  const NodeName reference = rank_nodes(membership, Role::Encoder, "timebase").front()->name;
  for (const NodeRecord& node : membership.nodes)
    extra_delays[{reference, node.name}] = extra_delays[{node.name, reference}] = 400ms;
  measure_ages(100s);
  EXPECT_LT(client->get_statistics().clock_error, 10ms);
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

TEST_P(ClockErrorTest, SlowRequestsToOneRigCostViewersABoundedError) {
  start_cluster(3, 1);
  extra_delays[{"encoder-0", "rig-2"}] = 400ms;
  measure_ages(210s);
  EXPECT_LT(client->get_statistics().clock_error, 10ms);
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

TEST_P(ClockErrorTest, RelayLeavesAnEncoderWhoseBoundIsFarHigher) {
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

TEST_P(ClockErrorTest, ViewerLeavesARelayWhoseBoundLeavesNoTime) {
  extra_delays[{"relay-0", "encoder-0"}] = extra_delays[{"relay-0", "relay-1"}] = 330ms;
  extra_delays[{"viewer", "relay-1"}] = extra_delays[{"relay-1", "viewer"}] = 15ms;
  start_cluster(1, 1, 2);
  measure_ages(3s);
  // With a time service, slow requests do not raise the bound.
  EXPECT_EQ(client->get_relay_name(), GetParam() ? "relay-0" : "relay-1");
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

TEST_P(ClockErrorTest, ViewerWithASlowUplinkOutlastsRestartsOfItsRelayAndEncoder) {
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

TEST_P(ClockChangeTest, StepWhileControlMessagesAreLostDisplaysNoLateFrame) {
  start_behind_slow_downlink(1, 380ms);
  network.should_drop = [](const NodeRecord&, const NodeRecord& destination, ByteSpan message) {
    return destination.name == "viewer" && get_message_type(message) != MessageType::Media;
  };
  step_cluster_time(150ms);
  EXPECT_LE(measure_max_age_ms(1500ms), max_age_ms);
  network.heal_partitions();
  check_ages_and_recovery();
}

TEST_P(ClockChangeTest, GradualAdvanceDisplaysNoLateFrame) {
  start_behind_slow_downlink(1, 380ms);
  for (int step_index = 0; step_index < 14; ++step_index) {
    step_cluster_time(10500us);
    EXPECT_LE(measure_max_age_ms(1500ms), max_age_ms);
  }
  check_ages_and_recovery();
}

TEST_P(ClockChangeTest, RigRestartBeforeANewBackboneConnectionDisplaysNoLateFrame) {
  start_behind_slow_downlink(1, 170ms);
  network.should_drop = [](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
    return source.name == "encoder-0" && destination.name == "relay-0";
  };
  restart_rig_during_delay();
  EXPECT_LE(measure_max_age_ms(100ms), max_age_ms);
  network.heal_partitions();
  check_ages_and_recovery();
}

TEST_P(ClockChangeTest, RigRestartBeforeAChangeOfRelayDisplaysNoLateFrame) {
  start_behind_slow_downlink(2, 170ms);
  restart_rig_during_delay();
  network.get_host(client->get_relay_name()).set_handler(nullptr);
  check_ages_and_recovery();
}

using RandomClockFaultTest = ClockTestWithParam<int>;

TEST_P(RandomClockFaultTest, DisplaysNoLateFrame) {
  preserves_rig_message_order = true;
  Random random(get_value());
  const std::vector<NodeName> names = {"rig-0",     "relay-0",   "relay-1",
                                       "encoder-0", "encoder-1", "viewer"};
  const auto draw_name = [&](double count) {
    return names[static_cast<std::size_t>(count * random.draw_uniform())];
  };
  const auto draw_duration = [&](double max_s) {
    return from_seconds(max_s * random.draw_uniform());
  };
  for (const NodeName& name : names) clock_drifts_ppm[name] = 480 * random.draw_uniform() - 240;
  // One server's wall clock is wrong from the start, and steps again with each fault.
  Random clock_random = random.derive_stream("wall_clock");
  const NodeName& faulty_name = names[get_value() % 5];
  const auto step_wall_clock = [&] {
    wall_clock_errors[faulty_name] = from_milliseconds(clock_random.draw_uniform(-150, 150));
  };
  step_wall_clock();
  start_cluster(1, 2, 2);
  network.should_drop = [loss = random.derive_stream("loss")](
                            const NodeRecord& source, const NodeRecord&, ByteSpan message) mutable {
    return source.role == Role::Relay && get_message_type(message) != MessageType::Media &&
           loss.draw_uniform() < 0.3;
  };
  std::size_t frame_count = measure_ages(2s).size();
  for (int fault_index = 0; fault_index < 30; ++fault_index) {
    step_wall_clock();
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

INSTANTIATE_TEST_SUITE_P(Slow, RandomClockFaultTest,
                         testing::Combine(testing::Bool(), testing::Range(0, 24)));

using EncoderChoiceTest = ClockErrorTest;

TEST_P(EncoderChoiceTest, RelayAvoidsAnEncoderWhoseRigsAreLate) {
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
using CameraStallTest = ClockTestWithParam<int>;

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
                            network.get_time() % (get_value() * 1ms) < 110ms;
    return source.name == "rig-2" && (is_stalled || destination.name == cut_off_name);
  };
  measure_ages(10s);
  source_names.clear();
  measure_ages(15s);
  EXPECT_THAT(source_names, testing::ElementsAre(testing::Ne(cut_off_name)));
  network.heal_partitions();  // The nodes send as they stop, and should_drop refers to locals.
}

INSTANTIATE_TEST_SUITE_P(IntervalMs, CameraStallTest,
                         testing::Combine(testing::Bool(), testing::Values(800, 5000)));

TEST_P(EncoderChoiceTest, RelayAvoidsAnEncoderWhileItLacksRigs) {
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

INSTANTIATE_TEST_SUITE_P(TimeService, ClockErrorTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(TimeService, ClockChangeTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(TimeService, EncoderChoiceTest, testing::Bool());

}  // namespace
}  // namespace voxcast
