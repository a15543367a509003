#include "delivery/sender/link_estimator.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// Returns standing_delay 2 s after a queue appeared and the receiver's clock stepped.
Duration measure_standing_delay(Duration queue_delay, Duration clock_step) {
  LinkEstimator link;
  for (std::uint32_t index = 1; index <= 90; ++index) {
    const Duration send_time = index * 33ms;
    const bool has_changed = index > 30;
    const Duration receive_time = send_time + (has_changed ? queue_delay + clock_step : 0us);
    const std::uint64_t size = std::uint64_t{1000} * index;
    link.add_packet({TimePoint(send_time), static_cast<std::uint32_t>(receive_time.count()), index,
                     size, size});
    link.update_state(30ms + (has_changed ? queue_delay : 0us), 0);
  }
  return link.get_state().standing_delay;
}

TEST(LinkEstimator, CountsAQueueButNotAStepOfTheReceiversClock) {
  EXPECT_GT(measure_standing_delay(1s, 0s), 990ms);
  for (const Duration step : {100ms, 1000ms, 5000ms})
    EXPECT_EQ(measure_standing_delay(0s, step), 0s);
  EXPECT_NEAR(to_milliseconds(measure_standing_delay(100ms, 5s)), 100, 5);
}

// Each frame has 20 packets, and loses its element of lost_counts.
double measure_standing_loss(std::initializer_list<std::uint64_t> lost_counts) {
  LinkEstimator link;
  std::uint32_t frame_count = 0;
  std::uint64_t lost_sum = 0;
  for (const std::uint64_t lost_count : lost_counts) {
    link.add_packet({TimePoint(++frame_count * 33ms)});
    link.update_loss(20 * frame_count, lost_sum += lost_count);
  }
  return link.get_state().standing_loss;
}

TEST(LinkEstimator, HeavyLossIsCongestionDespiteOneFrameWithoutAnyButBurstsAreNot) {
  EXPECT_EQ(compute_loss_congestion(measure_standing_loss({0, 8, 8, 0, 8, 8})), 1);
  EXPECT_EQ(compute_loss_congestion(measure_standing_loss({0, 3, 3, 0, 3, 3})), 0);
  EXPECT_EQ(compute_loss_congestion(measure_standing_loss({0, 0, 20, 20, 0, 8})), 0);
}

}  // namespace
}  // namespace voxcast
