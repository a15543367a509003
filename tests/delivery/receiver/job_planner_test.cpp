#include "delivery/receiver/job_planner.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "delivery/sliced_frames.h"

namespace voxcast {
namespace {

// All slices have the 16 mm rung of 8,000 points. The last one matters most.
class JobPlannerTest : public testing::Test {
 protected:
  JobPlannerTest() {
    for (int slice = 0; slice < performer_count; ++slice) {
      const int rank = (performer_count - 1 - slice) * SliceHint::ranks_per_level / 2;
      pending.hints.push_back({.rank = static_cast<std::uint8_t>(rank), .area = 255});
    }
  }

  std::vector<int> plan_depths(const JobLimits& limits) {
    intact_layer_count = planner.plan_job(pending, {}, limits, frame);
    const UpsamplingDepths depths = frame.upsampling_depths.value_or(UpsamplingDepths{});
    return {depths.begin(), depths.begin() + performer_count};
  }

  const std::vector<SharedLayer> layers = make_sliced_frame(0);
  PendingFrame pending{.frame = make_frame_units(layers, Form::Key, 4), .layer_mask = 0b1111};
  JobPlanner planner;
  FrameUnits frame;
  int intact_layer_count = 0;
};

TEST_F(JobPlannerTest, SpendsThePointsOnTheNodesThatLookLargest) {
  EXPECT_EQ(plan_depths({1e9, 1e9, 290'000}), (std::vector{0, 0, 0, 0, 0, 0, 1, 1, 1, 2}));
  EXPECT_LE(estimate_point_count(frame), 290'000U);
  EXPECT_EQ(intact_layer_count, 4);
}

TEST_F(JobPlannerTest, UpsamplesOnlyAsFarAsTheViewerResolvesAndTheTimeLasts) {
  pending.hints.back().min_level = 1;
  EXPECT_EQ(plan_depths({1e9, 1e9}), (std::vector{2, 2, 2, 2, 2, 2, 2, 2, 2, 1}));
  const double cost = planner.get_unit_cost() + 50'000 * cost_per_upsampled_point;
  for (const JobLimits& limits : {JobLimits{cost, 1e9}, JobLimits{1e9, cost}}) {
    EXPECT_EQ(plan_depths(limits), (std::vector{0, 0, 0, 0, 0, 0, 0, 0, 1, 1}));
    EXPECT_LE(get_decode_cost(frame), cost);
  }
}

TEST_F(JobPlannerTest, HoldsItsDepthsWhileTheLimitAndTheRanksVaryALittle) {
  plan_depths({1e9, 1e9, 130'000});
  const std::vector<int> expected = plan_depths({1e9, 1e9, 150'000});
  pending.hints[7].rank = pending.hints[8].rank - 1;
  EXPECT_EQ(plan_depths({1e9, 1e9, 153'000}), expected);
  EXPECT_NE(plan_depths({1e9, 1e9, 160'000}), expected);
}

TEST_F(JobPlannerTest, DropsWholeSlicesFromTheLeastImportantOn) {
  plan_depths({1e9, 1e9});
  const double unit_cost = planner.get_unit_cost();
  for (const JobLimits& limits : {JobLimits{0.6 * unit_cost, 1e9}, JobLimits{1e9, 1e9, 45'000}}) {
    plan_depths(limits);
    EXPECT_EQ(planner.get_units().slices[3], 0b11'1100'0000U);
    EXPECT_TRUE(std::ranges::is_sorted(frame.units, {}, &FrameUnit::layer_index));
    EXPECT_EQ(intact_layer_count, 2);
  }
}

TEST_F(JobPlannerTest, IgnoresHintsForOtherSlices) {
  pending.hints.pop_back();
  plan_depths({1e9, 1e9, 290'000});
  EXPECT_FALSE(frame.upsampling_depths);
  EXPECT_EQ(frame.point_budget, 290'000U);
}

}  // namespace
}  // namespace voxcast
