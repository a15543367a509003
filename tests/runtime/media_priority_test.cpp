#include "runtime/media_priority.h"

#include <sched.h>

#include <fstream>
#include <future>

#include <gtest/gtest.h>

#include "runtime/clock.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

int get_thread_policy() { return ::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK; }

bool allows_real_time(int core_count, double idle_core_count, bool was_allowed = false) {
  return has_spare_cores({.duration = 1s,
                          .machine_user_time = from_seconds(core_count - idle_core_count),
                          .machine_idle_time = from_seconds(idle_core_count)},
                         was_allowed);
}

TEST(MediaPriorityTest, RealTimeEndsWithItsPermissionAndIsNotInherited) {
  const auto run_on_new_thread = [](auto function) {
    return std::async(std::launch::async, function).get();
  };
  if (!run_on_new_thread([] {
        const sched_param parameters{.sched_priority = 1};
        return ::sched_setscheduler(0, SCHED_RR, &parameters) == 0;
      }))
    GTEST_SKIP() << "the process lacks CAP_SYS_NICE and RLIMIT_RTPRIO";
  run_on_new_thread([&] {
    apply_media_priority(MediaPriority::FineLayers);
    EXPECT_NE(get_thread_policy(), SCHED_RR);
    allow_real_time_until(no_timeout);
    apply_media_priority(MediaPriority::FineLayers);
    EXPECT_EQ(get_thread_policy(), SCHED_RR);
    EXPECT_EQ(run_on_new_thread(get_thread_policy), SCHED_OTHER);
    allow_real_time_until(get_monotonic_time());
    apply_media_priority(MediaPriority::FineLayers);
    EXPECT_EQ(get_thread_policy(), SCHED_OTHER);
  });
}

TEST(MediaPriorityTest, OnlyALargeMachineWithIdleCoresHasSpareCores) {
  EXPECT_TRUE(allows_real_time(32, 9));
  EXPECT_FALSE(allows_real_time(32, 7));
  EXPECT_TRUE(allows_real_time(32, 7, true));
  EXPECT_FALSE(allows_real_time(32, 4, true));
  EXPECT_FALSE(allows_real_time(4, 4));
  EXPECT_FALSE(has_spare_cores({.duration = 1s}, true));  // /proc/stat is missing.
}

TEST(MediaPriorityTest, AHostIsCrowdedFromTwoPercentOfStolenTime) {
  EXPECT_FALSE(is_host_crowded({.machine_stolen_time = 10ms, .machine_idle_time = 1s}));
  EXPECT_TRUE(is_host_crowded({.machine_stolen_time = 30ms, .machine_idle_time = 1s}));
}

TEST(MediaPriorityTest, FindsAQuotaInAnyAncestorOfEitherCgroupVersion) {
  const TemporaryDirectory root;
  const auto write_text = [&](const std::string& name, const char* text) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    std::ofstream(root.get_path() / name) << text;
  };
  EXPECT_FALSE(has_cpu_quota(root.get_path()));
  write_text("proc/self/cgroup", "3:cpu,cpuacct:/jobs/one\n0::/system.slice/relay.service\n");
  for (const auto& [name, quota, no_quota] :
       {std::tuple("system.slice/cpu.max", "50000 100000\n", "max 100000\n"),
        {"cpu.max", "50000 100000\n", "max 100000\n"},
        {"cpu,cpuacct/jobs/one/cpu.cfs_quota_us", "50000\n", "-1\n"}}) {
    write_text(std::string("sys/fs/cgroup/") + name, quota);
    EXPECT_TRUE(has_cpu_quota(root.get_path())) << name;
    write_text(std::string("sys/fs/cgroup/") + name, no_quota);
    EXPECT_FALSE(has_cpu_quota(root.get_path())) << name;
  }
}

}  // namespace
}  // namespace voxcast
