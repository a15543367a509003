#include "cluster/timebase.h"

#include "cluster/timebase_node.h"
#include "cluster/topology.h"
#include "core/random.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

constexpr Duration wall_clock_origin = 500'000h;

// Its writes take write_duration, and a crash loses those that are pending.
struct DelayedTimeStore : TimeStore {
  DelayedTimeStore(const VirtualNetwork& own_network, Duration duration)
      : network(own_network), write_duration(duration) {}
  void save_time(ClusterTime time) override { writes[network.get_time() + write_duration] = time; }
  bool is_write_pending() const override {
    return writes.upper_bound(network.get_time()) != writes.end();
  }
  ClusterTime get_saved_time(ClusterTime initial_time) const {
    const auto pending = writes.upper_bound(network.get_time());
    return pending == writes.begin() ? initial_time : std::prev(pending)->second;
  }

  const VirtualNetwork& network;
  Duration write_duration;
  std::map<Duration, ClusterTime> writes;  // By the time at which they end.
};

// Every test checks that no node's time ever decreases, across its restarts too.
class TimebaseTest : public testing::Test {
 protected:
  TimebaseTest() {
    network.get_delay = [this](const NodeRecord& source, const NodeRecord& destination) {
      return VirtualNetwork::get_region_delay(source, destination) +
             from_milliseconds(random.draw_exponential(0.5));
    };
  }

  void start_cluster(int encoder_count, int relay_count, int rig_count = 3) {
    for (const auto& [role, count] : {std::pair(Role::Encoder, encoder_count),
                                      {Role::Relay, relay_count},
                                      {Role::Rig, rig_count}}) {
      for (int index = 0; index < count; ++index) {
        auto& host = network.add_host(
            {.name = std::string(get_role_name(role)) + "-" + std::to_string(index),
             .role = role,
             .region = role == Role::Relay && index % 2 == 1 ? "far" : "near"});
        host.clock_drift_ppm = random.draw_uniform(-200, 200);
        membership.nodes.push_back(host.record);
      }
    }
    for (const NodeRecord& node : membership.nodes) start_node(node.name);
  }

  void start_node(const NodeName& name, Duration wall_clock_error = 0s) {
    auto& host = network.get_host(name);
    host.clock_offset = from_seconds(random.draw_uniform(0, 1e6));
    const Duration wall_time = wall_clock_origin + network.get_time() + wall_clock_error;
    nodes[name] = std::make_unique<TimebaseNode>(
        host, TimebaseOptions{wall_time - host.get_time().time_since_epoch(), persisted_times[name],
                              &stores.try_emplace(name, network, write_duration).first->second});
    host.set_handler(nodes[name].get());
    nodes[name]->timebase.set_membership(host.get_time(), membership);
  }

  void kill_node(const NodeName& name) {
    auto& host = network.get_host(name);
    persisted_times[name] = nodes[name]->timebase.get_time_to_persist(host.get_time());
    host.set_handler(nullptr);
    nodes.erase(name);
    stores.erase(name);
  }

  // Keeps only what the node has written. Other nodes than rigs stamp nothing, and may repeat
  // times.
  void crash_node(const NodeRecord& node) {
    const ClusterTime saved_time = stores.at(node.name).get_saved_time(persisted_times[node.name]);
    kill_node(node.name);
    persisted_times[node.name] = saved_time;
    if (node.role != Role::Rig) last_times.erase(node.name);
  }

