#include "client/good_second_counter.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

class GoodSecondCounterTest : public testing::Test {
 protected:
  void SetUp() override { counter.set_frames_expected(now, true); }

  void play_frames(int count, Duration interval = 33334us) {
    for (int index = 0; index < count; ++index) {
      counter.add_frame(now, {now + 20ms, 100ms, 4, 6});
      now += interval;
    }
  }
  void wait_for(Duration duration, bool is_expected = true) {
    for (const TimePoint end = now + duration; now < end; now += 100ms)
      counter.set_frames_expected(now, is_expected);
  }
  PlaybackTotals take_totals(ConnectionId connection = 1) {
    return counter.take_summary(connection).totals;
  }

  TimePoint now{1h};
  GoodSecondCounter counter;
};

TEST_F(GoodSecondCounterTest, TheCountStartsWithTheFirstFrame) {
  wait_for(700ms);
  play_frames(91);
  EXPECT_EQ(take_totals(), (PlaybackTotals{3, 3, 0, 0, 0, 91, 4 * 91, 6 * 91, 9100}));
}

TEST_F(GoodSecondCounterTest, AFreezeSpoilsEachSecondThatItTouches) {
  play_frames(45);
  wait_for(2s);
  play_frames(46);
  const PlaybackTotals totals = take_totals();
  EXPECT_EQ(totals.watched_second_count, 5U);
  EXPECT_EQ(totals.good_second_count, 2U);
  EXPECT_EQ(totals.freeze_count, 1U);
  EXPECT_NEAR(totals.frozen_ms, 2033, 2);
  EXPECT_EQ(totals.longest_freeze_ms, 2033U);
}

TEST_F(GoodSecondCounterTest, AViewerThatNeverGetsAFrameIsFrozen) {
  wait_for(5100ms);
  EXPECT_EQ(take_totals(), (PlaybackTotals{5, 0, 1, 5000, 5000}));
}

TEST_F(GoodSecondCounterTest, ASecondNeedsMostFramesOfTheStagesRate) {
  play_frames(41, 50ms);
  EXPECT_EQ(take_totals().good_second_count, 0U);
  counter.set_frame_interval(200ms);
  play_frames(15, 200ms);
  const PlaybackTotals totals = take_totals();
  EXPECT_EQ(totals.good_second_count, 2U);
  EXPECT_EQ(totals.freeze_count, 0U);
}

TEST_F(GoodSecondCounterTest, NeitherAHoldNorASuspensionCounts) {
  play_frames(31);
  wait_for(30s, false);
  wait_for(100ms);
  play_frames(31);
  now += 1h;
  wait_for(200ms);
  play_frames(31);
  const PlaybackTotals totals = take_totals();
  EXPECT_EQ(totals.watched_second_count, 3U);
  EXPECT_EQ(totals.good_second_count, 3U);
}

TEST_F(GoodSecondCounterTest, TheNextRelayGetsTheOutageButNothingThatWasSent) {
  play_frames(31);
  const std::uint32_t epoch = counter.take_summary(1).epoch;
  play_frames(30);
  EXPECT_EQ(counter.take_summary(1).epoch, epoch);
  EXPECT_EQ(take_totals(1).good_second_count, 2U);
  wait_for(3s);
  play_frames(1);
  const PlaybackSummary summary = counter.take_summary(2);
  EXPECT_GT(summary.epoch, epoch);
  EXPECT_EQ(summary.totals.watched_second_count, 3U);
  EXPECT_EQ(summary.totals.good_second_count, 0U);
  EXPECT_FALSE(counter.has_unsent_totals());
}

}  // namespace
}  // namespace voxcast
