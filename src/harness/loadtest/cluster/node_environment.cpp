#include "harness/loadtest/cluster/node_environment.h"

#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "harness/scenario/plan/server_resources.h"
#include "runtime/clock.h"
#include "runtime/directory.h"
#include "runtime/file.h"

// The nodes run this program, so this definition precedes that of the preloaded libfaketime 0.9.10.
// That one shifts absolute times even on the monotonic clock. Asio sets an expired timer to the
// absolute time of 1 ns, which would fail with EINVAL, and the event loop would miss its timeout.
extern "C" int timerfd_settime(int descriptor, int flags, const itimerspec* new_value,
                               itimerspec* old_value) noexcept {
  return static_cast<int>(::syscall(SYS_timerfd_settime, descriptor, flags, new_value, old_value));
}

namespace voxcast {
namespace {

bool has_event(const Plan& plan, Role role, std::initializer_list<EventKind> kinds) {
  return std::ranges::any_of(plan.events, [&](const EventOccurrence& event) {
    return event.spec.role == role && std::ranges::count(kinds, event.spec.kind) > 0;
  });
}

}  // namespace

Result<NodeEnvironment> NodeEnvironment::create(const Plan& plan, const ClusterConfig& config) {
  NodeEnvironment environment(plan, config);
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(config.data_directory));
  VOXCAST_RETURN_IF_ERROR(environment.create_disks());
  VOXCAST_RETURN_IF_ERROR(environment.create_clocks());
  return environment;
}

Status NodeEnvironment::create_clocks() {
  const Scenario& scenario = plan_->scenario;
  const bool has_library = ::access(VOXCAST_FAKETIME_LIBRARY, R_OK) == 0;
  for (int index = 0; index < std::ssize(plan_->nodes); ++index) {
    const Duration error = draw_wall_clock_error(scenario, plan_->nodes[index]);
    if (error == 0us && !has_clock_steps(index)) continue;
    if (has_library) {
      VOXCAST_RETURN_IF_ERROR(step_wall_clock(index, error));
    } else if (has_clock_steps(index) ||
               scenario.time_service_error_ms > Scenario().time_service_error_ms) {
      return make_error(ErrorCode::NotFound,
                        "clock_step and time_service_error_ms need " VOXCAST_FAKETIME_LIBRARY
                        " (package libfaketime)");
    }
  }
  if (!has_library && scenario.time_service_error_ms > 0)
    spdlog::warn("without package libfaketime, the nodes' wall clocks have no error");
  return {};
}

bool NodeEnvironment::has_clock_steps(int node_index) const {
  return has_event(*plan_, plan_->nodes[node_index].role, {EventKind::ClockStep});
}

Status NodeEnvironment::create_disks() {
  for (int index = 0; index < std::ssize(plan_->nodes); ++index) {
    const NodePlan& node = plan_->nodes[index];
    const bool has_write_fault =
        has_event(*plan_, node.role, {EventKind::DiskStall, EventKind::DiskFull});
    if (!has_write_fault && !has_event(*plan_, node.role, {EventKind::PowerLoss})) continue;
    auto disk = EmulatedDisk::create(get_data_directory(index));
    if (disk) {
      disks_[index] = std::move(*disk);
    } else if (has_write_fault || node.role == Role::Archive || node.role == Role::Control) {
      return disk.error();
    } else {
      // The other roles store nothing that was reported archived, so they tolerate this.
      spdlog::warn("power_loss erases the whole disk of {}: {}", node.name, disk.error().message);
    }
  }
  return {};
}

std::vector<std::string> NodeEnvironment::get_variables(int node_index) const {
  if (!clock_offsets_.contains(node_index)) return {};
  return {std::string("LD_PRELOAD=") + VOXCAST_FAKETIME_LIBRARY,
          "FAKETIME_TIMESTAMP_FILE=" + get_clock_path(node_index).string(),
          // Without the cache, each reading of the wall clock reads the file.
          has_clock_steps(node_index) ? "FAKETIME_NO_CACHE=1" : "FAKETIME_CACHE_DURATION=86400",
          "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0",
          "FAKETIME_DISABLE_SHM=1"};
}

void NodeEnvironment::handle_node_stop(int node_index, EventKind kind) {
  pending_stops_.emplace(node_index, kind);
}

Status NodeEnvironment::start_node(int node_index, const std::function<Status()>& start_process) {
  if (pending_stops_.erase({node_index, EventKind::DiskLoss}) > 0) {
    VOXCAST_RETURN_IF_ERROR(replace_disk(node_index));
  }
  EmulatedDisk* disk = find_disk(node_index);
  if (pending_stops_.erase({node_index, EventKind::PowerLoss}) > 0) {
    VOXCAST_RETURN_IF_ERROR(disk ? disk->discard_unsynced_writes() : replace_disk(node_index));
  }
  return disk ? disk->attach_process(start_process) : start_process();
}

Status NodeEnvironment::replace_disk(int node_index) {
  // Deleting the files now would delay the next event.
  const std::string directory = get_data_directory(node_index);
  const std::string destination =
      fmt::format("{}.lost-{}", directory, get_monotonic_time().time_since_epoch().count());
  if (::rename(directory.c_str(), destination.c_str()) != 0 && errno != ENOENT) {
    return make_errno_error("rename " + directory);
  }
  EmulatedDisk* disk = find_disk(node_index);
  return disk ? disk->commit_entries() : Status();
}

void NodeEnvironment::set_disk_conditions(int node_index, bool is_stalled, bool is_full) {
  if (EmulatedDisk* disk = find_disk(node_index)) disk->set_conditions(is_stalled, is_full);
}

Status NodeEnvironment::step_wall_clock(int node_index, Duration step) {
  const std::string offset =
      fmt::format("{:+.6f}\n", to_seconds(clock_offsets_[node_index] += step));
  return write_file(get_clock_path(node_index), as_byte_span(offset), {.is_durable = false});
}

EmulatedDisk* NodeEnvironment::find_disk(int node_index) const {
  const auto disk = disks_.find(node_index);
  return disk == disks_.end() ? nullptr : disk->second.get();
}

std::filesystem::path NodeEnvironment::get_data_directory(int node_index) const {
  return config_->data_directory / plan_->nodes[node_index].name;
}

std::filesystem::path NodeEnvironment::get_clock_path(int node_index) const {
  return config_->data_directory / (plan_->nodes[node_index].name + ".clock");
}

}  // namespace voxcast
