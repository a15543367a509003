#include "protocol/capture_clock.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// Every monotonic clock equals the receiver's, so a bound is the delay of the path's requests.
class EncoderOffsetTableTest : public testing::Test {
 protected:
  // Returns the stream's bound after a frame that was captured 200 ms ago.
  double add_frame(std::uint64_t stream_id, ConnectionId connection, Duration request_delay) {
    table.add_bound(now, stream_id, connection, {now + encoder_offset - 200ms},
                    encoder_offset + request_delay);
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

TEST_F(EncoderOffsetTableTest, AppliesNoBoundToAnotherStream) {
  add_frame(1, 1, 1ms);
  EXPECT_FALSE(table.find_max_offset(now, 2));
  EXPECT_NEAR(add_frame(2, 1, 80ms), 80, 0.01);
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
  tracker.add_response(now, {2, now, 0ms});
  tracker.add_response(now, {1, now, 90ms});
  EXPECT_NEAR(to_milliseconds(tracker.get_max_offset(now).value_or(0ms)), 90, 0.01);
}

}  // namespace
}  // namespace voxcast
