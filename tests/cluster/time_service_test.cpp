#include "cluster/time_service.h"

#include "cluster/timebase_node.h"
#include "core/random.h"

namespace voxcast {
namespace {

// The true offset is zero.
TEST(ConfirmUtcOffset, ContainsTheTrueOffsetWithOneWrongClock) {
  Random random(1);
  const auto draw_duration = [&](double max_ms) {
    return from_milliseconds(random.draw_uniform(0, max_ms));
  };
  for (int trial = 0; trial < 20'000; ++trial) {
    std::vector<ClockClaim> claims;
    const int correct_count = trial % 4;
    for (int index = 0; index < correct_count; ++index)
      claims.push_back({claims.size() + 1, {-draw_duration(20), draw_duration(20)}});
    const Duration error = draw_duration(80) - 40ms;
    for (int index = 0; index <= trial % 3; ++index)  // Several nodes may have the wrong clock.
      claims.push_back({0, {error - draw_duration(5), error + draw_duration(5)}});
    random.shuffle_range(claims);
    const std::optional<OffsetRange> range = confirm_utc_offset(claims);
    if (correct_count != 1) ASSERT_EQ(range.has_value(), correct_count > 1) << trial;
    if (range) ASSERT_TRUE(range->min <= 0us && range->max >= 0us) << trial;
  }
}

TEST(ConfirmUtcOffset, TrustsNeitherOfTwoPairsThatDisagree) {
  const std::vector<ClockClaim> claims = {
      {1, {0ms, 2ms}}, {2, {1ms, 3ms}}, {3, {8ms, 9ms}}, {4, {8ms, 9ms}}};
  EXPECT_EQ(confirm_utc_offset(std::span(claims).first(3)), (OffsetRange{0ms, 3ms}));
  EXPECT_FALSE(confirm_utc_offset(claims));
}

// Every test checks that each confirmed range contains the true offset.
class TimeServiceTest : public testing::Test {
 protected:
  using enum TimeServiceState;

  void start_relays(int count) {
    for (int index = 0; index < count; ++index) {
      const NodeName name = "relay-" + std::to_string(index);
      auto& host = network.add_host({.name = name, .role = Role::Relay});
      host.clock_drift_ppm = random.draw_uniform(-240, 240);
      membership.nodes.push_back(host.record);
    }
    for (const NodeRecord& node : membership.nodes) start_node(node.name);
  }

  void start_node(const NodeName& name, bool has_time_service = true) {
    auto& host = network.get_host(name);
    host.clock_offset = from_seconds(random.draw_uniform(0, 1e6));
    TimebaseOptions options;
    if (has_time_service)
      options.time_service = make_virtual_time_service(
          network, host, errors[name], clock_names.emplace(name, name).first->second);
    nodes[name] = std::make_unique<TimebaseNode>(host, options);
    host.set_handler(nodes[name].get());
    nodes[name]->set_membership(host.get_time(), membership);
  }

  void kill_node(const NodeName& name) {
    network.get_host(name).set_handler(nullptr);
    nodes.erase(name);
  }

  // Returns the confirmed range minus the true offset.
  std::optional<OffsetRange> measure_error(const NodeName& name) {
    const TimePoint now = network.get_host(name).get_time();
    const auto range = nodes.at(name)->timebase.get_time_service().find_utc_offset(now);
    const Duration offset = network.get_time() - now.time_since_epoch();
    return range ? std::optional(*range - OffsetRange{offset, offset}) : std::nullopt;
  }

  double measure_width_ms(const NodeName& name) {
    return to_milliseconds(measure_error(name).value_or(OffsetRange{0s, 1h}).get_width());
  }

  TimeServiceState get_state(const NodeName& name) {
    return nodes.at(name)->timebase.get_time_service().get_state(network.get_host(name).get_time());
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      network.run_for(50ms);
      for (const auto& [name, node] : nodes) {
        const OffsetRange error = measure_error(name).value_or(OffsetRange{});
        ASSERT_TRUE(error.min <= 0us && error.max >= 0us) << name;
      }
    }
  }

