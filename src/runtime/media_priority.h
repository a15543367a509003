#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/resource_meter.h"

// Linux's fair scheduler often queues a waking thread behind a running one while other cores are
// idle, which doubles the time of a parallel step. Its real-time scheduler does not. So the threads
// that a live frame passes through use that one, but only while it cannot starve anything: see
// RealTimeMonitor, and journal/real-time-priority.md.
namespace voxcast {

// The values are SCHED_RR priorities.
enum class MediaPriority : std::uint8_t { FineLayers = 1, BaseLayer, EventLoop };
inline constexpr int max_media_priority = static_cast<int>(MediaPriority::EventLoop);

// Gives the calling thread priority while real time is allowed and the process has the privilege,
// and otherwise the normal policy with its previous nice value. Threads that it starts have the
// normal policy. Call it before each job: it makes a system call only for a change. A thread
// that runs jobs of several priorities keeps the highest.
void apply_media_priority(MediaPriority priority);

// Applies MediaPriority::EventLoop to the thread that runs loop, from now on. Call it on that
// thread, or before the loop runs.
void follow_media_priority(EventLoop& loop);

// Allows real time in this process until expiry_time.
void allow_real_time_until(TimePoint expiry_time);

// True if the machine had enough idle cores in period. The limits are lower if was_allowed.
bool has_spare_cores(const ResourceUse& period, bool was_allowed);

// True if the hypervisor withheld the CPUs in period. Real-time threads use more virtual CPUs than
// the fair scheduler would, and each that wakes then waits for the host.
bool is_host_crowded(const ResourceUse& period);

// True if the cgroup of the process, or one above it, has a CPU quota. Real-time threads would not
// be held to it. root_directory holds proc and sys.
bool has_cpu_quota(const std::filesystem::path& root_directory = "/");

// Allows real time while has_spare_cores(), unless has_cpu_quota() or recently is_host_crowded().
// The permission expires unless update_permission() renews it, so it also ends if the caller is
// starved.
class RealTimeMonitor {
 public:
  static constexpr Duration update_interval = 250ms;

  void update_permission(TimePoint now);

 private:
  std::optional<ResourceUse> totals_;
  bool is_allowed_ = false;
  TimePoint crowding_end_time_ = TimePoint::min();
  bool has_quota_ = false;
  TimePoint quota_check_time_ = TimePoint::min();
};

}  // namespace voxcast
