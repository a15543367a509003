#include "runtime/thread_pool.h"

#include <latch>
#include <thread>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

class ThreadPoolTest : public testing::TestWithParam<Duration> {};

TEST_P(ThreadPoolTest, RunsEachTaskOnceForConcurrentCallers) {
  ThreadPool pool(3, GetParam());
  const auto run_batches = [&] {
    for (int task_count = 0; task_count < 100; ++task_count) {
      std::vector<int> call_counts(task_count);
      pool.run_tasks(task_count, [&](int index) { ++call_counts[index]; });
      EXPECT_THAT(call_counts, testing::Each(1));
    }
  };
  const std::jthread first_caller(run_batches), second_caller(run_batches);
}

TEST_P(ThreadPoolTest, RunsTasksConcurrently) {
  ThreadPool pool(3, GetParam());
  for (int batch = 0; batch < 20; ++batch) {
    std::latch started_tasks(3);
    pool.run_tasks(3, [&](int) { started_tasks.arrive_and_wait(); });
    EXPECT_TRUE(started_tasks.try_wait());
  }
}

INSTANTIATE_TEST_SUITE_P(SpinDurations, ThreadPoolTest, testing::Values(0us, 20us, 2000us));

}  // namespace
}  // namespace voxcast