  Random random{1};
  VirtualNetwork network;
  Membership membership;
  std::map<NodeName, Duration> errors;
  std::map<NodeName, std::string> clock_names;  // Default to the nodes' names.
  std::map<NodeName, std::unique_ptr<TimebaseNode>> nodes;
};

TEST_F(TimeServiceTest, ReportsAWrongClockAndTakesTheBoundFromTwoOthers) {
  errors["relay-0"] = 30ms;
  start_relays(3);
  run_for(1s);
  EXPECT_EQ(get_state("relay-0"), Faulty);
  EXPECT_EQ(get_state("relay-1"), InUse);
  for (const auto& [name, node] : nodes) EXPECT_LT(measure_width_ms(name), 8) << name;
}

TEST_F(TimeServiceTest, ConfirmsNothingWithoutASecondClockThatAgrees) {
  errors["relay-0"] = 30ms;
  start_relays(3);
  start_node("relay-2", false);
  run_for(3s);
  EXPECT_EQ(get_state("relay-0"), Unconfirmed);
  EXPECT_EQ(get_state("relay-1"), Unconfirmed);
  EXPECT_EQ(get_state("relay-2"), Absent);
}

TEST_F(TimeServiceTest, LooksBeyondAMachineWithManyNodes) {
  for (int index = 0; index < 9; ++index) {
    const NodeName name = "shared-" + std::to_string(index);
    clock_names[name] = "shared";
    auto& host = network.add_host({.name = name, .role = Role::Relay});
    host.record.address = {"shared", static_cast<std::uint16_t>(7000 + index)};
    membership.nodes.push_back(host.record);
  }
  start_relays(1);
  run_for(5s);
  for (const auto& [name, node] : nodes) EXPECT_EQ(get_state(name), InUse) << name;
}

TEST_F(TimeServiceTest, ADistantNodeConfirmsNothing) {
  network.get_delay = [](const NodeRecord&, const NodeRecord&) { return 30ms; };
  start_relays(2);
  run_for(3s);
  EXPECT_EQ(get_state("relay-0"), Unconfirmed);
}

TEST_F(TimeServiceTest, KeepsAWideningBoundAfterItsOnlyPeerFails) {
  start_relays(2);
  run_for(1s);
  kill_node("relay-1");
  run_for(20s);
  EXPECT_LT(measure_width_ms("relay-0"), 30);
  run_for(400s);
  EXPECT_EQ(get_state("relay-0"), Unconfirmed);
}

TEST_F(TimeServiceTest, FindsLivePeersAmongFailedOnes) {
  start_relays(7);
  for (const char* name : {"relay-1", "relay-2", "relay-3", "relay-4", "relay-5"}) kill_node(name);
  run_for(1500ms);
  EXPECT_EQ(get_state("relay-0"), InUse);
  EXPECT_EQ(get_state("relay-6"), InUse);
}

TEST_F(TimeServiceTest, IgnoresTheSameStepOfAllClocksUntilItIsUndone) {
  start_relays(3);
  run_for(1s);
  for (auto& [name, error] : errors) error = -100ms;
  run_for(30s);
  EXPECT_EQ(get_state("relay-0"), Faulty);
  for (auto& [name, error] : errors) error = 0ms;
  run_for(1500ms);
  EXPECT_EQ(get_state("relay-0"), InUse);
  EXPECT_LT(measure_width_ms("relay-0"), 8);
}

TEST_F(TimeServiceTest, DropsTheClaimsFromBeforeItsMonotonicClockStopped) {
  start_relays(3);
  run_for(1s);
  kill_node("relay-2");
  network.get_host("relay-0").clock_offset -= 60ms;
  network.run_for(550ms);
  run_for(5s);
}

// The boot_id, and so the clock_id, changes with the reboot.
TEST_F(TimeServiceTest, AWrongClockDoesNotConfirmItsClaimFromBeforeAReboot) {
  errors["relay-1"] = errors["relay-2"] = 100ms;
  clock_names["relay-1"] = clock_names["relay-2"] = "first boot";
  start_relays(3);
  run_for(2s);
  kill_node("relay-1");
  kill_node("relay-2");
  run_for(20s);
  clock_names["relay-2"] = "second boot";
  start_node("relay-2");
  run_for(5s);
}

TEST_F(TimeServiceTest, StaysRightUnderRandomFaultsAndOneWrongClock) {
  network.get_delay = [this](const NodeRecord&, const NodeRecord&) {
    return from_milliseconds(random.draw_exponential(5));
  };
  start_relays(5);
  int confirmed_count = 0;
  for (int step = 0; step < 400 && !HasFailure(); ++step) {
    const double scale_ms = step % 2 == 0 ? 8 : 200;
    errors["relay-0"] = from_milliseconds(random.draw_uniform(-scale_ms, scale_ms));
    const NodeName name =
        membership.nodes[static_cast<std::size_t>(random.draw_uniform(0, 5))].name;
    if (random.draw_bernoulli(0.3)) {
      kill_node(name);
    } else {
      start_node(name, random.draw_bernoulli(0.9));
    }
    run_for(from_seconds(random.draw_uniform(0, 2)));
    for (const auto& entry : nodes) confirmed_count += measure_error(entry.first).has_value();
  }
  EXPECT_GT(confirmed_count, 400);
}

}  // namespace
}  // namespace voxcast
