#include "delivery/sender/delay_estimator.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

class DelayEstimatorTest : public testing::Test {
 protected:
  DelayEstimatorTest() {
    for (int index = 0; index < 30; ++index) add_frames({0ms});
  }

  void add_frames(std::initializer_list<Duration> delays) {
    constexpr Duration clock_offset = 7s;
    for (const Duration delay : delays) {
      send_time += 33ms;
      estimator.add_packet(send_time, send_time.time_since_epoch() + clock_offset + delay);
      estimator.update_estimates(40ms + delay, 0ms);
    }
  }
  bool has_queue() const {
    return estimator.get_standing_delay() > estimator.get_queue_threshold();
  }

  TimePoint send_time;
  DelayEstimator estimator;
};

TEST_F(DelayEstimatorTest, IgnoresAJitterSpike) {
  for (const Duration delay : {100ms, 67ms, 34ms, 1ms}) {
    add_frames({delay});
    EXPECT_FALSE(has_queue());
  }
}

TEST_F(DelayEstimatorTest, DetectsALongQueueSoonerThanAShortOne) {
  add_frames({20ms, 20ms, 20ms, 20ms});
  EXPECT_FALSE(has_queue());
  add_frames({20ms, 20ms, 20ms, 20ms});
  EXPECT_TRUE(has_queue());
  add_frames({0ms, 35ms, 55ms, 75ms, 95ms});
  EXPECT_TRUE(has_queue());
  EXPECT_FALSE(estimator.is_queue_draining());
  add_frames({90ms, 80ms, 70ms, 60ms, 50ms, 40ms});
  EXPECT_TRUE(estimator.is_queue_draining());
}

TEST_F(DelayEstimatorTest, DetectsATwofoldOverloadByItsThirdFrame) {
  add_frames({35ms, 70ms, 105ms});
  EXPECT_TRUE(has_queue());
}

TEST_F(DelayEstimatorTest, DoesNotTreatTheBacklogOfASuspensionAsAQueue) {
  for (Duration delay = 1s; delay > 0ms; delay -= 33ms) {
    add_frames({delay});
    EXPECT_TRUE(estimator.is_in_backlog());
    EXPECT_FALSE(has_queue());
  }
}

TEST_F(DelayEstimatorTest, DetectsAQueueThatOutlastsABacklog) {
  for (int index = 0; index < 11; ++index) add_frames({300ms});
  EXPECT_TRUE(has_queue());
}

}  // namespace
}  // namespace voxcast
