#include "runtime/media_priority.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <string>
#include <utility>

#include "runtime/clock.h"

namespace voxcast {
namespace {

// On a smaller or busier machine, real-time threads would only delay the others.
constexpr double min_idle_fraction = 0.25, min_idle_core_count = 6;
constexpr double hysteresis_factor = 0.6;
constexpr double max_stolen_fraction = 0.02;
constexpr Duration crowding_memory = 3s;
constexpr Duration quota_check_interval = 5s;

std::atomic<TimePoint> permission_expiry_time = TimePoint::min();

// Reads cpu.max of cgroup version 2, or cpu.cfs_quota_us of version 1. Both start with a positive
// number only for a quota.
bool has_quota_file(const std::filesystem::path& cgroup_directory) {
  for (const char* name : {"cpu.max", "cpu.cfs_quota_us"}) {
    std::int64_t quota_us = 0;
    if (std::ifstream(cgroup_directory / name) >> quota_us && quota_us > 0) return true;
  }
  return false;
}

}  // namespace

void apply_media_priority(MediaPriority priority) {
  thread_local MediaPriority thread_priority = priority;
  thread_local int requested_priority = 0;
  thread_priority = std::max(thread_priority, priority);
  const int new_priority =
      get_monotonic_time() < permission_expiry_time.load() ? static_cast<int>(thread_priority) : 0;
  if (std::exchange(requested_priority, new_priority) == new_priority) return;
  // Without the privilege, the thread keeps its policy. It also cannot clear SCHED_RESET_ON_FORK.
  const sched_param parameters{.sched_priority = new_priority};
  ::sched_setscheduler(0, (new_priority > 0 ? SCHED_RR : SCHED_OTHER) | SCHED_RESET_ON_FORK,
                       &parameters);
}

void follow_media_priority(EventLoop& loop) {
  loop.start_periodic_timer(RealTimeMonitor::update_interval,
                            [](TimePoint) { apply_media_priority(MediaPriority::EventLoop); });
}

void allow_real_time_until(TimePoint expiry_time) { permission_expiry_time = expiry_time; }

bool has_spare_cores(const ResourceUse& period, bool was_allowed) {
  const double idle_seconds = to_seconds(period.machine_idle_time + period.machine_disk_wait_time);
  return idle_seconds > (was_allowed ? hysteresis_factor : 1) *
                            std::max(min_idle_fraction * to_seconds(period.get_machine_time()),
                                     min_idle_core_count * to_seconds(period.duration));
}

bool is_host_crowded(const ResourceUse& period) {
  return to_seconds(period.machine_stolen_time) >
         max_stolen_fraction * to_seconds(period.get_machine_time());
}

bool has_cpu_quota(const std::filesystem::path& root_directory) {
  std::ifstream file(root_directory / "proc/self/cgroup");
  // Each line is hierarchy:controllers:path, without controllers for version 2.
  for (std::string hierarchy, controllers, path; std::getline(file, hierarchy, ':') &&
                                                 std::getline(file, controllers, ':') &&
                                                 std::getline(file, path);) {
    std::filesystem::path directory = root_directory / "sys/fs/cgroup" / controllers;
    if (has_quota_file(directory)) return true;
    for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
      if (has_quota_file(directory /= name)) return true;
    }
  }
  return false;
}

void RealTimeMonitor::update_permission(TimePoint now) {
  ResourceUse totals{.duration = now.time_since_epoch()};
  add_machine_times(totals);
  const std::optional<ResourceUse> previous_totals = std::exchange(totals_, totals);
  const ResourceUse period = totals - previous_totals.value_or(totals);
  if (is_host_crowded(period)) crowding_end_time_ = now + crowding_memory;
  is_allowed_ = has_spare_cores(period, is_allowed_) && now >= crowding_end_time_;
  if (now >= quota_check_time_) {
    has_quota_ = has_cpu_quota();
    quota_check_time_ = now + quota_check_interval;
  }
  allow_real_time_until(is_allowed_ && !has_quota_ ? now + 2 * update_interval : TimePoint::min());
}

}  // namespace voxcast
