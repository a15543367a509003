// The effects of core counts, cpu_stall and time_service_error_ms on simulated nodes.
#include <set>

#include <gtest/gtest.h>

#include "harness/simulator/kernel/kernel.h"
#include "harness/simulator/simulated_cluster.h"
#include "harness/simulator/small_simulation.h"

namespace voxcast {
namespace {

double get_metric(const SmallSimulation& simulation, Metric metric) {
  return simulation.get_metrics()[metric].value_or(NAN);
}

// Four stages of 100,000 samples, at 60 frames a second, on one encoder.
const std::string busy_encoder = R"(scale.test.stage_count = 4
    scale.test.encoder_count = 1
    capture.frame_rate_hz = 60
    scene = [{point_multiplier = 20}]
    )";

TEST(SlowNodeCpu, AnEncoderSharesItsCoresAmongItsStages) {
  const SmallSimulation starved(busy_encoder + "scale.test.encoder_core_count = 1");
  EXPECT_LT(get_metric(starved, Metric::ArchivedCompleteFraction), 0.5);
  EXPECT_LE(starved.record.diagnostics.at("cpu_cores_encoder"), 1.01);
  const SmallSimulation sufficient(busy_encoder + "scale.test.encoder_core_count = 16");
  EXPECT_GT(get_metric(sufficient, Metric::ArchivedCompleteFraction), 0.99);
  EXPECT_GT(sufficient.record.diagnostics.at("cpu_cores_encoder"), 1.2);
}

// At 240 frames a second, a few hundred viewers are too many for one core.
TEST(SlowNodeCpu, ARelaySendsOnlyWhatItsCoresAllow) {
  const auto simulate_relay = [](int core_count) {
    const Plan plan = make_plan_from_text(R"(duration_s = 3
        capture.frame_rate_hz = 240
        [scale.test]
        rigs_per_stage = 2
        points_per_frame = 5000
        viewer_count = 600
        relay_count = 1
        relay_core_count = )" + std::to_string(core_count));
    ContentSampleCache cache;
    return run_simulation(plan, *ContentCatalog::create(plan, cache, CatalogSampling::SegmentKind))
        .diagnostics;
  };
  const auto starved = simulate_relay(1), sufficient = simulate_relay(16);
  EXPECT_LE(starved.at("cpu_cores_relay"), 1.01);
  EXPECT_GT(sufficient.at("cpu_cores_relay"), 1.2);
  EXPECT_LT(starved.at("relay_rate_datagram_sent"),
            0.8 * sufficient.at("relay_rate_datagram_sent"));
  for (const char* name : {"ticket_check", "server_flight", "viewer_datagram_received"})
    EXPECT_GE(sufficient.at(std::string("relay_rate_") + name), 200) << name;
}

TEST(NodeCpu, RelaysPayForSeatsAndMembershipChanges) {
  const SmallSimulation simulation(R"(scale.test.relay_core_count = 1
    events = [{at_s = 4, duration_s = 1, kind = 'stage_hold'}])");
  for (const char* name : {"seat_report_byte", "membership_change"})
    EXPECT_GT(simulation.record.diagnostics.at(std::string("relay_rate_") + name), 0) << name;
}

TEST(NodeCpu, AStallDelaysFramesUntilItIsReverted) {
  const std::string two_cores =
      "scale.test.encoder_core_count = 2\nscale.test.relay_core_count = 2\n";
  for (const std::string& scale : {std::string(), two_cores}) {
    for (const char* role : {"relay", "encoder"}) {
      const SmallSimulation simulation(
          scale + "[[events]]\nkind = 'cpu_stall'\nat_s = 3\nduration_s = 1\n" +
          "stall_fraction = 1\nrole = '" + role + "'");
      EXPECT_NEAR(get_metric(simulation, Metric::FreezeMaxMs), 1100, 300) << scale << role;
    }
  }
}

TEST(NodeCpu, AStallSlowsTheThreadsOfAnEncoder) {
  const std::string stall =
      "\nevents = [{kind = 'cpu_stall', role = 'encoder', stall_fraction = 0.7}]";
  EXPECT_LT(get_metric(SmallSimulation(busy_encoder + "scale.test.encoder_core_count = 4" + stall),
                       Metric::ArchivedCompleteFraction),
            0.5);
}

TEST(NodeCpu, RecordDoesNotDependOnThreadCount) {
  const SmallSimulation simulation(R"(scale.test.encoder_core_count = 1
    scale.test.relay_core_count = 1
    events = [{kind = 'cpu_stall', role = 'relay', stall_fraction = [0.1, 0.3]},
              {at_s = 2, duration_s = 1, kind = 'crash', role = 'encoder', select = 'busiest'}])");
  EXPECT_TRUE(run_simulation(simulation.plan, simulation.catalog, {.thread_count = 3}) ==
              simulation.record);
}

TEST(TimeService, EachServerDrawsItsOwnErrorWithinTheBound) {
  for (const auto& [text, bound] : {std::pair<std::string, Duration>("", 2ms),
                                    {"time_service_error_ms = 50", 50ms},
                                    {"time_service_error_ms = inf", 1s}}) {
    const SmallSimulation simulation("scale.test.relay_count = 30\n" + text, 1);
    simulation::Kernel kernel(0s, 1);
    simulation::Fabric fabric{simulation.plan};
    const simulation::SimulatedCluster cluster(kernel, fabric, simulation.catalog);
    std::set<Duration> errors;
    for (const auto& node : cluster.get_nodes())
      errors.insert(node->wall_clock_offset - simulation.plan.first_timestamp.time_since_epoch());
    EXPECT_GT(errors.size(), 30);
    EXPECT_NEAR(to_seconds(*errors.begin()) / to_seconds(bound), -0.75, 0.25);
    EXPECT_NEAR(to_seconds(*errors.rbegin()) / to_seconds(bound), 0.75, 0.25);
  }
}

}  // namespace
}  // namespace voxcast
