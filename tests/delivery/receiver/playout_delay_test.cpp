#include "delivery/receiver/playout_delay.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// Returns the delay after 2 s of frames that arrive min_age after capture, plus up to max_jitter.
Duration add_frames(PlayoutDelay& delay, Duration max_jitter, Duration min_age = 80ms) {
  for (int index = 0; index < 60; ++index) {
    const Duration age = min_age + max_jitter * (2 * index % 5) / 4;
    delay.add_base_arrival({}, age);
    delay.add_frame(age + 30ms, 10ms, 40ms, 335ms);
  }
  return delay.get_delay().value();
}

TEST(PlayoutDelay, GrowsAfterAMissedDeadlineOnASteadyLink) {
  PlayoutDelay delay;
  const Duration initial_delay = add_frames(delay, 0ms);
  EXPECT_EQ(initial_delay, 145ms);
  delay.add_missed_deadline();
  EXPECT_GT(add_frames(delay, 0ms), initial_delay + 10ms);
}

TEST(PlayoutDelay, DoesNotTreatAStepInAgeAsJitter) {
  PlayoutDelay delay;
  const Duration initial_delay = add_frames(delay, 0ms);
  EXPECT_LE(add_frames(delay, 0ms, 90ms), initial_delay + 10ms);
}

TEST(PlayoutDelay, HasItsFullMarginFromTheStartUnderJitter) {
  PlayoutDelay delay;
  const Duration initial_delay = add_frames(delay, 16ms);
  for (int miss_count = 0; miss_count < 4; ++miss_count) {
    delay.add_missed_deadline();
    EXPECT_LT(add_frames(delay, 16ms), initial_delay + 5ms);
  }
}

}  // namespace
}  // namespace voxcast
