#include "delivery/sender/in_flight_limit.h"

#include <gtest/gtest.h>

#include "codec/frame_units.h"
#include "delivery/test_media.h"

namespace voxcast {
namespace {

// The link has a round trip of 20 ms, and has been measured at one packet per millisecond.
class InFlightLimitTest : public testing::Test {
 protected:
  InFlightLimitTest() {
    send_packets(TimePoint(0ms), 11);
    transmitter.handle_feedback(
        now, {.arrivals = {{initial_sequence_number, 0, full_packet_size},
                           {initial_sequence_number + 10, 10'000, 11 * full_packet_size}}});
  }

  void send_packets(TimePoint time, std::size_t packet_count) {
    const std::uint64_t frame_index = store.get_frames().get_end_index();
    EncodedLayer layer = *make_test_layer(1, static_cast<int>(frame_index), 0);
    layer.slices[0].key_payload.resize(packet_count * fragment_size - 100);
    store.add_layer(time, test_start_time, std::make_shared<EncodedLayer>(layer));
    BlockContent content{.frame_index = frame_index};
    content.add_unit(make_frame_unit(layer, 0, Form::Key));
    transmitter.add_block(content, {.expiry_time = time + max_frame_age});
    transmitter.send_due_packets(time, {});
  }

  double compute_packet_limit(Duration age, Duration deadline_age = 300ms) const {
    return compute_size_limit(transmitter, now, age, {20'000, 33ms, deadline_age, share_rate}) /
           fragment_size;
  }

  TimePoint now{20ms};
  double share_rate = 1000.0 * full_packet_size;
  CallbackTransport transport{[](const Bytes&) {}};
  FrameStore store;
  BlockTransmitter transmitter{transport, 1, TransportKind::Datagram, store, 0};
};

TEST_F(InFlightLimitTest, FollowsTheViewersDeadlineWithinTheQueueCaps) {
  EXPECT_NEAR(compute_packet_limit(50ms, 60ms), 60, 1);
  EXPECT_NEAR(compute_packet_limit(50ms, 160ms), 85, 1);
  EXPECT_NEAR(compute_packet_limit(50ms, 300ms), 110, 1);
}

TEST_F(InFlightLimitTest, SubtractsThePacketsInFlight) {
  const double idle_limit = compute_packet_limit(50ms);
  send_packets(now, 40);
  EXPECT_NEAR(compute_packet_limit(50ms), idle_limit - 40, 1);
}

TEST_F(InFlightLimitTest, CountsOnlyOnTheStreamsShareOfTheLink) {
  share_rate /= 2;
  EXPECT_NEAR(compute_packet_limit(50ms), 55, 1);
}

TEST(MaxDelay, UsesTheDeadlineOfAViewerWithASmallClockErrorOnALongPath) {
  DelayEstimator delays;
  delays.update_estimates(300ms, 0ms);
  EXPECT_EQ(get_max_delay(delays, 45ms, 200ms), 5ms);
  EXPECT_EQ(get_max_delay(delays, 50ms, 320ms), 120ms);
}

TEST_F(InFlightLimitTest, EndsWithTheLifetimeOfTheFrame) {
  EXPECT_GT(compute_packet_limit(300ms), 0);
  EXPECT_LT(compute_packet_limit(380ms), 0);
}

TEST_F(InFlightLimitTest, RejectsABaseLayerBehindALongQueueUntilItHasDrained) {
  send_packets(now, 400);
  EXPECT_FALSE(is_deliverable(transmitter, now, 50ms, 300ms, 3000));
  EXPECT_TRUE(is_deliverable(transmitter, now + 200ms, 50ms, 300ms, 3000));
}

TEST_F(InFlightLimitTest, StopsOnlyDetailWhileFeedbackIsOverdue) {
  send_packets(now, 40);
  now += 1s;
  EXPECT_LT(compute_packet_limit(50ms), 0);
  EXPECT_TRUE(is_deliverable(transmitter, now, 50ms, 300ms, 3000));
}

}  // namespace
}  // namespace voxcast
