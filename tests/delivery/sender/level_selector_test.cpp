#include "delivery/sender/level_selector.h"

#include <gtest/gtest.h>

#include "delivery/test_media.h"

namespace voxcast {
namespace {

class LevelSelectorTest : public testing::Test {
 protected:
  LevelSelectorTest() { selector.add_frame(make_test_frame(0), {}, 1); }

  // Returns the mean frame size of the level after duration.
  double run_with_budget(double size, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += test_frame_interval)
      selector.update_level(now, {size, 1e9}, false);
    return selector.get_mean_size(selector.get_level());
  }

  LevelSelector selector;
  TimePoint now;
};

TEST_F(LevelSelectorTest, HoldsWhileTheBudgetVariesALittleAndFallsAtOnce) {
  EXPECT_NEAR(run_with_budget(30'000, 1s), 30'000, 1);
  EXPECT_NEAR(run_with_budget(29'000, 2s), 30'000, 1);
  EXPECT_NEAR(run_with_budget(31'000, 2s), 30'000, 1);
  EXPECT_NEAR(run_with_budget(20'000, 1ms), 20'000, 1);
}

TEST_F(LevelSelectorTest, DelaysASmallRiseLongerThanALargeOne) {
  run_with_budget(20'000, 2s);
  EXPECT_NEAR(run_with_budget(23'000, 900ms), 20'000, 1);
  EXPECT_NEAR(run_with_budget(23'000, 200ms), 23'000, 1);
  EXPECT_NEAR(run_with_budget(46'000, 250ms), 46'000, 1);
}

TEST_F(LevelSelectorTest, DelaysALargeRiseAfterARecentFall) {
  run_with_budget(40'000, 2s);
  run_with_budget(20'000, 1s);
  EXPECT_NEAR(run_with_budget(40'000, 350ms), 20'000, 1);
  EXPECT_NEAR(run_with_budget(40'000, 200ms), 40'000, 1);
}

TEST(CostSample, ScalesTheLastCompleteFrameByTheBaseLayerAfterASceneCut) {
  RingBuffer<StoredFrame> frames;
  frames.push_back(make_test_frame(0));
  frames.push_back(make_test_frame(1, 1));
  EXPECT_EQ(find_cost_sample(frames, 1).frame, &frames[0]);
  EXPECT_EQ(find_cost_sample(frames, 1).scale, 1);

  EncodedLayer base_layer = *frames[1].layers[0];
  base_layer.slices[0].point_count *= 3;
  frames[1].layers[0] = std::make_shared<EncodedLayer>(base_layer);
  EXPECT_NEAR(find_cost_sample(frames, 1).scale, 3, 0.01);
}

}  // namespace
}  // namespace voxcast
