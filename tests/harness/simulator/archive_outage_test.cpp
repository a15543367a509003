#include <gtest/gtest.h>

#include "harness/simulator/small_simulation.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

TEST(ArchiveOutage, SlowFaultsOfEveryArchiveNodeLoseNoFrameOrLayer) {
  for (const std::string fault :
       {"'crash'", "'pause'", "'power_loss'", "'partition', peer_role = 'encoder'"}) {
    const SmallSimulation simulation(
        "events = [{at_s = 2.3, duration_s = 5, role = 'archive', select = 'all', kind = " + fault +
            "}]",
        14);
    const MetricValues metrics = simulation.get_metrics();
    EXPECT_EQ(metrics[Metric::ArchivedFrameFraction], 1) << fault;
    EXPECT_EQ(metrics[Metric::ArchivedCompleteFraction], 1) << fault;
    EXPECT_EQ(metrics[Metric::ArchiveMismatchCount], 0) << fault;
  }
}

TEST(ArchiveOutage, SlowOutageOfTheVenuesUplinkLosesNoLayer) {
  const std::string partition =
      "{at_s = 2.3, duration_s = 6, role = 'encoder', select = 'all', kind = 'partition', ";
  const SmallSimulation simulation(
      "events = [" + partition + "peer_role = 'archive'}, " + partition + "peer_role = 'relay'}]",
      16);
  const MetricValues metrics = simulation.get_metrics();
  EXPECT_EQ(metrics[Metric::ArchivedFrameFraction], 1);
  EXPECT_EQ(metrics[Metric::ArchivedCompleteFraction], 1);
}

TEST(ArchiveOutage, SlowUplinkOutageAfterATakeoverByAThirdEncoderLosesNoFrame) {
  const std::string partition =
      "{at_s = 6, duration_s = 7, role = 'encoder', select = 'all', kind = 'partition', ";
  const SmallSimulation simulation(
      "scale.test.encoder_count = 3\n"
      "criteria = [{metric = 'archived_frame_fraction', window_s = [6, 16], min = 1}]\n"
      "events = [{at_s = 1, role = 'encoder', select = 'busiest', kind = 'crash'},"
      "{at_s = 3, role = 'encoder', select = 'other', kind = 'crash'}," +
          partition + "peer_role = 'archive'}, " + partition + "peer_role = 'relay'}]",
      24);
  const Evaluation evaluation =
      evaluate_run(RunContext(simulation.plan, simulation.record, simulation.catalog));
  EXPECT_EQ(evaluation.criteria.at(0).value, 1);
}

TEST(ArchiveOutage, SlowCrashOfEveryEncoderLosesNoCapture) {
  const SmallSimulation simulation(
      "events = [{at_s = 2, duration_s = 2, role = 'encoder', select = 'all', kind = 'crash'}]", 8);
  // The encoders are down for a quarter of the run.
  EXPECT_GE(simulation.get_metrics()[Metric::ArchivedFrameFraction], 0.7);
  VOXCAST_EXPECT_FAILURE(
      "L4", [&] { EXPECT_EQ(simulation.get_metrics()[Metric::ArchivedFrameFraction], 1); });
}

TEST(ArchiveOutage, SlowOutageOfEveryEncoderLosesNoWholeSecond) {
  std::vector<std::optional<double>> fractions;
  for (const std::string fault : {"'crash'", "'pause'", "'partition', peer_role = 'rig'"}) {
    const SmallSimulation simulation(
        "criteria = [{metric = 'archived_frame_fraction', window_s = [3, 5], min = 1}]\n"
        "events = [{at_s = 2, duration_s = 4, role = 'encoder', select = 'all', kind = " +
            fault + "}]",
        24);
    const Evaluation evaluation =
        evaluate_run(RunContext(simulation.plan, simulation.record, simulation.catalog));
    ASSERT_EQ(evaluation.audience.metrics[Metric::ArchiveMismatchCount], 0) << fault;
    // The fault lasts a sixth of the run.
    EXPECT_GE(evaluation.audience.metrics[Metric::ArchivedFrameFraction], 0.8) << fault;
    fractions.push_back(evaluation.criteria.at(0).value);
  }
  VOXCAST_EXPECT_FAILURE("L4", [&] {
    for (const std::optional<double>& fraction : fractions) EXPECT_EQ(fraction, 1);
  });
}

TEST(ArchiveOutage, SlowCpuStarvationOfEveryEncoderLosesNoCapture) {
  const SmallSimulation simulation(
      "events = [{at_s = 2, duration_s = 3, role = 'encoder', select = 'all', kind = 'cpu_limit', "
      "multiplier = 0.05}]",
      8);
  EXPECT_EQ(simulation.get_metrics()[Metric::ArchiveMismatchCount], 0);
  EXPECT_GE(simulation.get_metrics()[Metric::ArchivedFrameFraction], 0.8);
  VOXCAST_EXPECT_FAILURE(
      "H4", [&] { EXPECT_GE(simulation.get_metrics()[Metric::ArchivedFrameFraction], 0.99); });
}

TEST(ArchiveOutage, SlowCrashOfEachEncoderDuringItLosesOnlyTheFramesInProgress) {
  const SmallSimulation simulation(
      "criteria = [{metric = 'archived_frame_fraction', window_s = [1, 3.2], min = 1}]\n"
      "events = [{at_s = 2.3, duration_s = 5, role = 'archive', select = 'all', kind = 'crash'},"
      "{at_s = 3.3, duration_s = 1, role = 'encoder', select = 'all', kind = 'crash'}]",
      14);
  const Evaluation evaluation =
      evaluate_run(RunContext(simulation.plan, simulation.record, simulation.catalog));
  EXPECT_EQ(evaluation.criteria.at(0).value, 1);
  EXPECT_EQ(evaluation.audience.metrics[Metric::ArchiveMismatchCount], 0);
}

}  // namespace
}  // namespace voxcast
