#include "runtime/worker_pool.h"

#include <latch>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

TEST(WorkerPoolTest, DestructorWaitsForTheJobsWhichOneThreadRunsInOrder) {
  std::vector<int> indices;
  {
    WorkerPool pool(1);
    for (const int index : {0, 1, 2}) pool.post_job([&, index] { indices.push_back(index); });
  }
  EXPECT_THAT(indices, testing::ElementsAre(0, 1, 2));
}

TEST(WorkerPoolTest, BlockedJobsRunConcurrently) {
  std::latch all_started(3);
  std::atomic<int> finished_count = 0;
  {
    WorkerPool pool(3);
    for (int index = 0; index < 3; ++index) {
      pool.post_job([&] {
        all_started.arrive_and_wait();
        ++finished_count;
      });
    }
  }
  EXPECT_EQ(finished_count, 3);
}

TEST(WorkerPoolTest, IdleThreadExitsAndAnotherStartsOnDemand) {
  std::array<std::promise<void>, 2> thread_exits;
  WorkerPool pool(1);
  for (std::promise<void>& thread_exit : thread_exits) {
    const std::future<void> has_exited = thread_exit.get_future();
    pool.post_job([&] { thread_exit.set_value_at_thread_exit(); });
    EXPECT_EQ(has_exited.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  }
}

TEST(WorkerPoolTest, ExceptionOfAJobEndsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(WorkerPool(1).post_job([] { throw std::runtime_error("job failed"); }),
               "job failed");
}

}  // namespace
}  // namespace voxcast