  void restart_in_partition(const std::map<NodeName, Duration>& wall_clock_errors) {
    network.should_drop = [=](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
      return wall_clock_errors.contains(source.name) !=
             wall_clock_errors.contains(destination.name);
    };
    for (const auto& [name, error] : wall_clock_errors) kill_node(name);
    for (const auto& [name, error] : wall_clock_errors) start_node(name, error);
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      network.run_for(50ms);
      for (const auto& [name, node] : nodes) {
        if (!node->timebase.is_synchronized()) continue;
        const ClusterTime time = node->timebase.get_cluster_time(network.get_host(name).get_time());
        ASSERT_GT(time, std::exchange(last_times[name], time)) << name;
      }
    }
  }

  double compute_spread_ms() {
    std::set<ClusterTime> times;
    for (const auto& [name, node] : nodes) {
      EXPECT_TRUE(node->timebase.is_synchronized()) << name;
      times.insert(last_times[name]);
    }
    return to_milliseconds(*times.rbegin() - *times.begin());
  }

  double compute_wall_clock_lead_ms(const NodeName& name) {
    return to_milliseconds(last_times[name].time_since_epoch() - wall_clock_origin -
                           network.get_time());
  }

  NodeName get_reference_name() const {
    return rank_nodes(membership, Role::Encoder, "timebase").front()->name;
  }

  void set_link_delay(const NodeName& name, Duration delay) {
    network.get_delay = [=](const NodeRecord& source, const NodeRecord& destination) -> Duration {
      return source.name == name || destination.name == name ? delay : 1ms;
    };
  }

  Random random{1};
  VirtualNetwork network;
  Membership membership;
  Duration write_duration{};
  std::map<NodeName, DelayedTimeStore> stores;
  std::map<NodeName, std::unique_ptr<TimebaseNode>> nodes;
  std::map<NodeName, ClusterTime> persisted_times;
  std::map<NodeName, ClusterTime> last_times;
};

TEST_F(TimebaseTest, SynchronizesAFullClusterWithBoundedConnectionsPerNode) {
  start_cluster(40, 200);
  run_for(3s);
  EXPECT_LT(compute_spread_ms(), 4);
  run_for(10s);
  EXPECT_LT(compute_spread_ms(), 3);
  for (const NodeRecord& node : membership.nodes) {
    EXPECT_LE(network.get_host(node.name).get_connection_count(), 20U) << node.name;
  }
}

TEST_F(TimebaseTest, SearchWithoutAnswersKeepsFewHandshakesPending) {
  network.should_drop = [](const NodeRecord&, const NodeRecord&, ByteSpan) { return true; };
  start_cluster(2, 100);
  run_for(2s);
  for (const NodeRecord* relay : rank_nodes(membership, Role::Relay, ""))
    ASSERT_LE(network.get_host(relay->name).get_connection_count(), 11U) << relay->name;
  network.heal_partitions();
  run_for(3s);
  EXPECT_LT(compute_spread_ms(), 4);
}

TEST_F(TimebaseTest, RelaySynchronizesQuicklyWhileEveryOtherRelayIsDead) {
  start_cluster(2, 100);
  run_for(2s);
  const auto relays = rank_nodes(membership, Role::Relay, "timebase");
  for (const NodeRecord* relay : relays) kill_node(relay->name);
  for (const NodeRecord* relay : std::span(relays).last(10)) {
    start_node(relay->name);
    run_for(1s);
    EXPECT_TRUE(nodes[relay->name]->timebase.is_synchronized()) << relay->name;
    kill_node(relay->name);
  }
}

TEST_F(TimebaseTest, SynchronizedRelaysSendNothingToRigs) {
  start_cluster(2, 40);
  run_for(5s);
  network.should_drop = [](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
    EXPECT_FALSE(source.role == Role::Relay && destination.role == Role::Rig) << source.name;
    return false;
  };
  run_for(2s);
  EXPECT_LT(compute_spread_ms(), 4);
}

TEST_F(TimebaseTest, SynchronizesARegionWithALongBackboneDelay) {
  network.get_delay = [](const NodeRecord& source, const NodeRecord& destination) -> Duration {
    return source.region == destination.region ? 1ms : 180ms;
  };
  start_cluster(2, 4);
  run_for(5s);
  EXPECT_LT(compute_spread_ms(), 4);
}

TEST_F(TimebaseTest, ARestartedNodeLearnsSinceWhenTheTimebaseHasRun) {
  start_cluster(2, 2);
  run_for(20s);
  const auto get_run_start_time = [&] {
    return nodes.at("relay-0")->timebase.get_run_start_time();
  };
  const ClusterTime start_time = get_run_start_time();
  ASSERT_GT(start_time, ClusterTime());
  kill_node("relay-0");
  start_node("relay-0");
  run_for(2s);
  EXPECT_EQ(get_run_start_time(), start_time);

  const ClusterTime last_time = last_times.at("relay-0");
  for (const NodeRecord& node : membership.nodes) kill_node(node.name);
  for (const NodeRecord& node : membership.nodes) start_node(node.name);
  run_for(5s);
  EXPECT_GE(get_run_start_time(), last_time);
}

