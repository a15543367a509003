#include "delivery/receiver/playout_delay.h"

#include <functional>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

constexpr Duration min_margin = 15ms;

class PlayoutDelayTest : public testing::Test {
 protected:
  // Returns the delay after frames that are ready at the ages that get_age returns for their index.
  Duration add_frames(Duration duration, const std::function<Duration(int)>& get_age) {
    for (int index = 0; index < 30 * duration / 1s; ++index) {
      const Duration age = get_age(index);
      delay.add_base_arrival(now += 33ms, age - 30ms);
      delay.add_frame(age, round_trip_time, 335ms);
    }
    return delay.get_delay().value();
  }
  Duration add_frames(Duration duration, Duration age) {
    return add_frames(duration, [&](int) { return age; });
  }

  PlayoutDelay delay;
  TimePoint now;
  Duration round_trip_time = 30ms;
};

TEST_F(PlayoutDelayTest, HasTheLeastMarginOnASteadyLink) {
  EXPECT_EQ(add_frames(2s, 110ms), 110ms + min_margin);
}

TEST_F(PlayoutDelayTest, IgnoresTheAgeOfTheStoredFrameThatStartsAStream) {
  EXPECT_EQ(add_frames(2s, [](int index) { return index == 0 ? 200ms : 110ms; }),
            110ms + min_margin);
}

TEST_F(PlayoutDelayTest, LeavesTimeForALongStallOnlyIfTheRelayHasShortOnes) {
  delay.set_relay_jitter(10ms);
  EXPECT_EQ(add_frames(2s, 110ms), 110ms + min_margin);
  delay.set_relay_jitter(300ms);
  EXPECT_EQ(add_frames(4s, 110ms), 170ms);
}

TEST_F(PlayoutDelayTest, LeavesTimeForOneRepairBeforeAnyLoss) {
  round_trip_time = 80ms;
  EXPECT_GT(add_frames(2s, 110ms) + max_playout_lateness, 110ms + round_trip_time);
}

TEST_F(PlayoutDelayTest, GrowsAfterAMissedDeadlineOnASteadyLink) {
  const Duration initial_delay = add_frames(2s, 110ms);
  const auto get_age = [](int index) { return index == 0 ? 180ms : 110ms; };
  EXPECT_GT(add_frames(2s, get_age), initial_delay + 10ms);
}

TEST_F(PlayoutDelayTest, CoversALargePeakAfterSeeingOnlyManySmallOnes) {
  const auto get_age = [](int index) { return index % 15 == 7 ? 140ms : 110ms; };
  EXPECT_GE(add_frames(3s, get_age) + max_playout_lateness, 110ms + 80ms);
}

TEST_F(PlayoutDelayTest, ForgetsOneEarlyPeakWithinSeconds) {
  add_frames(2s, 110ms);
  ASSERT_GT(add_frames(2s, [](int index) { return index == 0 ? 180ms : 110ms; }), 130ms);
  EXPECT_EQ(add_frames(8s, 110ms), 110ms + min_margin);
}

TEST_F(PlayoutDelayTest, DoesNotTreatAStepInAgeAsJitter) {
  const Duration initial_delay = add_frames(2s, 110ms);
  EXPECT_LE(add_frames(2s, 120ms), initial_delay + 10ms);
  EXPECT_EQ(add_frames(10s, 150ms), 150ms + min_margin);
}

TEST_F(PlayoutDelayTest, HasItsFullMarginFromTheStartUnderJitter) {
  const auto get_age = [](int index) { return 110ms + 16ms * (2 * index % 5) / 4; };
  const Duration initial_delay = add_frames(2s, get_age);
  for (int count = 0; count < 4; ++count) EXPECT_EQ(add_frames(2s, get_age), initial_delay);
}

// As an encoder's time does, which varies from frame to frame.
TEST_F(PlayoutDelayTest, CoversBoundedJitterWithoutMultiplyingIt) {
  EXPECT_EQ(add_frames(10s, [](int index) { return 110ms + 20ms * (index % 3); }), 150ms);
}

TEST_F(PlayoutDelayTest, CoversRecurringPeaksUpToTheToleratedLateness) {
  const auto get_age = [](int index) { return index % 90 == 45 ? 210ms : 110ms; };
  EXPECT_EQ(add_frames(60s, get_age), 210ms - max_playout_lateness);
}

TEST_F(PlayoutDelayTest, IgnoresOneBurstOfLateFramesInAMinute) {
  add_frames(60s, 110ms);
  const auto get_age = [](int index) { return 110ms + 60ms * std::max(2 - index, 0); };
  EXPECT_EQ(add_frames(2s, get_age), 110ms + min_margin);
}

TEST_F(PlayoutDelayTest, IgnoresRecurringSuspensions) {
  add_frames(2s, 110ms);
  for (int count = 0; count < 5; ++count) {
    for (Duration age = 341ms; age > 110ms; age -= 33ms)
      delay.add_frame(age, round_trip_time, 335ms);
    EXPECT_EQ(add_frames(3s, 110ms), 110ms + min_margin);
  }
}

TEST_F(PlayoutDelayTest, ForgetsPeaksThatHaveEnded) {
  ASSERT_GT(add_frames(10s, [](int index) { return index % 15 == 7 ? 210ms : 110ms; }), 200ms);
  EXPECT_EQ(add_frames(75s, 110ms), 110ms + min_margin);
}

TEST_F(PlayoutDelayTest, LeavesTimeToHoldAFrameWhoseSuccessorIsMissing) {
  const auto get_age = [](int index) { return index % 15 == 7 ? 360ms : 200ms; };
  EXPECT_LT(add_frames(10s, get_age) + 3 * 33ms, max_frame_age);
}

TEST_F(PlayoutDelayTest, FollowsADistantStageUpToTheMaximum) {
  EXPECT_EQ(add_frames(2s, 300ms), 300ms + min_margin);
  EXPECT_EQ(add_frames(5s, 345ms), 335ms);
}

}  // namespace
}  // namespace voxcast
