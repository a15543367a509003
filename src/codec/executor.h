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
  int thread_count = 1;  // Includes the calling thread. From 2 to 64, it requires parallel_for.
  ParallelFor parallel_for;

  // Calls process(worker_index, item_index) for each item, starting them in the order of their
  // indices. Concurrent calls differ in worker_index, which is below thread_count. A thread keeps
  // its worker_index between passes where possible, so that its working memory stays in its cache.
  void process_items(int item_count, const auto& process) const {
    const int worker_count = std::min(thread_count, item_count);
    if (worker_count <= 1) {
      for (int index = 0; index < item_count; ++index) process(0, index);
      return;
    }
    std::atomic<int> next_index = 0;
    std::atomic<std::uint64_t> used_worker_indices = 0;
    const auto run_worker = [&](int) {
      int index = next_index++;
      if (index >= item_count) return;
      const int worker_index = acquire_worker_index(used_worker_indices);
      for (; index < item_count; index = next_index++) process(worker_index, index);
    };
    parallel_for(worker_count, std::cref(run_worker));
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

 private:
  // Sets a clear bit of used_indices, of which one is below thread_count, and returns its index.
  int acquire_worker_index(std::atomic<std::uint64_t>& used_indices) const {
    static thread_local int preferred_index = 0;
    for (int index = preferred_index % thread_count;; index = (index + 1) % thread_count) {
      const std::uint64_t bit = std::uint64_t{1} << index;
      if ((used_indices.fetch_or(bit) & bit) != 0) continue;
      if (preferred_index < thread_count) preferred_index = index;
      return index;
    }
  }
};

}  // namespace voxcast