TEST_F(TimebaseTest, FollowsDriftWithoutRunningAway) {
  start_cluster(2, 6);
  run_for(300s);
  EXPECT_LT(compute_spread_ms(), 2);
  const double reference_drift_ms = 0.3 * network.get_host(get_reference_name()).clock_drift_ppm;
  EXPECT_NEAR(compute_wall_clock_lead_ms("rig-0"), reference_drift_ms, 2);
}

TEST_F(TimebaseTest, OneWayQueueDoesNotMoveTheClock) {
  start_cluster(1, 1);
  for (const NodeRecord& node : membership.nodes) {
    network.get_host(node.name).clock_drift_ppm = node.role == Role::Relay ? -200 : 0;
  }
  run_for(3s);
  network.get_delay = [](const NodeRecord& source, const NodeRecord&) {
    return source.role == Role::Encoder ? 60ms : 1ms;
  };
  run_for(60s);
  EXPECT_LT(std::chrono::abs(last_times["rig-0"] - last_times["encoder-0"]), 1ms);
  // The queue hides this relay's drift, up to its own length.
  EXPECT_LT(last_times["encoder-0"] - last_times["relay-0"], 60ms);
}

TEST_F(TimebaseTest, LastingDelayOfANodeWithSeveralSourcesMovesNoClock) {
  start_cluster(2, 1);
  for (const NodeRecord& node : membership.nodes) network.get_host(node.name).clock_drift_ppm = 0;
  for (const NodeName name : {"rig-0", "relay-0"}) {
    for (const bool is_outbound : {false, true}) {
      SCOPED_TRACE(name + (is_outbound ? " outbound" : " inbound"));
      set_link_delay(name, 1ms);
      run_for(10s);
      const double initial_lead_ms = compute_wall_clock_lead_ms(name);
      network.get_delay = [=](const NodeRecord& source, const NodeRecord& destination) {
        return (is_outbound ? source : destination).name == name ? 60ms : 1ms;
      };
      run_for(150s);  // Drift has then voided every sample from before the delay.
      EXPECT_NEAR(compute_wall_clock_lead_ms(name), initial_lead_ms, 2);
    }
  }
}

TEST_F(TimebaseTest, LossOfTheSourceDuringADelayMovesNoClock) {
  start_cluster(2, 1);
  run_for(3s);
  network.get_delay = [](const NodeRecord&, const NodeRecord& destination) {
    return destination.role == Role::Relay ? 60ms : 1ms;
  };
  run_for(3s);
  ASSERT_LT(compute_spread_ms(), 5);
  kill_node(get_reference_name());
  run_for(10s);
  EXPECT_LT(compute_spread_ms(), 10);
}

TEST_F(TimebaseTest, RigThatRestartsDuringADelayAgreesWithTheOthers) {
  start_cluster(1, 1);
  run_for(3s);
  network.get_delay = [](const NodeRecord& source, const NodeRecord&) {
    return source.role == Role::Rig ? 100ms : 1ms;
  };
  run_for(3s);
  ASSERT_LT(compute_spread_ms(), 5);
  kill_node("rig-0");
  run_for(15s);
  start_node("rig-0");
  run_for(5s);
  const double spread_ms = compute_spread_ms();
  EXPECT_LT(spread_ms, 55);
  VOXCAST_EXPECT_FAILURE("T15-3", [&] { EXPECT_LT(spread_ms, 16); });
}

TEST_F(TimebaseTest, RigThatRestartsBehindADelayedUplinkAgreesWithTheOthers) {
  start_cluster(3, 8, 2);
  run_for(3s);
  network.get_delay = [](const NodeRecord& source, const NodeRecord& destination) {
    return source.role == Role::Rig && destination.role != Role::Rig ? 100ms : 1ms;
  };
  run_for(3s);
  for (const NodeName name : {"rig-0", "rig-1"}) {
    kill_node(name);
    run_for(15s);
    start_node(name);
    run_for(15s);
    EXPECT_LT(compute_spread_ms(), 6) << name;
  }
}

