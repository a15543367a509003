#include "runtime/resource_meter.h"

#include <sched.h>

#include <filesystem>
#include <latch>
#include <thread>

#include <gtest/gtest.h>

#include "runtime/cpu_time.h"

namespace voxcast {
namespace {

void spend_cpu_time(Duration duration) {
  const Duration end_time = get_thread_cpu_time() + duration;
  while (get_thread_cpu_time() < end_time) {
    for (volatile int count = 0; count < 100'000;) count = count + 1;
  }
}

TEST(ResourceMeter, MeasuresTwoThreadsThatShareOneCpu) {
  ResourceMeter meter(/*includes_children=*/false);
  const ResourceUse start_totals = meter.read_totals();
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(::sched_getcpu(), &cpus);
  std::latch pinned(2), finished(2), measured(1);
  const auto run_thread = [&] {
    EXPECT_EQ(::sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    pinned.arrive_and_wait();
    spend_cpu_time(100ms);
    finished.count_down();
    measured.wait();
  };
  ResourceUse totals;
  {
    const std::jthread first(run_thread), second(run_thread);
    finished.wait();
    totals = meter.read_totals();
    measured.count_down();
  }
  const ResourceUse use = totals - start_totals;
  EXPECT_NEAR(to_milliseconds(use.user_time + use.kernel_time), 220, 50);
  EXPECT_GT(use.user_time, use.kernel_time);
  EXPECT_GE(use.get_machine_time(), 100ms);
  if (std::filesystem::exists("/proc/self/schedstat")) EXPECT_GE(use.cpu_wait_time, 50ms);
  EXPECT_GE(meter.read_totals().cpu_wait_time, totals.cpu_wait_time) << "after the threads' exit";
}

}  // namespace
}  // namespace voxcast
