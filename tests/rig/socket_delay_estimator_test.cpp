#include "rig/socket_delay_estimator.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

struct Conditions {
  double utilization = 0.1;
  bool is_limited = true;
  Duration change_per_message{};
};

// Returns the estimate a second after the transit time of 10 messages a second rose by 140 ms.
Duration measure_delay_after_step(const Conditions& conditions) {
  TimePoint now;
  SocketDelayEstimator estimator(now);
  Duration busy_time{};
  for (int index = -10; index <= 10; ++index) {
    now += 100ms;
    busy_time += from_milliseconds(100 * conditions.utilization);
    const Duration delay = index < 0 ? 0us : 140ms + index * conditions.change_per_message;
    estimator.record_message(now, now - 5s - delay, busy_time, conditions.is_limited);
  }
  return estimator.get_delay();
}

TEST(SocketDelayEstimator, DoesNotCountALongerRoute) {
  EXPECT_EQ(measure_delay_after_step({}), 0us);
}

TEST(SocketDelayEstimator, CountsADelayThatMayBeAQueue) {
  EXPECT_GT(measure_delay_after_step({.utilization = 1}), 135ms);
  EXPECT_GT(measure_delay_after_step({.is_limited = false}), 135ms);
  EXPECT_GT(measure_delay_after_step({.change_per_message = 3ms}), 165ms);
  EXPECT_GT(measure_delay_after_step({.change_per_message = -3ms}), 105ms);
}

}  // namespace
}  // namespace voxcast
