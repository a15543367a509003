#include <fmt/format.h>
#include <gtest/gtest.h>

#include "harness/simulator/small_simulation.h"

namespace voxcast {
namespace {

struct Conditions {
  int rig_delay_ms = 0;
  int backbone_delay_ms = 5;
  int round_trip_ms = 20;
  int decoder_slowdown = 1;
  int display_rate_hz = 240;
};

struct MeasuredPhases {
  explicit MeasuredPhases(const Conditions& conditions) {
    const SmallSimulation simulation(
        fmt::format(R"(
          scale.test.relay_count = 2
          audience.display_rate_hz = {}
          events = [{{at_s = 0, kind = 'rig_delay', rig_count = 2, delay_ms = {}}}]
          regions = [{{name = 'all', backbone_delay_ms = {}, relay_fraction = 1, viewer_fraction = 1}}]
          [[cohorts]]
          name = 'viewers'
          link = {{downlink_mbps = 80, uplink_mbps = 80, rtt_ms = {}}}
          decoder_slowdown = {}
          )",
                    conditions.display_rate_hz, conditions.rig_delay_ms,
                    conditions.backbone_delay_ms, conditions.round_trip_ms,
                    conditions.decoder_slowdown),
        /*duration_s=*/12);
    const Evaluation evaluation =
        evaluate_run(RunContext(simulation.plan, simulation.record, simulation.catalog));
    table = evaluation.time_table;
    const TimeSeriesBin total = evaluation.audience.time_series.get_total();
    true_age_ms = to_milliseconds(total.age_sum) / static_cast<double>(total.frame_count);
    sensor_latency_ms = to_milliseconds(simulation.plan.stages[0].sensor_latency);
  }

  double get_mean_ms(Phase phase) const {
    return to_milliseconds(table.phases.get_phase(phase).get_mean());
  }

  TimeTable table;
  double true_age_ms = 0;  // On the harness's clock, over every displayed frame.
  double sensor_latency_ms = 0;
};

// The playout margin adapts to every change, and the refresh depends on the frame's phase.
void expect_only_increase(const Conditions& conditions, Phase increased_phase, double increase_ms) {
  const MeasuredPhases before({}), after(conditions);
  for (int index = 0; index < static_cast<int>(Phase::Refresh); ++index) {
    const auto phase = static_cast<Phase>(index);
    if (phase == Phase::PlayoutMargin) continue;
    EXPECT_NEAR(after.get_mean_ms(phase) - before.get_mean_ms(phase),
                phase == increased_phase ? increase_ms : 0, 1.5)
        << phase_descriptions[index].name;
  }
  EXPECT_NEAR(after.get_mean_ms(Phase::Total), after.true_age_ms, 3);
}

TEST(SimulatedTimeTable, PhasesMatchTheScenarioAndSumToTheTrueAge) {
  const MeasuredPhases phases({});
  EXPECT_GE(phases.table.sample_count, 30U);
  EXPECT_NEAR(phases.get_mean_ms(Phase::Sensors), phases.sensor_latency_ms, 1);
  EXPECT_NEAR(phases.get_mean_ms(Phase::Backbone), 5, 1);
  EXPECT_NEAR(phases.get_mean_ms(Phase::AccessLink), 10, 2);
  double sum_ms = 0;
  for (int index = 0; index < static_cast<int>(Phase::Total); ++index)
    sum_ms += phases.get_mean_ms(static_cast<Phase>(index));
  EXPECT_NEAR(sum_ms, phases.true_age_ms, 3);
  ASSERT_GT(phases.table.arrivals.size(), 60U);
  EXPECT_NEAR(to_milliseconds(phases.table.arrivals.back().lags.all), 5, 1);
}

TEST(SimulatedTimeTable, RigDelayAppearsInSensors) {
  expect_only_increase({.rig_delay_ms = 30}, Phase::Sensors, 30);
}

TEST(SimulatedTimeTable, BackboneDelayAppearsInBackbone) {
  expect_only_increase({.backbone_delay_ms = 45}, Phase::Backbone, 40);
}

TEST(SimulatedTimeTable, RoundTripAppearsInAccessLink) {
  expect_only_increase({.round_trip_ms = 80}, Phase::AccessLink, 30);
}

TEST(SimulatedTimeTable, SlowDecoderAppearsInDecoding) {
  const double decode_ms = MeasuredPhases({}).get_mean_ms(Phase::Decoding);
  const double slow_decode_ms =
      MeasuredPhases({.decoder_slowdown = 4}).get_mean_ms(Phase::Decoding);
  EXPECT_GT(decode_ms, 0);
  EXPECT_NEAR(slow_decode_ms / decode_ms, 4, 0.5);
}

TEST(SimulatedTimeTable, SlowDisplayAppearsInRefresh) {
  EXPECT_LT(MeasuredPhases({}).get_mean_ms(Phase::Refresh), 1000.0 / 240);
  EXPECT_NEAR(MeasuredPhases({.display_rate_hz = 47}).get_mean_ms(Phase::Refresh), 500.0 / 47, 3);
}

}  // namespace
}  // namespace voxcast