TEST_F(TimebaseTest, DelayedRigKeepsItsTimeThroughTwoLossesOfItsSource) {
  start_cluster(3, 1);
  for (NodeRecord& node : membership.nodes) node.region = node.name;
  for (const auto& [name, node] : nodes)
    node->timebase.set_membership(network.get_host(name).get_time(), membership);
  run_for(3s);
  network.get_delay = [](const NodeRecord& source, const NodeRecord&) {
    return source.name == "rig-0" ? 200ms : 1ms;
  };
  const auto encoders = rank_nodes(membership, Role::Encoder, "timebase");
  run_for(3s);
  for (const NodeRecord* encoder : std::span(encoders).first(2)) {
    kill_node(encoder->name);
    run_for(100s);
    EXPECT_LT(compute_spread_ms(), 6) << encoder->name;
  }
  network.get_delay = [](const NodeRecord&, const NodeRecord& destination) {
    return destination.name == "rig-0" ? 200ms : 1ms;
  };
  run_for(10s);
  EXPECT_LT(compute_spread_ms(), 6) << "after the delay changed direction";
  set_link_delay("rig-0", 1ms);
  run_for(5s);
  EXPECT_LT(compute_spread_ms(), 2);
}

TEST_F(TimebaseTest, DelayThatBecomesOneWayAfterALossOfTheSourceMovesNoClock) {
  start_cluster(2, 1);
  run_for(3s);
  set_link_delay("rig-0", 60ms);
  run_for(3s);
  kill_node(get_reference_name());
  run_for(6s);
  network.get_delay = [](const NodeRecord&, const NodeRecord& destination) {
    return destination.name == "rig-0" ? 60ms : 1ms;
  };
  run_for(20s);
  EXPECT_LT(compute_spread_ms(), 6);
  set_link_delay("rig-0", 1ms);
  run_for(5s);
  EXPECT_LT(compute_spread_ms(), 2);
}

TEST_F(TimebaseTest, DelayThatBecomesOneWayAtAnEqualRoundTripMovesNoClock) {
  start_cluster(2, 1);
  run_for(3s);
  set_link_delay("rig-0", 60ms);
  run_for(3s);
  kill_node(get_reference_name());
  run_for(6s);
  network.get_delay = [](const NodeRecord&, const NodeRecord& destination) {
    return destination.name == "rig-0" ? 119ms : 1ms;
  };
  run_for(20s);
  const double spread_ms = compute_spread_ms();
  EXPECT_LT(spread_ms, 65);
  VOXCAST_EXPECT_FAILURE("T16-7", [&] { EXPECT_LT(spread_ms, 6); });
}

TEST_F(TimebaseTest, RigsThatStartDuringADelayAgreeAfterItEnds) {
  Duration uplink_delay = 180ms;
  network.get_delay = [&](const NodeRecord& source, const NodeRecord& destination) -> Duration {
    return source.role == destination.role ? 1ms : source.role == Role::Rig ? uplink_delay : 60ms;
  };
  start_cluster(1, 0, 2);
  run_for(6s);
  kill_node("rig-1");
  run_for(15s);
  start_node("rig-1");
  run_for(5s);
  uplink_delay = 60ms;
  run_for(40s);
  network.get_delay = VirtualNetwork::get_region_delay;
  const double spread_ms = compute_spread_ms();
  EXPECT_LT(spread_ms, 65);
  VOXCAST_EXPECT_FAILURE("T24-2", [&] { EXPECT_LT(spread_ms, 6); });
}

