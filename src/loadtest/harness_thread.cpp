#include "loadtest/harness_thread.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "core/bytes.h"
#include "runtime/clock.h"

namespace voxcast {

void configure_current_thread(const char* name, ThreadPriority priority) {
  constexpr int high_priority_nice_value = -10;
  ::pthread_setname_np(::pthread_self(), name);
  const bool is_real_time = priority == ThreadPriority::RealTime;
  const sched_param parameters{.sched_priority = is_real_time ? 1 : 0};
  ::pthread_setschedparam(::pthread_self(), is_real_time ? SCHED_RR : SCHED_OTHER, &parameters);
  ::setpriority(PRIO_PROCESS, ::gettid(),
                priority == ThreadPriority::Normal ? 0 : high_priority_nice_value);
}

void prefault_thread_heap(std::size_t size) {
  constexpr int glibc_heap_size = 64 << 20;
  ::mallopt(M_TOP_PAD, glibc_heap_size);
  ::mallopt(M_MMAP_THRESHOLD, glibc_heap_size / 2);
  ::mallopt(M_TRIM_THRESHOLD, -1);
  constexpr std::size_t block_size = 1 << 20;
  for (std::vector<Bytes> blocks(size / block_size); Bytes & block : blocks) {
    block.reserve(block_size);
    // glibc aligns each heap of a thread to its size.
    const auto heap_offset = reinterpret_cast<std::uintptr_t>(block.data()) % glibc_heap_size;
    ::madvise(block.data() - heap_offset, glibc_heap_size, MADV_HUGEPAGE);
    block.assign(block_size, 1);
  }
}

void sleep_until(TimePoint time) { std::this_thread::sleep_for(time - get_monotonic_time()); }

void HarnessThread::start(const char* name, ThreadPriority priority) {
  thread_ = std::thread([=, this] {
    configure_current_thread(name, priority);
    loop_.run();
  });
}

void HarnessThread::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

}  // namespace voxcast
