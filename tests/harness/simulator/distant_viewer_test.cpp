// Checks who is admitted and what is displayed far from the stage.
#include "harness/simulator/clock_error_fixture.h"

namespace voxcast {
namespace {

// The viewer and its two relays are 220 ms from the rig and the two encoders.
class DistantViewerFixture : public ClockErrorFixture {
 protected:
  explicit DistantViewerFixture(bool has_time_service)
      : ClockErrorFixture(has_time_service, false) {
    for (const char* name : {"viewer", "relay-0", "relay-1"}) regions[name] = "far";
    region_delay = 220ms;
    was_viewer_admitted = false;
  }

  // Shifts delay from the requests to the frames, which no round trip shows, until they are late.
  void check_ages_while_delay_shifts() {
    for (Duration shift = 0ms; shift <= 200ms; shift += 10ms) {
      for (const char* encoder : {"encoder-0", "encoder-1"}) {
        for (const char* relay : {"relay-0", "relay-1", "relay-2"}) {
          extra_delays[{encoder, relay}] = shift;
          extra_delays[{relay, encoder}] = -shift;
        }
      }
      ASSERT_LE(measure_max_age_ms(500ms), max_age_ms) << shift;
    }
  }

  void expect_refusal() {
    EXPECT_THAT(measure_ages(5s), testing::IsEmpty());
    EXPECT_EQ(client->get_state(), ViewerState::TooFar);
    EXPECT_STREQ(client->get_refusal_cause(), "too_far");
    EXPECT_THAT(client->get_last_error(), testing::HasSubstr("round trip to the stage"));
    EXPECT_FALSE(client->get_statistics().admission_time);
    for (const char* name : {"relay-0", "relay-1"}) {
      const RelayStatus status = get_relay_status(name);
      EXPECT_EQ(status.sessions.admitted_count, 0U);
      EXPECT_EQ(status.admission.reserved_mbps, 0);
    }
  }
};

struct DistantViewerTest : DistantViewerFixture {
  DistantViewerTest() : DistantViewerFixture(true) {}
};

struct DistantViewerWithoutTimeServiceTest : DistantViewerFixture {
  DistantViewerWithoutTimeServiceTest() : DistantViewerFixture(false) {}
};

TEST_F(DistantViewerTest, PlaysUntilItsFramesAreLateAndIsNeverEvicted) {
  start_cluster(1, 2, 2);
  measure_ages(2s);
  EXPECT_GE(measure_ages(2s).size(), 59U);
  EXPECT_LT(client->get_statistics().clock_error, 10ms);
  check_ages_while_delay_shifts();
  restart_node(client->get_relay_name());
  EXPECT_THAT(measure_ages(8s), testing::IsEmpty());
  EXPECT_EQ(client->get_state(), ViewerState::Interrupted);
  EXPECT_EQ(client->get_statistics().eviction_count, 0U);
  EXPECT_THAT(client->get_relay_name(), testing::Not(testing::IsEmpty()));
}

TEST_F(DistantViewerTest, KeepsItsBoundOnADistantRelayAndWithANewStream) {
  start_cluster(1, 2, 3);
  measure_ages(5s);
  for (const char* name : {"relay-0", "relay-1"}) network.get_host(name).set_handler(nullptr);
  measure_ages(2s);
  EXPECT_EQ(client->get_relay_name(), "relay-2");
  EXPECT_GE(measure_ages(1s).size(), 29U);
  for (const char* name : {"relay-2", "encoder-0", "encoder-1"}) restart_node(name);
  EXPECT_LE(measure_max_age_ms(8s), max_age_ms);
  EXPECT_GE(measure_ages(1s).size(), 29U);
}

TEST_F(DistantViewerTest, IsRefusedIfItsRelaysShareOneClock) {
  clock_owners["relay-1"] = "relay-0";
  start_cluster(1, 2, 2);
  expect_refusal();
}

TEST_F(DistantViewerTest, FindsTheRelaysOfItsRegionAfterARefusal) {
  regions["relay-0"] = "";
  regions["relay-2"] = "far";
  start_cluster(1, 2, 3);
  measure_ages(3s);
  EXPECT_EQ(get_relay_status("relay-0").sessions.admitted_count, 0U);
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

TEST_F(DistantViewerTest, DisplaysNoLateFrameAfterTheSameStepOfAllRelays) {
  start_cluster(1, 2, 2);
  wall_clock_errors["relay-0"] = wall_clock_errors["relay-1"] = -100ms;
  measure_ages(2s);
  EXPECT_GE(measure_ages(2s).size(), 59U);
  check_ages_while_delay_shifts();
}

TEST_F(DistantViewerWithoutTimeServiceTest, IsRefusedUntilItsPathIsShortEnough) {
  start_cluster(1, 2, 2);
  expect_refusal();
  region_delay = 100ms;
  measure_ages(4s);
  EXPECT_EQ(client->get_state(), ViewerState::Playing);
  EXPECT_EQ(client->get_last_error(), "");
}

TEST_F(DistantViewerWithoutTimeServiceTest, IsNotRefusedForASlowHandshake) {
  region_delay = 0ms;
  start_cluster(1, 2, 2);
  network.get_host("relay-0").pause_for(700ms);
  EXPECT_GE(measure_ages(2s).size(), 30U);
  EXPECT_EQ(client->get_statistics().refusal_count, 0U);
}

// The parameter is the slow direction of a hop of the preferred encoder.
struct SlowEncoderTest : DistantViewerWithoutTimeServiceTest,
                         testing::WithParamInterface<std::pair<Role, Role>> {};

TEST_P(SlowEncoderTest, IdleRelaysAdmitANearViewerByTheOtherEncoder) {
  region_delay = 0ms;
  const Membership encoders{.nodes = {{.name = "encoder-0", .role = Role::Encoder},
                                      {.name = "encoder-1", .role = Role::Encoder}}};
  std::map<Role, std::vector<NodeName>> names = {
      {Role::Rig, {"rig-0"}},
      {Role::Encoder, {rank_nodes(encoders, Role::Encoder, "main").front()->name}},
      {Role::Relay, {"relay-0", "relay-1"}}};
  for (const NodeName& source : names[GetParam().first]) {
    for (const NodeName& destination : names[GetParam().second])
      extra_delays[{source, destination}] = 325ms;
  }
  start_cluster(1, 2, 2);
  measure_ages(3s);
  EXPECT_EQ(client->get_statistics().refusal_count, 0U);
  EXPECT_GE(measure_ages(2s).size(), 59U);
}

INSTANTIATE_TEST_SUITE_P(Hops, SlowEncoderTest,
                         testing::Values(std::pair(Role::Rig, Role::Encoder),
                                         std::pair(Role::Encoder, Role::Relay),
                                         std::pair(Role::Relay, Role::Encoder)));

// The parameters are a node, and the error of its wall clock from the start in milliseconds.
struct WrongClockTest : DistantViewerTest,
                        testing::WithParamInterface<std::tuple<NodeName, int>> {};

TEST_P(WrongClockTest, CostsNoFrameAndDisplaysNoLateOne) {
  const auto& [name, error_ms] = GetParam();
  wall_clock_errors[name] = error_ms * 1ms;
  regions["relay-2"] = "far";
  start_cluster(1, 2, 3);
  measure_ages(2s);
  EXPECT_GE(measure_ages(2s).size(), 59U);
  check_ages_while_delay_shifts();
}

INSTANTIATE_TEST_SUITE_P(Nodes, WrongClockTest,
                         testing::Combine(testing::Values("rig-0", "encoder-0", "encoder-1",
                                                          "relay-0", "relay-1"),
                                          testing::Values(-100, -4, 100)));

}  // namespace
}  // namespace voxcast
