#include <gtest/gtest.h>

#include "harness/simulator/small_simulation.h"

namespace voxcast {
namespace {

SmallSimulation simulate_pool(const std::string& events) {
  return SmallSimulation(R"(
      scale.test.encoder_count = 40
      scale.test.relay_count = 6
      regions = [{name = 'near', backbone_delay_ms = 5}, {name = 'far', backbone_delay_ms = 70}]
      events = [)" + events + "]",
                         9);
}

struct VenueFault {
  std::string name;
  std::string events;
};

void PrintTo(const VenueFault& fault, std::ostream* stream) { *stream << fault.name; }

using LateVenueTest = testing::TestWithParam<VenueFault>;

TEST_P(LateVenueTest, StartsFewEncoders) {
  const SmallSimulation simulation = simulate_pool(GetParam().events);
  EXPECT_LE(simulation.record.diagnostics.at("stage_encoder_count_max"), 10);
  for (const ViewerRecord& viewer : simulation.record.viewers)
    EXPECT_GT(viewer.frames.decode_records().back().display_time, 8900ms);
}

INSTANTIATE_TEST_SUITE_P(
    Slow, LateVenueTest,
    testing::Values(
        VenueFault{"late_images",
                   "{at_s = 3, kind = 'rig_delay', rig_count = 2, delay_ms = 450, duration_s = 3}"},
        VenueFault{"paused_rigs", "{at_s = 3, kind = 'pause', role = 'rig', duration_s = 1.2}"},
        VenueFault{"cut_without_etcd",
                   "{at_s = 2, kind = 'crash', role = 'control'},"
                   "{at_s = 3, kind = 'partition', role = 'rig', duration_s = 1.5}"},
        VenueFault{"repeated_pauses",
                   "{at_s = 3, kind = 'pause', role = 'rig', duration_s = 0.7,"
                   " repeat_count = 4, repeat_interval_s = 1}"}),
    testing::PrintToStringParamName());

TEST(EncoderPool, SlowSearchFindsTheFewEncodersThatReachTheRigs) {
  const SmallSimulation simulation = simulate_pool(
      "{at_s = 3, kind = 'partition', role = 'encoder', select = 'busiest', fraction = 0.9,"
      " peer_role = 'rig'}");
  const MetricValues metrics = simulation.get_metrics();
  EXPECT_GT(metrics[Metric::RecoveryMaxMs].value(), 400) << "no search was needed";
  EXPECT_LT(metrics[Metric::RecoveryMaxMs].value(), 2000);
}

}  // namespace
}  // namespace voxcast
