#include "delivery/receiver/decode_time_model.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(DecodeTimeModel, LowersTheSafeCostAfterOneSlowFrameAndTheEstimateAfterTwo) {
  DecodeTimeModel model;
  for (int index = 0; index < 30; ++index) model.add_sample(1000, 10ms);
  EXPECT_NEAR(model.get_safe_cost(10ms), 1000, 1);
  model.add_sample(1000, 80ms);
  EXPECT_NEAR(model.get_max_cost(10ms), 1000, 50);
  EXPECT_NEAR(model.get_safe_cost(10ms), 125, 1);
  model.add_sample(1000, 80ms);
  EXPECT_NEAR(model.get_max_cost(10ms), 125, 1);
}

TEST(DecodeTimeModel, DecodesEarlierForAWhileAfterAPreemption) {
  DecodeTimeModel model;
  const auto add_steady_frames = [&](int frame_count) {
    for (int index = 0; index < frame_count; ++index) model.add_sample(1000, 25ms);
  };
  add_steady_frames(30);
  EXPECT_EQ(model.get_lead_time(), 20ms);
  model.add_sample(1000, 65ms);
  add_steady_frames(150);
  EXPECT_GT(model.get_lead_time(), 40ms);
  model.add_sample(1000, 1s);
  EXPECT_EQ(model.get_lead_time(), 70ms);
  add_steady_frames(1200);
  EXPECT_EQ(model.get_lead_time(), 20ms);
}

}  // namespace
}  // namespace voxcast
