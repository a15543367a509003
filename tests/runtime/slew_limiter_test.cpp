#include "runtime/slew_limiter.h"

#include <gtest/gtest.h>

#include "runtime/clock.h"

namespace voxcast {
namespace {

struct SlewLimiterTest : testing::Test {
  // Returns how much the limited time advances.
  Duration run_clocks(Duration duration, int slew_rate_ppm, Duration interval = 10ms) {
    const TimePoint start_time = time;
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      hardware_time += interval;
      slewed_time += interval + interval * slew_rate_ppm / 1'000'000;
      const TimePoint next_time = limiter.limit_time(slewed_time, hardware_time);
      EXPECT_GT(next_time, time);
      time = next_time;
    }
    return time - start_time;
  }

  SlewLimiter limiter;
  TimePoint hardware_time{10'000h};
  TimePoint slewed_time = hardware_time + 7s;
  TimePoint time = limiter.limit_time(slewed_time, hardware_time);
};

TEST_F(SlewLimiterTest, FollowsTheFrequencyCorrectionOfAnOscillatorExactly) {
  for (const int slew_rate_ppm : {0, 100, -100}) {
    run_clocks(100s, slew_rate_ppm);
    EXPECT_EQ(time, slewed_time);
  }
}

TEST_F(SlewLimiterTest, LimitsAFastSlewAfterAnyTimeWithoutOne) {
  for (const int slew_rate_ppm : {83'333, -100'000}) {
    run_clocks(10h, 0, 10s);
    ASSERT_EQ(time, slewed_time);
    EXPECT_LE(abs(run_clocks(10s, slew_rate_ppm) - 10s), 1500us + 20us);
  }
}

TEST_F(SlewLimiterTest, CatchesUpAtTheSameRate) {
  run_clocks(1s, 30'000);
  EXPECT_LE(abs(run_clocks(100s, 0) - 100s - 15ms), 20us);
  run_clocks(100s, 0);
  EXPECT_EQ(time, slewed_time);
}

TEST(Clock, NeverStepsBackAndStartsAtTheSystemTime) {
  Duration min_difference = 1h;
  TimePoint previous_time = get_monotonic_time();
  for (int index = 0; index < 100'000; ++index) {
    const ClockReading reading = read_clocks();
    ASSERT_GE(reading.monotonic_time, previous_time);
    previous_time = reading.monotonic_time;
    min_difference = std::min(min_difference, abs(reading.get_offset()));
  }
  EXPECT_LT(min_difference, 1s);
}

}  // namespace
}  // namespace voxcast
