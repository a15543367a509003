#include "harness/loadtest/harness_thread.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/clock.h"
#include "runtime/media_priority.h"

namespace voxcast {
namespace {

// The argument of sched_setattr(), which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice_value = 0;
  std::uint32_t real_time_priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

constexpr SchedulingAttributes real_time_attributes{.policy = SCHED_RR,
                                                    .real_time_priority = max_media_priority + 2};
constexpr SchedulingAttributes decoder_attributes{.policy = SCHED_RR,
                                                  .real_time_priority = max_media_priority + 1};
constexpr SchedulingAttributes high_attributes{.nice_value = -10};
// Since Linux 6.12, a waking thread with a shorter time slice preempts the running one.
constexpr SchedulingAttributes short_slice_attributes{.runtime_ns = 500'000};
constexpr int lowest_nice_value = 19;

bool set_thread_attributes(SchedulingAttributes attributes) {
  return ::syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

}  // namespace

void configure_current_thread(const char* name, ThreadPriority priority) {
  ::pthread_setname_np(::pthread_self(), name);
  if (priority == ThreadPriority::AboveNodes) {
    if (!set_thread_attributes(decoder_attributes)) set_thread_attributes(high_attributes);
  } else if (priority != ThreadPriority::RealTime) {
    set_thread_attributes(priority == ThreadPriority::High ? high_attributes
                                                           : SchedulingAttributes{});
  } else if (!set_thread_attributes(real_time_attributes)) {
    set_thread_attributes(short_slice_attributes);
  }
}

void schedule_below_harness(pid_t group_id) {
  static const bool has_real_time_priority =
      std::async(std::launch::async, set_thread_attributes, real_time_attributes).get();
  if (!has_real_time_priority) ::setpriority(PRIO_PGRP, group_id, lowest_nice_value);
}

void raise_group_priority(pid_t group_id) {
  ::setpriority(PRIO_PGRP, group_id, high_attributes.nice_value);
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