TEST_F(TimebaseTest, RigThatRestartsDuringADelayToADistantEncoderKeepsTheOtherRigsTime) {
  Duration uplink_delay = 60ms;
  network.get_delay = [&](const NodeRecord& source, const NodeRecord& destination) -> Duration {
    return source.role == destination.role ? 1ms : source.role == Role::Rig ? uplink_delay : 60ms;
  };
  start_cluster(1, 0, 2);
  run_for(6s);
  for (const char* name : {"rig-0", "rig-1"}) {
    uplink_delay = 180ms;
    kill_node(name);
    run_for(15s);
    start_node(name);
    run_for(10s);
    EXPECT_LT(compute_spread_ms(), 6) << name;
    uplink_delay = 60ms;
    run_for(10s);
    EXPECT_LT(compute_spread_ms(), 6) << name << ", after the delay";
  }
  network.get_delay = VirtualNetwork::get_region_delay;
}

TEST_F(TimebaseTest, NewReferenceWithAOneWayDelayMovesNoClock) {
  start_cluster(2, 1);
  run_for(3s);
  const NodeName next_name = rank_nodes(membership, Role::Encoder, "timebase").back()->name;
  network.get_delay = [=](const NodeRecord& source, const NodeRecord&) {
    return source.name == next_name ? 100ms : 1ms;
  };
  kill_node(get_reference_name());
  run_for(30s);
  EXPECT_LT(compute_spread_ms(), 5);
}

TEST_F(TimebaseTest, NodeThatStartsBehindAQueueStepsNoOtherNode) {
  start_cluster(1, 1);
  run_for(3s);
  for (const bool is_outbound : {true, false}) {
    network.get_delay = [=, this](const NodeRecord& source, const NodeRecord& destination) {
      const bool is_queued = (is_outbound ? source : destination).role == Role::Relay;
      return from_milliseconds(is_queued ? random.draw_uniform(1, 400) : 1);
    };
    const double initial_lead_ms = compute_wall_clock_lead_ms("encoder-0");
    kill_node("relay-0");
    start_node("relay-0");
    const std::optional<TimebaseClock>& clock = nodes["relay-0"]->timebase.get_clock();
    for (int step = 0; step < 50 && !clock; ++step) run_for(50ms);
    ASSERT_TRUE(clock);
    run_for(10s);
    EXPECT_NEAR(compute_wall_clock_lead_ms("encoder-0"), initial_lead_ms, 5);
  }
}

TEST_F(TimebaseTest, IgnoresTheWallClocksOfRestartedEncoders) {
  start_cluster(2, 4);
  for (const Duration wall_clock_error : {1h, -1h}) {
    run_for(2s);
    for (const char* name : {"encoder-0", "encoder-1"}) kill_node(name);
    run_for(5s);
    for (const char* name : {"encoder-0", "encoder-1"}) start_node(name, wall_clock_error);
    run_for(500ms);
    EXPECT_LT(compute_spread_ms(), 4);
    EXPECT_NEAR(compute_wall_clock_lead_ms("rig-0"), 0, 6);
  }
}

TEST_F(TimebaseTest, IsolatedEncoderDoesNotStartATimebase) {
  start_cluster(2, 4);
  run_for(2s);
  const NodeName name = get_reference_name();
  kill_node(name);
  network.isolate_host(name);
  start_node(name, 1h);
  run_for(10s);
  EXPECT_FALSE(nodes[name]->timebase.is_synchronized());
  network.heal_partitions();
  run_for(1s);
  EXPECT_LT(compute_spread_ms(), 4);
  EXPECT_NEAR(compute_wall_clock_lead_ms("rig-0"), 0, 6);
}

TEST_F(TimebaseTest, ContinuesFromAnyPersistedTimeAfterEveryNodeRestarts) {
  start_cluster(2, 4);
  run_for(5s);
  for (const NodeRecord& node : membership.nodes) kill_node(node.name);
  std::erase_if(persisted_times, [](const auto& entry) { return entry.first != "relay-1"; });
  for (const NodeRecord& node : membership.nodes) start_node(node.name, -1h);
  run_for(2s);
  EXPECT_LT(compute_spread_ms(), 4);
}

