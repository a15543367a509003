#include "harness/scenario/plan/upstream_nodes.h"

#include <algorithm>

#include "cluster/topology.h"

namespace voxcast {

std::vector<int> list_upstream_nodes(const Plan& plan, int stage_index, int relay_node_index) {
  Membership membership;
  for (const StagePlan& stage : plan.stages) membership.stages.push_back({.name = stage.name});
  for (const NodePlan& node : plan.nodes) {
    membership.nodes.push_back({.name = node.name,
                                .role = node.role,
                                .region = plan.scenario.regions[node.region_index].name});
  }
  std::ranges::sort(membership.stages, {}, &StageRecord::name);
  std::ranges::sort(membership.nodes, {}, &NodeRecord::name);
  std::vector<int> node_indices;
  for (const UpstreamCandidate& candidate : compute_upstream_candidates(
           membership, plan.stages[stage_index].name, plan.nodes[relay_node_index].name)) {
    node_indices.push_back(*plan.find_node_index(candidate.name));
  }
  return node_indices;
}

}  // namespace voxcast
