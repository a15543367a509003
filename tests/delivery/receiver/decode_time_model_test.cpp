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

}  // namespace
}  // namespace voxcast
