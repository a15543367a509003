#include "relay/viewers/frame_rate_limiter.h"

#include <gtest/gtest.h>

#include <array>

#include "delivery/sender/wire_rate.h"

namespace voxcast {
namespace {

class FakeSender : public MediaSender {
 public:
  void skip_frame(std::uint64_t frame_index) override { skipped_index = frame_index; }
  std::uint64_t get_sent_size() const override { return sent_size; }

  void send_pending(TimePoint) override {}
  void send_base_layers(TimePoint) override {}
  bool handle_feedback(TimePoint, ByteSpan) override { return false; }
  TimePoint get_next_timeout() const override { return no_timeout; }
  int get_awaited_layer_count() const override { return 0; }
  void switch_stage(const FrameStore&, MediaChannel) override {}
  void set_earliest_capture_time(ClusterTime) override {}
  void set_layer_limit(int) override {}
  MediaSenderStatus get_status() const override { return {}; }

  std::uint64_t skipped_index = 0;
  std::uint64_t sent_size = 1'000'000;
};

// Ten viewers whose base layers take 0.8 Mbit/s each.
class FrameRateLimiterTest : public testing::Test {
 protected:
  static constexpr std::uint64_t frame_wire_size = 4000;

  FrameRateLimiterTest() {
    for (FakeSender& sender : senders) limiter.add_sender(sender);
  }

  // Offers 100 frames. With each, the first viewer gets repair_size bytes of repairs.
  void expect_frame_count(const BaseLayerLimits& limits, int expected_count,
                          std::uint64_t repair_size = 0) {
    std::array<int, 10> frame_counts{};
    for (int step = 0; step < 100; ++step) {
      limiter.limit_frame(++frame_index, frame_wire_size * payload_fraction, 40ms, limits);
      senders[0].sent_size += repair_size;
      for (std::size_t index = 0; index < senders.size(); ++index) {
        if (senders[index].skipped_index == frame_index) continue;
        senders[index].sent_size += frame_wire_size;
        ++frame_counts[index];
      }
      ASSERT_LE(std::ranges::max(frame_counts) - std::ranges::min(frame_counts), 1);
    }
    EXPECT_NEAR(frame_counts[0], expected_count, 1);
  }

  std::array<FakeSender, 10> senders;
  FrameRateLimiter limiter;
  std::uint64_t frame_index = 0;
};

TEST_F(FrameRateLimiterTest, FitsFramesAndRepairsIntoOneBudgetEvenly) {
  expect_frame_count({}, 100);
  expect_frame_count({.rate_mbps = 0.6}, 75);
  expect_frame_count({.rate_mbps = 0.6}, 55, 2 * frame_wire_size);
  expect_frame_count({}, 100);
}

TEST_F(FrameRateLimiterTest, KeepsOneFrameInThree) { expect_frame_count({.rate_mbps = 0}, 33); }

TEST_F(FrameRateLimiterTest, AppliesTheLowerOfBothLimits) {
  expect_frame_count({.rate_mbps = 0.6, .frame_fraction = 0.6}, 60);
  expect_frame_count({.rate_mbps = 0.4, .frame_fraction = 0.6}, 50);
}

TEST_F(FrameRateLimiterTest, ARemovedSenderLeavesTheBudgetUnchanged) {
  expect_frame_count({.rate_mbps = 0.4}, 50);
  limiter.remove_sender(senders[8]);
  limiter.remove_sender(senders[9]);
  limiter.limit_frame(++frame_index, frame_wire_size * payload_fraction, 40ms, {.rate_mbps = 0.4});
  EXPECT_EQ(std::ranges::count(senders, frame_index, &FakeSender::skipped_index), 4);
}

}  // namespace
}  // namespace voxcast
