#include "codec/executor.h"

#include <array>
#include <barrier>
#include <set>
#include <thread>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(ExecutorTest, ConcurrentWorkersHaveDistinctIndicesThatStayWithTheirThreads) {
  // Each pass gives the other task to each thread.
  constexpr int pass_count = 4;
  std::array<std::set<int>, 2> worker_indices;  // By thread.
  std::atomic<const std::function<void(int)>*> current_task = nullptr;
  std::barrier barrier(2);
  std::jthread thread([&] {
    for (int pass = 0; pass < pass_count; ++pass) {
      barrier.arrive_and_wait();
      (*current_task)(pass % 2);
      barrier.arrive_and_wait();
    }
  });
  for (int pass = 0; pass < pass_count; ++pass) {
    const Executor executor{2, [&](int, const std::function<void(int)>& task) {
                              current_task = &task;
                              barrier.arrive_and_wait();
                              task(1 - pass % 2);
                              barrier.arrive_and_wait();
                            }};
    executor.process_items(2, [&](int worker_index, int) {
      worker_indices[std::this_thread::get_id() == thread.get_id()].insert(worker_index);
      barrier.arrive_and_wait();
    });
  }
  ASSERT_EQ(worker_indices[0].size(), 1);
  ASSERT_EQ(worker_indices[1].size(), 1);
  EXPECT_EQ(*worker_indices[0].begin() + *worker_indices[1].begin(), 1);
}

}  // namespace
}  // namespace voxcast
