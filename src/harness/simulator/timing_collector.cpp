#include "harness/simulator/timing_collector.h"

#include "harness/simulator/roles/role_process.h"

namespace voxcast::simulation {

void TimingCollector::collect_frames(const SimulatedCluster& cluster) {
  for (const auto& node : cluster.get_nodes()) {
    const auto* process = dynamic_cast<const RoleProcess*>(node->endpoint.get_process());
    if (process == nullptr || process->find_timing_log() == nullptr) continue;
    const std::optional<ClusterTime> cluster_now = process->find_cluster_time();
    if (!cluster_now || node->conditions.is_paused) continue;
    ClusterTime& end_time = end_times_[node->plan.name];
    const ClusterTime begin_time =
        std::exchange(end_time, std::max(end_time, *cluster_now - FrameTimingLog::settled_age));
    recorder_.add_frames(node->plan.name, node->plan.role,
                         process->find_timing_log()->list_frames(begin_time, end_time));
  }
}

}  // namespace voxcast::simulation
