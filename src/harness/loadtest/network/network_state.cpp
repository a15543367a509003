#include "harness/loadtest/network/network_state.h"

namespace voxcast {

NetworkState::NetworkState(const Plan& plan) : plan_(plan) {
  while (nodes_.size() < plan.nodes.size()) nodes_.emplace_back(plan.scale.relay_egress_mbps);
  set_faults(NetworkFaults(plan));
}

void NetworkState::set_faults(const NetworkFaults& faults) {
  faults_ = &fault_versions_.emplace_back(faults);
}

void NetworkState::set_powered(int node_index, bool is_powered) {
  nodes_[node_index].is_powered = is_powered;
  if (!is_powered) ++nodes_[node_index].power_loss_count;
}

bool NetworkState::is_blocked(int source_node_index, int destination_node_index) const {
  for (const int node_index : {source_node_index, destination_node_index}) {
    if (node_index != viewer_node_index && !nodes_[node_index].is_powered) return true;
  }
  return get_faults().is_blocked(source_node_index, destination_node_index);
}

}  // namespace voxcast
