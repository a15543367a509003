#include "transport/handshake_scheduler.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

using enum HandshakePriority;

struct HandshakeSchedulerTest : testing::Test {
  // Returns the steps that a thread without idle time runs in one second.
  int count_due_steps(HandshakePriority priority, Duration step_duration) {
    for (int index = 0; index < 5000; ++index) scheduler.push_step(now, priority, {}, index);
    int count = 0;
    for (const TimePoint end_time = now + 1s; now < end_time; now += 100us) {
      for (; scheduler.pop_due_step(now); ++count) scheduler.charge_step(step_duration);
    }
    return count;
  }

  HandshakeScheduler<int> scheduler;
  TimePoint now{1000s};
};

TEST_F(HandshakeSchedulerTest, OrdersIdleStepsByPriorityAndThenRoundRobin) {
  scheduler.push_step(now, Ordinary, {1}, 3);
  scheduler.push_step(now, Ordinary, {1}, 5);
  scheduler.push_step(now, Ordinary, {2}, 4);
  scheduler.push_step(now, Standby, {1}, 2);
  scheduler.push_step(now, Started, {1}, 1);
  scheduler.push_step(now, Urgent, {1}, 0);
  for (int step = 0; step < 6; ++step) EXPECT_EQ(scheduler.pop_next_step(now), step);
  EXPECT_EQ(scheduler.get_next_idle_step_time(), no_timeout);
}

TEST_F(HandshakeSchedulerTest, UrgentStepsTakeAThirdOfABusyThread) {
  EXPECT_NEAR(count_due_steps(Urgent, 1ms), 333, 3);
}

TEST_F(HandshakeSchedulerTest, StartedStepsTrickleOnABusyThread) {
  EXPECT_NEAR(count_due_steps(Started, 100us), 250, 1);
}

TEST_F(HandshakeSchedulerTest, OrdinaryStepsTakeNothingFromABusyThread) {
  EXPECT_EQ(count_due_steps(Ordinary, 100us), 0);
  EXPECT_EQ(scheduler.pop_expired_step(now), 0);
}

TEST_F(HandshakeSchedulerTest, BacklogOfOneSourceRefusesOnlyThatSource) {
  for (int index = 0; index < 100; ++index) scheduler.push_step(now, Ordinary, {1}, index);
  scheduler.pop_next_step(now += 200ms);
  EXPECT_FALSE(scheduler.has_room(now, Ordinary, {1}));
  EXPECT_TRUE(scheduler.has_room(now, Ordinary, {2}));
  EXPECT_TRUE(scheduler.has_room(now, Standby, {1}));
}

}  // namespace
}  // namespace voxcast
