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
  int used_count = 0;
  for (const int node_index : order_nodes(plan)) {
    const int count = find_core_count(plan.scale, plan.nodes[node_index].role).value_or(0);
    CoreList& cores = allocation.node_cores[node_index];
    while (std::ssize(cores) < std::min(count, available_count))
      cores.push_back(available_cores[used_count++ % available_count]);
  }
  // The harness's real-time threads would preempt a node that cannot move to an idle core.
  const int min_shared_count = std::clamp(plan.scale.viewer_count / viewers_per_harness_core,
                                          (available_count + 2) / 3, (available_count + 1) / 2);
  if (available_count - used_count >= min_shared_count)
    allocation.shared_cores.assign(available_cores.begin() + used_count, available_cores.end());
  for (CoreList& cores : allocation.node_cores) {
    if (cores.empty()) cores = allocation.shared_cores;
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
