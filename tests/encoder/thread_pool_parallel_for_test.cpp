#include "encoder/thread_pool_parallel_for.h"

#include <latch>
#include <thread>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

TEST(ThreadPoolParallelForTest, RunsEachTaskOnceForConcurrentCallers) {
  const ParallelFor parallel_for = make_thread_pool_parallel_for(4);
  const auto run_batches = [&] {
    for (int task_count = 0; task_count < 100; ++task_count) {
      std::vector<int> call_counts(task_count);
      parallel_for(task_count, [&](int index) { ++call_counts[index]; });
      EXPECT_THAT(call_counts, testing::Each(1));
    }
  };
  const std::jthread first_caller(run_batches), second_caller(run_batches);
}

TEST(ThreadPoolParallelForTest, RunsTasksConcurrently) {
  std::latch started_tasks(3);
  make_thread_pool_parallel_for(3)(3, [&](int) { started_tasks.arrive_and_wait(); });
  EXPECT_TRUE(started_tasks.try_wait());
}

}  // namespace
}  // namespace voxcast
