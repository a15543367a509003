#include "delivery/sender/frame_rate_limiter.h"

#include <cmath>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

class FrameRateLimiterTest : public testing::Test {
 protected:
  void hold_delay(Duration standing_delay, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 50ms)
      limiter.update_limit(now, standing_delay, 300ms);
  }

  bool is_limited() const {
    return limiter.get_max_fraction() < 1 || std::isfinite(limiter.get_max_rate_factor());
  }

  FrameRateLimiter limiter;
  TimePoint now{1h};
};

TEST_F(FrameRateLimiterTest, IgnoresAQueueThatIsNotLateForASecond) {
  for (int index = 0; index < 3; ++index) {
    hold_delay(320ms, 5s);
    EXPECT_FALSE(is_limited());
    hold_delay(900ms, 900ms);
    EXPECT_FALSE(is_limited());
  }
}

TEST_F(FrameRateLimiterTest, IgnoresALateQueueSoonAfterTheStreamHadALargeShareOfTheLink) {
  for (int index = 0; index < 90; ++index) limiter.count_frame(33ms, 0.2, 0.01);
  hold_delay(500ms, 2s);
  EXPECT_FALSE(is_limited());
  for (int index = 0; index < 1200; ++index) limiter.count_frame(33ms, 0.01, 0.01);
  hold_delay(500ms, 2s);
  EXPECT_TRUE(is_limited());
}

TEST_F(FrameRateLimiterTest, EndsWithinASecondBehindAQueueThatDoesNotDrain) {
  hold_delay(500ms, 2s);
  EXPECT_LT(limiter.get_max_fraction(), 0.5);
  hold_delay(150ms, 500ms);
  EXPECT_TRUE(is_limited());
  EXPECT_GT(limiter.get_max_fraction(), 0.5);
  hold_delay(150ms, 600ms);
  EXPECT_FALSE(is_limited());
}

TEST_F(FrameRateLimiterTest, LastsWhileADrainedQueueReturns) {
  hold_delay(500ms, 2s);
  hold_delay(0ms, 100ms);
  hold_delay(150ms, 60s);
  EXPECT_NEAR(limiter.get_max_fraction(), 0.7, 0.1);
  EXPECT_EQ(limiter.get_max_rate_factor(), 1);
  hold_delay(0ms, 2s);
  EXPECT_EQ(limiter.get_max_fraction(), 1);
  EXPECT_NEAR(limiter.get_max_rate_factor(), 2, 0.2);
  hold_delay(0ms, 2100ms);
  EXPECT_FALSE(is_limited());
}

}  // namespace
}  // namespace voxcast
