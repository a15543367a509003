#include "protocol/capture_clock.h"

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast {
namespace {

// Every monotonic clock equals the receiver's, so a bound is the delay of the path's requests.
class EncoderOffsetTableTest : public testing::Test {
 protected:
  // Returns the stream's bound after a frame that was captured 200 ms ago.
  double add_frame(std::uint64_t stream_id, ConnectionId connection, Duration request_delay) {
    table.add_bound(now, stream_id, connection, {now + encoder_offset - 200ms},
                    {encoder_offset, encoder_offset + request_delay});
    return to_milliseconds(table.find_max_offset(now, stream_id).value_or(1h));
  }

  TimePoint now{1h};
  Duration encoder_offset{};
  EncoderOffsetTable table;
};

TEST_F(EncoderOffsetTableTest, KeepsTheBoundOnALongerPathAndAddsDrift) {
  EXPECT_NEAR(add_frame(1, 1, 1ms), 1, 0.01);
  now += 10s;
  EXPECT_NEAR(add_frame(1, 2, 80ms), 6, 0.01);
  now += 200s;
  EXPECT_NEAR(add_frame(1, 2, 80ms), 80, 0.01);
}

TEST_F(EncoderOffsetTableTest, AppliesNoBoundToAnotherSendersStream) {
  add_frame(1, 1, 1ms);
  EXPECT_FALSE(table.find_max_offset(now, 2));
  EXPECT_NEAR(add_frame(2, 2, 80ms), 80, 0.01);
}

TEST_F(EncoderOffsetTableTest, NextStreamOfASenderInheritsTheBoundAndItsUncertainty) {
  add_frame(1, 1, 1ms);
  // The sender takes the first encoder's offset for -20 to 30 ms, and the second's for at most 7 s.
  table.add_bound(now, 1, 2, {now - 200ms, 30ms, 50ms}, {0ms, 400ms});
  now += 10s;
  table.add_bound(now, 2, 2, {now + 7s - 200ms, 7s}, {0ms, 400ms});
  EXPECT_NEAR(to_milliseconds(table.find_max_offset(now, 2).value_or(1h)), 7000 + 1 + 20 + 5, 0.01);
}

TEST_F(EncoderOffsetTableTest, DropsAnInheritedBoundAfterAShortStopOfTheLocalClock) {
  add_frame(1, 1, 1ms);
  add_frame(1, 2, 400ms);
  EXPECT_NEAR(add_frame(2, 2, 400ms), 1, 0.01);
  encoder_offset = 50ms;
  EXPECT_NEAR(add_frame(2, 2, 400ms), 450, 0.01);
}

TEST(EncoderOffsetPropertyTest, BoundsContainTheTrueOffsetAfterAnyChangesOfPathAndStream) {
  constexpr std::size_t node_count = 4;  // Of encoders, and of senders.
  Random random(1);
  const auto draw_duration = [&](double max_s) {
    return from_seconds(random.draw_uniform(0, max_s));
  };
  const auto draw_range = [&](Duration offset) {
    return OffsetRange{offset - draw_duration(0.3), offset + draw_duration(0.3)};
  };
  std::array<Duration, 2 * node_count> offsets{};
  for (Duration& offset : offsets) offset = draw_duration(0.5);
  EncoderOffsetTable table;
  TimePoint now(1h);
  for (int step = 0; step < 20'000; ++step) {
    now += 1s;
    for (Duration& offset : offsets) offset += draw_duration(0.0005);
    const std::size_t stream_id = random.draw_index(node_count);
    const ConnectionId connection = node_count + random.draw_index(node_count);
    const OffsetRange upstream = draw_range(offsets[stream_id] - offsets[connection]);
    const CaptureBound bound{now + offsets[stream_id] - draw_duration(0.5), upstream.max,
                             upstream.max - upstream.min};
    const OffsetRange sender_offset = draw_range(offsets[connection]);
    table.add_bound(now, stream_id, connection, bound, sender_offset);
    const auto local = table.translate_bound(now, stream_id, bound, sender_offset);
    ASSERT_TRUE(local);
    ASSERT_GE(local->max_encoder_offset, offsets[stream_id]) << step;
    ASSERT_LE(local->max_encoder_offset - local->offset_uncertainty, offsets[stream_id]) << step;
  }
}

TEST_F(EncoderOffsetTableTest, FollowsASenderThatRaisesItsBound) {
  add_frame(1, 1, 1ms);
  EXPECT_NEAR(add_frame(1, 1, 80ms), 80, 0.01);
}

TEST_F(EncoderOffsetTableTest, DropsABoundFromBeforeTheLocalClockStopped) {
  add_frame(1, 1, 1ms);
  encoder_offset = 5s;
  EXPECT_NEAR(add_frame(1, 2, 1ms), 5001, 0.01);
}

TEST(CaptureClockTrackerTest, TakesTheOffsetOfEveryResponse) {
  const TimePoint now(1h);
  CaptureClockTracker tracker;
  tracker.record_request(now, 2);
  tracker.add_response(now, {2, now, 0ms}, std::nullopt);
  tracker.add_response(now, {1, now, 90ms}, std::nullopt);
  EXPECT_NEAR(to_milliseconds(tracker.get_max_offset(now).value_or(0ms)), 90, 0.01);
}

// The sender's clock equals the local one, and each direction takes 140 ms.
TEST(CaptureClockTrackerTest, ChargesTheRequestsDelayUnlessBothUtcOffsetsFitTheRoundTrip) {
  const auto measure_age_ms = [](std::optional<OffsetRange> local,
                                 std::optional<OffsetRange> remote) {
    const TimePoint time(1h);
    CaptureClockTracker tracker;
    tracker.record_request(time, 1);
    tracker.add_response(time + 280ms, {1, time + 140ms, std::nullopt, remote, 60ms}, local);
    return to_milliseconds(tracker.get_provable_frame_age().value_or(0ms));
  };
  const OffsetRange utc_offset{9s - 2ms, 9s + 2ms};
  EXPECT_NEAR(measure_age_ms(utc_offset, utc_offset), 60 + 140 + 4, 0.5);
  EXPECT_NEAR(measure_age_ms(utc_offset, std::nullopt), 60 + 280, 0.5);
  EXPECT_NEAR(measure_age_ms(std::nullopt, utc_offset), 60 + 280, 0.5);
  EXPECT_NEAR(measure_age_ms(utc_offset, OffsetRange{10s, 10s}), 60 + 280, 0.5);
}

}  // namespace
}  // namespace voxcast
