#include "delivery/sender/level_selector.h"

#include <gtest/gtest.h>

#include "delivery/test_media.h"

namespace voxcast {
namespace {

class LevelSelectorTest : public testing::Test {
 protected:
  LevelSelectorTest() { selector.add_frame(make_test_frame(0), 1); }

  // Returns the level after duration.
  double run_with_budget(double size, Duration duration) {
    for (Duration time{}; time < duration; time += test_frame_interval)
      selector.update_level({size, 1e9}, false);
    return selector.get_level();
  }

  LevelSelector selector;
};

TEST_F(LevelSelectorTest, HoldsWhileTheBudgetVariesALittleAndFallsAtOnce) {
  const double level = run_with_budget(30'000, 1s);
  EXPECT_NEAR(selector.get_mean_size(level), 30'000, 1000);
  EXPECT_EQ(run_with_budget(28'500, 2s), level);
  EXPECT_EQ(run_with_budget(30'000, 2s), level);
  EXPECT_NEAR(selector.get_mean_size(run_with_budget(20'000, 1ms)), 20'000, 1000);
}

TEST_F(LevelSelectorTest, RisesAtOnce) {
  run_with_budget(20'000, 2s);
  EXPECT_NEAR(selector.get_mean_size(run_with_budget(46'000, 100ms)), 46'000, 1500);
}

TEST_F(LevelSelectorTest, FindsARungAboveOneThatExceedsTheBudget) {
  StoredFrame frame = make_test_frame(0, 4);
  EncodedLayer track = *frame.layers[3];
  track.role = {.kind = LayerKind::ColorTrack, .parent_distance = 2, .superseded_layers = 0b100};
  track.slices[0].delta_payload.resize(500);
  frame.layers[3] = std::make_shared<EncodedLayer>(track);
  selector = {};
  selector.add_frame(frame, 1);
  EXPECT_EQ(run_with_budget(5000, 1s), 4);
}

TEST_F(LevelSelectorTest, KeepsTheBestResolutionAboveThePreferredSize) {
  StoredFrame frame = make_test_frame(0);
  for (int index = 0; index < 5; ++index) {
    EncodedLayer layer = *frame.layers[index];
    layer.role = {.node_level = static_cast<std::uint8_t>(5 - index), .upsampling_depth = 1};
    frame.layers[index] = std::make_shared<EncodedLayer>(layer);
  }
  selector.add_frame(frame, 1);
  selector.update_level({1e9, 1e9}, true, 0);
  EXPECT_EQ(selector.get_level(), 5);
  EXPECT_EQ(selector.get_preferred_form(), Form::Delta);
}

TEST_F(LevelSelectorTest, ForgetsTheRungsOfAnEarlierLadder) {
  EXPECT_EQ(run_with_budget(1e6, 1s), test_layer_count);
  StoredFrame frame = make_test_frame(1, 4);
  EncodedLayer base_layer = *frame.layers[0];
  base_layer.full_layer_count = 4;
  frame.layers[0] = std::make_shared<EncodedLayer>(base_layer);
  selector.add_frame(frame, 1);
  EXPECT_EQ(run_with_budget(1e6, 1ms), 4);
}

TEST_F(LevelSelectorTest, OmitsNodesThatAreTooSmallButNotLayerOne) {
  selector.set_min_node_size(0.01F);
  EXPECT_EQ(run_with_budget(1e6, 1ms), 4);
  selector.set_min_node_size(1);
  EXPECT_EQ(run_with_budget(1e6, 1ms), 2);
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
