#include "runtime/event_loop.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration timeout = 30s;

struct OneShotMachine : StateMachine, EventLoop::Flushable {
  void handle_timeout(TimePoint now) override {
    EXPECT_GE(now, std::exchange(deadline, no_timeout));
    ++timeout_count;
    if (action) action();
  }
  TimePoint get_next_timeout() const override { return deadline; }
  void flush_output() override { flushed_timeout_count = timeout_count; }

  TimePoint deadline = no_timeout;
  std::function<void()> action;
  int timeout_count = 0;
  int flushed_timeout_count = 0;
};

struct CountingIdleTask : IdleTask {
  TimePoint get_next_idle_step_time() const override { return TimePoint::min(); }
  void run_idle_step(TimePoint) override {
    ++step_count;
    std::this_thread::sleep_for(100us);
  }
  int step_count = 0;
};

TEST(EventLoopTest, RunsIdleTasksInTurnOnlyWithoutOtherWorkAndNotAsBusyTime) {
  EventLoop loop;
  CountingIdleTask first, second;
  loop.add_idle_task(first);
  loop.add_idle_task(second);
  int task_count = 0;
  EventLoop::Task repost = [&](TimePoint) {
    EXPECT_LE(first.step_count + second.step_count, 1);
    if (++task_count < 10'000) loop.post(repost);
  };
  loop.post(repost);
  ASSERT_TRUE(loop.run_until([&] { return task_count == 10'000; }, timeout));

  const TimePoint start_time = get_monotonic_time();
  const Duration start_busy_time = loop.get_busy_time(start_time);
  ASSERT_TRUE(loop.run_until([&] { return second.step_count == 100; }, timeout));
  EXPECT_EQ(first.step_count, 100);
  const TimePoint end_time = get_monotonic_time();
  EXPECT_GE(end_time - start_time - (loop.get_busy_time(end_time) - start_busy_time), 190 * 100us);
}

TEST(EventLoopTest, CountsABlockedTimerTaskAsBusyAndTheWaitForItAsIdle) {
  const TimePoint start_time = get_monotonic_time();
  EventLoop loop;
  loop.start_timer(500ms, [&](TimePoint) {
    std::this_thread::sleep_for(20ms);
    loop.stop();
  });
  loop.run();
  const TimePoint now = get_monotonic_time();
  EXPECT_GE(loop.get_busy_time(now), 20ms);
  EXPECT_LT(loop.get_busy_time(now), now - start_time - 10ms);
}

TEST(EventLoopTest, RunsTasksFromAnotherThreadInOrderBeforeItStops) {
  EventLoop loop;
  std::vector<int> order;
  const std::jthread thread([&] {
    for (int index = 0; index < 3; ++index)
      loop.post([&, index](TimePoint) { order.push_back(index); });
    loop.stop();
  });
  loop.run();
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2));
}

TEST(EventLoopTest, CancelledTimersDoNotRun) {
  EventLoop loop;
  loop.cancel_timer(loop.start_timer(1ms, [](TimePoint) { FAIL(); }));
  int run_count = 0;
  const EventLoop::TimerId timer = loop.start_periodic_timer(1ms, [&](TimePoint) {
    if (++run_count == 3) loop.cancel_timer(timer);
  });
  ASSERT_TRUE(loop.run_until([&] { return run_count == 3; }, timeout));
  EXPECT_FALSE(loop.run_until([&] { return run_count > 3; }, 10ms));
}

TEST(EventLoopTest, NoticesATimeoutThatAPostedTaskSetAndFlushesAfterIt) {
  EventLoop loop;
  OneShotMachine machine;
  machine.action = [&] { loop.stop(); };
  loop.add_state_machine(machine);
  loop.add_flushable(machine);
  loop.post([&](TimePoint now) { machine.deadline = now + 2ms; });
  loop.run();
  EXPECT_EQ(machine.flushed_timeout_count, 1);
}

TEST(EventLoopTest, StateMachineMayRemoveAnotherThatIsDue) {
  EventLoop loop;
  OneShotMachine first, second;
  first.deadline = second.deadline = get_monotonic_time();
  first.action = [&] { loop.remove_state_machine(second); };
  loop.add_state_machine(first);
  loop.add_state_machine(second);
  loop.run_for(1ms);
  EXPECT_EQ(first.timeout_count, 1);
  EXPECT_EQ(second.timeout_count, 0);
}

TEST(EventLoopTest, ContinuousTasksDoNotStarveTimers) {
  EventLoop loop;
  const EventLoop::Task repost = [&](TimePoint) { loop.post(repost); };
  loop.post(repost);
  bool has_run = false;
  loop.start_timer(2ms, [&](TimePoint) { has_run = true; });
  EXPECT_TRUE(loop.run_until([&] { return has_run; }, timeout));
}

TEST(EventLoopTest, HandlesEachSignal) {
  EventLoop loop;
  int signal_count = 0;
  loop.add_signal_handler(SIGUSR1, [&](TimePoint) { ++signal_count; });
  for (const int expected : {1, 2}) {
    std::raise(SIGUSR1);
    EXPECT_TRUE(loop.run_until([&] { return signal_count == expected; }, timeout));
  }
}

}  // namespace
}  // namespace voxcast