TEST_F(TimebaseTest, OneDamagedPersistedTimeMovesNoRunningCluster) {
  start_cluster(2, 2);
  run_for(2s);
  for (const auto& [name, error] : {std::pair<NodeName, Duration>("rig-0", 28h),
                                    {get_reference_name(), 1min},
                                    {"relay-1", 2'000'000'000h}}) {
    kill_node(name);
    persisted_times[name] += error;
    start_node(name);
    run_for(62s);
    EXPECT_LT(compute_spread_ms(), 4);
    EXPECT_NEAR(compute_wall_clock_lead_ms(name), 0, 100) << name;
    EXPECT_LT(nodes[name]->timebase.get_time_to_persist(network.get_host(name).get_time()),
              last_times[name] + 11s);
  }
}

TEST_F(TimebaseTest, OneDamagedPersistedTimeOrWallClockMovesNoRestartingCluster) {
  start_cluster(2, 2);
  run_for(2s);
  for (const NodeRecord& damaged : membership.nodes) {
    for (const bool is_file_damaged : {true, false}) {
      for (const NodeRecord& node : membership.nodes) kill_node(node.name);
      run_for(11s);
      if (is_file_damaged) persisted_times[damaged.name] += 28h;
      for (const NodeRecord& node : membership.nodes)
        start_node(node.name, !is_file_damaged && node == damaged ? 28h : 0h);
      run_for(3s);
      EXPECT_LT(compute_spread_ms(), 4);
      ASSERT_NEAR(compute_wall_clock_lead_ms(damaged.name), 0, 100) << damaged.name;
    }
  }
}

TEST_F(TimebaseTest, TwoReturningNodesAdvanceATimebaseThatStartedTooEarly) {
  start_cluster(2, 30);
  run_for(5s);
  for (const NodeRecord& node : membership.nodes) kill_node(node.name);
  const std::set<NodeName> late_names = {"relay-7", "relay-20"};
  std::erase_if(persisted_times,
                [&](const auto& entry) { return !late_names.contains(entry.first); });
  const ClusterTime stop_time = std::exchange(last_times, {})["rig-0"];
  for (const bool is_late : {false, true}) {
    for (const NodeRecord& node : membership.nodes) {
      if (late_names.contains(node.name) == is_late) start_node(node.name, -1h);
    }
    run_for(6s);
    EXPECT_LT(compute_spread_ms(), 4);
    EXPECT_EQ(last_times["rig-0"] > stop_time, is_late);
  }
}

TEST_F(TimebaseTest, StartsAndStaysConnectedWithDeadNodesListed) {
  start_cluster(10, 30);
  kill_node(get_reference_name());
  run_for(4s);
  EXPECT_LT(compute_spread_ms(), 4);
  for (const NodeRecord& node : membership.nodes) {
    if (nodes.contains(node.name) && node.role != Role::Relay) kill_node(node.name);
  }
  run_for(30s);
  EXPECT_LT(compute_spread_ms(), 3);
}

TEST_F(TimebaseTest, ConvergesAfterALongPartitionAndAPause) {
  start_cluster(2, 4);
  network.get_host("relay-1").clock_drift_ppm = 450;
  run_for(2s);
  network.isolate_host("relay-1");
  run_for(400s);
  EXPECT_GT(compute_spread_ms(), 100);
  network.heal_partitions();
  network.get_host(get_reference_name()).pause_for(3s);
  run_for(10s);
  EXPECT_LT(compute_spread_ms(), 3);
}

TEST_F(TimebaseTest, RigsRepeatNoTimeAfterACrashOfAllNodesAtAnyMoment) {
  write_duration = 300ms;
  start_cluster(1, 1);
  run_for(6s);
  for (const Duration run_duration :
       {200ms, 400ms, 600ms, 800ms, 2000ms, 7000ms, 25000ms, 2000ms}) {
    for (const NodeRecord& node : membership.nodes) crash_node(node);
    for (const NodeRecord& node : membership.nodes) start_node(node.name);
    run_for(run_duration);
  }
  EXPECT_LT(compute_spread_ms(), 4);
}

TEST_F(TimebaseTest, RigStartsDespiteAStalledDisk) {
  write_duration = 1h;
  start_cluster(1, 1);
  run_for(1500ms);
  EXPECT_LT(compute_spread_ms(), 4);
}

TEST_F(TimebaseTest, NodesStayTogetherWhileTheReferenceHasASlowLink) {
  start_cluster(2, 2);
  run_for(3s);
  const NodeName reference_name = get_reference_name();
  set_link_delay(reference_name, 400ms);
  run_for(200s);
  kill_node(reference_name);
  EXPECT_LT(compute_spread_ms(), 4);
}

TEST_F(TimebaseTest, NodesThatRestartInsideAPartitionDoNotMoveTheCluster) {
  start_cluster(2, 2);
  for (const NodeRecord& node : membership.nodes) network.get_host(node.name).clock_drift_ppm = 0;
  run_for(3s);
  for (const Duration partition_duration : {6s, 20s}) {
    for (const Duration wall_clock_error : {0h, 1h}) {
      for (const char* other_name : {"relay-0", "rig-1"}) {
        restart_in_partition({{"encoder-0", wall_clock_error}, {other_name, 0s}});
        run_for(partition_duration);
        EXPECT_TRUE(partition_duration < 10s || nodes["encoder-0"]->timebase.is_synchronized());
        network.heal_partitions();
        run_for(6s);
        ASSERT_NEAR(compute_wall_clock_lead_ms("rig-0"), 0, 100);
        EXPECT_LT(compute_spread_ms(), 4);
      }
    }
  }
}

TEST_F(TimebaseTest, HalfOfTheRigsThatRestartInsideAPartitionDoNotMoveTheCluster) {
  start_cluster(2, 2, 2);
  run_for(3s);
  restart_in_partition({{"encoder-0", 0s}, {"rig-1", 0s}});
  run_for(6s);
  network.heal_partitions();
  run_for(6s);
  EXPECT_NEAR(compute_wall_clock_lead_ms("rig-0"), 0, 100);
}

TEST_F(TimebaseTest, TwoWrongWallClocksInsideAPartitionDoNotMoveTheCluster) {
  start_cluster(2, 2);
  run_for(3s);
  restart_in_partition({{"encoder-0", 1h}, {"relay-0", 1h}});
  run_for(6s);
  network.heal_partitions();
  run_for(6s);
  EXPECT_GT(compute_wall_clock_lead_ms("rig-0"), -100);
  EXPECT_LT(compute_wall_clock_lead_ms("rig-0"), to_milliseconds(1h) + 100);
  VOXCAST_EXPECT_FAILURE("W4", [&] { EXPECT_NEAR(compute_wall_clock_lead_ms("rig-0"), 0, 100); });
}

TEST_F(TimebaseTest, NewEncoderWithAnIncompleteMembershipDoesNotMoveTheCluster) {
  start_cluster(1, 1);
  run_for(3s);
  const NodeRecord record =
      network.add_host({.name = "encoder-1", .role = Role::Encoder, .region = "near"}).record;
  auto records = std::exchange(membership.nodes, {});
  membership.nodes.push_back(record);
  start_node(record.name, 1h);
  run_for(500ms);
  records.push_back(record);
  membership.nodes = records;
  for (const auto& [name, node] : nodes)
    node->timebase.set_membership(network.get_host(name).get_time(), membership);
  run_for(5s);
  EXPECT_NEAR(compute_wall_clock_lead_ms("rig-0"), 0, 100);
}

TEST_F(TimebaseTest, IgnoresTheTimeOfAViewer) {
  start_cluster(1, 1);
  run_for(1s);
  Timebase& timebase = nodes["relay-0"]->timebase;
  const TimePoint now = network.get_host("relay-0").get_time();
  const ClusterTime future_time = timebase.get_cluster_time(now) + 1h;
  const Bytes request = serialize_message(TimebaseRequest{.reading = {true, future_time}});
  timebase.handle_connected(now, 1000, {.role = Role::Viewer});
  timebase.handle_message(now, 1000, request);
  EXPECT_EQ(timebase.get_cluster_time(now), future_time - 1h);
  timebase.handle_connected(now, 1001, {.role = Role::Relay});
  timebase.handle_message(now, 1001, request);
  EXPECT_EQ(timebase.get_cluster_time(now), future_time);
}

}  // namespace
}  // namespace voxcast
