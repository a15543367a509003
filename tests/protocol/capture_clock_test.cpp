#include "protocol/capture_clock.h"

#include <array>

#include "support/expected_failure.h"

namespace voxcast {
namespace {

// Both senders' monotonic clocks equal the receiver's.
class CaptureOffsetBoundTest : public testing::Test {
 protected:
  void add_response(ConnectionId connection, Duration sender_offset, Duration request_delay) {
    CaptureClockTracker& tracker = trackers_.at(connection);
    tracker.record_request(now - request_delay, ++sequence_number_);
    tracker.add_response(now, {sequence_number_, now, sender_offset});
  }

  // Returns the bound after a frame whose timestamp is 200 ms old.
  double add_frame(ConnectionId connection) {
    bound_.add_frame(now, ClusterTime(now.time_since_epoch() - 200ms), connection,
                     trackers_.at(connection));
    return to_milliseconds(bound_.get_max_offset().value_or(1h));
  }

  TimePoint now{1h};

 private:
  std::array<CaptureClockTracker, 3> trackers_;
  std::uint32_t sequence_number_ = 0;
  CaptureOffsetBound bound_;
};

TEST_F(CaptureOffsetBoundTest, CountsARiseThatArrivesFirstOnAnotherPath) {
  add_response(1, 0ms, 1ms);
  add_response(2, 0ms, 80ms);
  EXPECT_NEAR(add_frame(1), 1, 1);
  now += 1s;
  add_response(2, 75ms, 80ms);
  EXPECT_NEAR(add_frame(2), 76, 1);
}

TEST_F(CaptureOffsetBoundTest, KeepsTheBoundOnALongerPathWithoutARecentRise) {
  add_response(2, 0ms, 80ms);
  add_response(2, 75ms, 80ms);
  now += 2 * capture_offset_lifetime;
  add_response(1, 75ms, 1ms);
  EXPECT_NEAR(add_frame(1), 76, 1);
  EXPECT_NEAR(add_frame(2), 76, 1);
}

TEST_F(CaptureOffsetBoundTest, CountsARiseThatPrecedesANewConnection) {
  add_response(1, 0ms, 1ms);
  EXPECT_NEAR(add_frame(1), 1, 1);
  now += 1s;
  add_response(2, 75ms, 1ms);
  VOXCAST_EXPECT_FAILURE("DISPLAY-2", [&] { EXPECT_GE(add_frame(2), 75); });
}

}  // namespace
}  // namespace voxcast
