#include "harness/loadtest/cluster/core_allocation.h"

#include <sched.h>

#include <algorithm>
#include <filesystem>

#include <fmt/format.h>

#include "cluster/topology.h"
#include "harness/scenario/plan/server_resources.h"
#include "runtime/file_descriptor.h"

namespace voxcast {
namespace {

// The viewers of a frame are served in one burst, which must stay within the scheduling limit.
constexpr int viewers_per_harness_core = 100;

// Encoders are in the order in which they take the first stage, so that those which run it at the
// same time are the last to share a core.
std::vector<int> order_nodes(const Plan& plan) {
  std::vector<int> node_indices = plan.get_node_indices(Role::Encoder);
  std::ranges::sort(node_indices, {}, [&](int node_index) {
    return compute_rank(plan.stages.front().name, plan.nodes[node_index].name);
  });
  const std::vector<int> relay_indices = plan.get_node_indices(Role::Relay);
  node_indices.insert(node_indices.begin(), relay_indices.begin(), relay_indices.end());
  return node_indices;
}

Status set_affinity(pid_t thread_id, const CoreList& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  if (::sched_setaffinity(thread_id, sizeof(set), &set) == 0 || errno == ESRCH) return {};
  return make_errno_error(fmt::format("set the CPU affinity to {}", fmt::join(cores, ",")));
}

}  // namespace

CoreAllocation allocate_cores(const Plan& plan, const CoreList& available_cores) {
  const int available_count = static_cast<int>(available_cores.size());
  CoreAllocation allocation{std::vector<CoreList>(plan.nodes.size()), available_cores};
  const auto get_core_count = [&](const NodePlan& node) {
    return find_core_count(plan.scale, node.role).value_or(0);
  };
  int requested_count = 0, max_node_count = 0;
  for (const NodePlan& node : plan.nodes) {
    requested_count += get_core_count(node);
    max_node_count = std::max(max_node_count, get_core_count(node));
  }
  // The harness's real-time threads would preempt a node that cannot move to an idle core.
  const int audience_count = plan.scale.viewer_count / viewers_per_harness_core;
  const int half_count = (available_count + 1) / 2;
  const int min_shared_count = std::clamp(audience_count, (available_count + 2) / 3, half_count);
  const bool has_room = available_count - requested_count >= min_shared_count;
  // With a large audience, they would preempt every node so often that sharing a core is better.
  const bool is_divided = !has_room && audience_count >= half_count &&
                          2 * max_node_count <= available_count - half_count;
  const int pool_size = is_divided ? available_count - half_count : available_count;
  const auto pool_end = available_cores.begin() + pool_size;
  if (has_room || is_divided) {
    allocation.shared_cores.assign(has_room ? available_cores.begin() + requested_count : pool_end,
                                   available_cores.end());
  }
  int used_count = 0;
  for (const int node_index : order_nodes(plan)) {
    CoreList& cores = allocation.node_cores[node_index];
    while (std::ssize(cores) < std::min(get_core_count(plan.nodes[node_index]), pool_size))
      cores.push_back(available_cores[used_count++ % pool_size]);
  }
  for (CoreList& cores : allocation.node_cores) {
    if (!cores.empty()) continue;
    cores = is_divided ? CoreList(available_cores.begin(), pool_end) : allocation.shared_cores;
  }
  return allocation;
}

CoreList get_thread_affinity() {
  cpu_set_t set;
  CPU_ZERO(&set);
  ::sched_getaffinity(0, sizeof(set), &set);
  CoreList cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

Status set_thread_affinity(const CoreList& cores) { return set_affinity(0, cores); }

Status set_process_affinity(const CoreList& cores) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", error))
    VOXCAST_RETURN_IF_ERROR(set_affinity(std::stoi(entry.path().filename()), cores));
  if (error) return make_error(ErrorCode::Io, "cannot list /proc/self/task: " + error.message());
  return {};
}

}  // namespace voxcast
