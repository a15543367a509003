#include "harness/loadtest/cluster/cpu_limiter.h"

#include <gtest/gtest.h>

#include "harness/loadtest/cluster/process_inspection.h"
#include "node/child_process.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

TEST(CpuLimiter, CapsABusyProcessAndReleasesIt) {
  const auto child = *ChildProcess::start_process(
      {.arguments = {"sh", "-c", "while :; do :; done"}, .has_own_process_group = true});
  const pid_t process_id = child->get_process_id();
  std::optional<CpuLimiter> limiter(std::in_place, process_id, 0.02);
  const TimePoint start_time = get_monotonic_time();
  const Duration start_cpu_time = get_process_cpu_time(process_id);
  std::this_thread::sleep_for(1s);
  const Duration limited_cpu_time = get_process_cpu_time(process_id);
  EXPECT_LT(limited_cpu_time - start_cpu_time, (get_monotonic_time() - start_time) / 4);

  limiter.reset();
  const auto is_running = [&] {
    return get_process_cpu_time(process_id) > limited_cpu_time + 20ms;
  };
  while (!is_running() && get_monotonic_time() < start_time + 60s) std::this_thread::sleep_for(5ms);
  EXPECT_TRUE(is_running());
}

}  // namespace
}  // namespace voxcast
