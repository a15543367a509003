#include "protocol/clock_estimator.h"

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast {
namespace {

void add_round_trip(ClockEstimator& estimator, Duration send_time, Duration offset,
                    Duration uplink_delay, Duration downlink_delay) {
  estimator.add_sample(TimePoint(send_time + uplink_delay + downlink_delay),
                       {TimePoint(send_time), ClusterTime(send_time + uplink_delay + offset)});
}

TEST(ClockEstimator, ErrorBoundHoldsUnderAsymmetryAndDrift) {
  Random random(1);
  for (const double rate : {1 - 400e-6, 1.0, 1 + 400e-6}) {
    const auto get_true_time = [&](TimePoint time) {
      return ClusterTime(1000h + from_seconds(rate * to_seconds(time.time_since_epoch())));
    };
    ClockEstimator estimator;
    TimePoint now;
    for (int index = 0; index < 1000; ++index) {
      const TimePoint remote_time = now + 2ms + from_milliseconds(random.draw_exponential(5));
      const ClockSample sample{now, get_true_time(remote_time)};
      now = remote_time + 20ms + from_milliseconds(random.draw_exponential(100));
      estimator.add_sample(now, sample);
      now += from_seconds(random.draw_exponential(3));
      ASSERT_LE(std::chrono::abs(estimator.get_cluster_time(now) - get_true_time(now)),
                estimator.get_error_bound(now));
    }
  }
}

TEST(ClockEstimator, QueueOnTheLinkDoesNotMoveTheEstimate) {
  ClockEstimator estimator;
  add_round_trip(estimator, 0s, 1h, 10ms, 10ms);
  add_round_trip(estimator, 1s, 1h, 10ms, 2s);
  EXPECT_LT(std::chrono::abs(estimator.get_local_time(ClusterTime(1h)) - TimePoint()), 1ms);
  EXPECT_LT(estimator.get_error_bound(TimePoint(4s)), 12ms);
}

TEST(ClockEstimator, FollowsAStepAndIgnoresAnOlderSample) {
  ClockEstimator estimator;
  add_round_trip(estimator, 0s, 1h, 10ms, 10ms);
  add_round_trip(estimator, 2s, 2h, 10ms, 10ms);
  add_round_trip(estimator, 1s, 1h, 10ms, 2s);
  EXPECT_EQ(estimator.get_cluster_time(TimePoint(4s)), ClusterTime(2h + 4s));
}

TEST(ClockEstimator, IgnoresAResponseThatPrecedesItsRequest) {
  ClockEstimator estimator;
  estimator.add_sample(TimePoint(1s), {TimePoint(2s), ClusterTime(1h)});
  EXPECT_FALSE(estimator.has_estimate());
}

}  // namespace
}  // namespace voxcast
