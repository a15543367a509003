#include "relay/hidden_excess_tracker.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

class HiddenExcessTrackerTest : public testing::Test {
 protected:
  // Returns the last hidden count.
  std::uint32_t repeat_sum(Duration duration, std::uint32_t relay_count,
                           std::uint32_t excess_count) {
    std::uint32_t hidden_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 250ms) {
      hidden_count = tracker.compute_hidden_count(
          now, {.excess_count = excess_count, .relay_count = relay_count}, member_count);
    }
    return hidden_count;
  }

  HiddenExcessTracker tracker;
  TimePoint now{0s};
  std::uint32_t member_count = 5;
};

TEST_F(HiddenExcessTrackerTest, KeepsTheExcessOfMissingRelaysUntilTheyReturn) {
  EXPECT_EQ(repeat_sum(10s, 5, 7), 0U);
  EXPECT_EQ(repeat_sum(250ms, 3, 2), 5U);
  EXPECT_EQ(repeat_sum(1min, 3, 2), 5U);
  EXPECT_EQ(repeat_sum(1min, 3, 0), 5U);
  EXPECT_EQ(repeat_sum(1min, 3, 9), 5U);
  EXPECT_EQ(repeat_sum(250ms, 5, 0), 0U);
}

TEST_F(HiddenExcessTrackerTest, AddsASecondLossAndEndsItSeparately) {
  repeat_sum(10s, 5, 7);
  EXPECT_EQ(repeat_sum(1min, 4, 6), 1U);
  EXPECT_EQ(repeat_sum(1min, 2, 0), 7U);
  EXPECT_EQ(repeat_sum(250ms, 4, 6), 1U);
}

TEST_F(HiddenExcessTrackerTest, AllowsForALagBetweenTheTwoCounts) {
  for (const AdmissionLoad& intermediate_sum :
       {AdmissionLoad{0, 7, 3}, AdmissionLoad{0, 0, 5}, AdmissionLoad{0, 7, 0}}) {
    repeat_sum(10s, 5, 7);
    repeat_sum(intermediate_sum.relay_count == 0 ? 20s : 4s, intermediate_sum.relay_count,
               intermediate_sum.excess_count);
    EXPECT_EQ(repeat_sum(1min, 3, 0), 7U) << intermediate_sum.relay_count;
  }
}

TEST_F(HiddenExcessTrackerTest, HidesNothingIfTheExcessStaysInTheSum) {
  repeat_sum(10s, 5, 7);
  EXPECT_EQ(repeat_sum(10s, 4, 7), 0U);
  EXPECT_EQ(repeat_sum(10s, 4, 0), 0U);
}

TEST_F(HiddenExcessTrackerTest, ForgetsALossAfterTenMinutesOrTheRemovalOfTheRelay) {
  repeat_sum(10s, 5, 7);
  EXPECT_EQ(repeat_sum(599s, 4, 0), 7U);
  EXPECT_EQ(repeat_sum(2s, 4, 0), 0U);
  repeat_sum(10s, 5, 7);
  EXPECT_EQ(repeat_sum(1min, 4, 0), 7U);
  member_count = 4;
  EXPECT_EQ(repeat_sum(250ms, 4, 0), 0U);
}

}  // namespace
}  // namespace voxcast
