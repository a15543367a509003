#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>

namespace voxcast {

// Calls task(0) to task(task_count - 1), on any threads, and returns when all have finished.
using ParallelFor = std::function<void(int task_count, const std::function<void(int)>& task)>;

// The caller's threads. No task waits for another, so parallel_for may run them in any order, or
// all on one thread.
struct Executor {
  int thread_count = 1;  // Includes the calling thread. Above 1, it requires parallel_for.
  ParallelFor parallel_for;

  // Calls process(worker_index, item_index) for each item, starting them in the order of their
  // indices. Concurrent calls differ in worker_index, which is below thread_count.
  void process_items(int item_count, const auto& process) const {
    std::atomic<int> next_index = 0;
    const auto run_worker = [&](int worker_index) {
      for (int index = next_index++; index < item_count; index = next_index++)
        process(worker_index, index);
    };
    const int worker_count = std::min(thread_count, item_count);
    worker_count > 1 ? parallel_for(worker_count, std::cref(run_worker)) : run_worker(0);
  }

  // Returns an executor whose threads each get at least min_share of element_count.
  Executor limit_threads(std::uint32_t element_count, std::uint32_t min_share) const {
    const auto count =
        static_cast<int>(std::min<std::uint32_t>(thread_count, element_count / min_share));
    return count > 1 ? Executor{count, std::cref(parallel_for)} : Executor{};
  }

  // Calls process(worker_index, begin, end) for ranges that together hold element_count elements.
  // Each begins at a multiple of 64, which keeps SIMD loads aligned.
  void process_ranges(std::uint32_t element_count, const auto& process) const {
    constexpr std::uint32_t alignment = 64;
    const std::uint32_t range_count = thread_count;
    const std::uint32_t range_size = (element_count / (range_count * alignment) + 1) * alignment;
    process_items(static_cast<int>((element_count + range_size - 1) / range_size),
                  [&](int worker_index, std::uint32_t index) {
                    process(worker_index, index * range_size,
                            std::min(element_count, (index + 1) * range_size));
                  });
  }
};

}  // namespace voxcast
