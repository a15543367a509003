#include "harness/simulator/simulation.h"

#include <gtest/gtest.h>

#include "harness/simulator/small_simulation.h"

namespace voxcast {
namespace {

TEST(Simulation, RecordDoesNotDependOnThreadCount) {
  const SmallSimulation simulation(R"(
    cohorts = [{name = 'a', link = {loss_percent = 2, jitter_p50_ms = 2, viewers_per_link = 2}}]
    events = [{at_s = 2, duration_s = 1, kind = 'crash', role = 'relay', select = 'busiest'},
              {at_s = 3, duration_s = 1, kind = 'disk_loss', role = 'archive', select = 'random'}])");
  EXPECT_GT(simulation.record.viewers[0].frames.decode_records().size(), 150);
  EXPECT_TRUE(run_simulation(simulation.plan, simulation.catalog, {.thread_count = 3}) ==
              simulation.record);
}

TEST(Simulation, FaultsBeyondThePromisesShowInTheMetrics) {
  const MetricValues metrics = SmallSimulation(R"(events = [
    {at_s = 3, kind = 'power_loss', role = 'relay', select = 'all'},
    {at_s = 3, duration_s = 1, kind = 'disk_loss', role = 'archive', select = 'all'}])")
                                   .get_metrics();
  EXPECT_GT(metrics[Metric::FreezeMaxMs], 2600);
  EXPECT_GE(metrics[Metric::ArchiveMismatchCount], 30);
}

TEST(Simulation, EachFrozenSecondIsRecordedWithItsCause) {
  for (const auto& [role, cause] :
       {std::pair("relay", FreezeCause::NoAnswer), std::pair("encoder", FreezeCause::NoSource)}) {
    const SmallSimulation simulation(
        "events = [{at_s = 3, kind = 'power_loss', select = 'all', role = '" + std::string(role) +
        "'}]");
    for (const ViewerRecord& viewer : simulation.record.viewers) {
      ASSERT_EQ(viewer.freeze_samples.size(), 2U) << role;
      EXPECT_NEAR(to_seconds(viewer.freeze_samples.back().frozen_duration), 2.2, 0.2) << role;
      EXPECT_EQ(viewer.freeze_samples.back().cause, cause) << role;
    }
  }
}

// A frame that exceeds the budget is not displayed, so it would spoil its second.
TEST(Simulation, ViewersPlayWithinTheirPointBudget) {
  const SmallSimulation simulation("cohorts = [{name = 'a', max_point_count = 3000}]");
  for (const ViewerRecord& viewer : simulation.record.viewers) {
    const int layer_count = count_decoded_layers(viewer.frames.decode_records().back().slices);
    EXPECT_GT(layer_count, 1);
    EXPECT_LT(layer_count, simulation.catalog.get_frame(0, 0).layers.size());
  }
  EXPECT_EQ(simulation.get_metrics()[Metric::GoodSecondFraction], 1);
}

TEST(Simulation, AHoldStopsTheFramesAndIsNoFreeze) {
  SmallSimulation simulation("events = [{at_s = 2.5, duration_s = 1, kind = 'stage_hold'}]");
  const MetricValues metrics = simulation.get_metrics();
  EXPECT_EQ(metrics[Metric::HeldFrameCount], 0);
  EXPECT_NEAR(metrics[Metric::HoldDurationMaxMs].value_or(0), 1200, 200);
  EXPECT_LT(metrics[Metric::FreezeMaxMs].value_or(1000), 100);
  // Each of the four viewers displays the 30 frames of the second before the hold.
  simulation.record.holds.at(0).confirmed = {1500ms, 2500ms};
  EXPECT_NEAR(simulation.get_metrics()[Metric::HeldFrameCount].value_or(0), 120, 8);
}

TEST(Simulation, AnExportOmitsAHoldAndNothingElse) {
  SmallSimulation simulation("events = [{at_s = 2.5, duration_s = 1, kind = 'stage_hold'}]");
  EXPECT_EQ(simulation.get_metrics()[Metric::ExportedHeldFrameCount], 0);
  EXPECT_EQ(simulation.get_metrics()[Metric::OmittedLiveFrameCount], 0);
  simulation.record.holds.at(0) = {.issued = {1s, 2s}, .live_time = 0s};
  EXPECT_NEAR(simulation.get_metrics()[Metric::ExportedHeldFrameCount].value_or(0), 30, 2);
  EXPECT_NEAR(simulation.get_metrics()[Metric::OmittedLiveFrameCount].value_or(0), 33, 8);
}

TEST(Simulation, ViewersFollowTheirPlan) {
  const SmallSimulation simulation(R"(audience.clock_offset_ms = -9000
    cohorts = [{name = 'a', join_window_s = 1, leave_window_s = 5}]
    events = [{at_s = 2, duration_s = 1, kind = 'viewer_pause'}])");
  for (const ViewerRecord& viewer : simulation.record.viewers) {
    std::array<int, 6> frame_counts{};
    for (const DisplayRecord& frame : viewer.frames.decode_records()) {
      ++frame_counts[frame.display_time / 1s];
    }
    EXPECT_EQ(frame_counts[0] + frame_counts[2] + frame_counts[5], 0);
    EXPECT_GT(std::min({frame_counts[1], frame_counts[3], frame_counts[4]}), 15);
  }
  EXPECT_EQ(simulation.get_metrics()[Metric::LateFrameCount], 0);
}

}  // namespace
}  // namespace voxcast
