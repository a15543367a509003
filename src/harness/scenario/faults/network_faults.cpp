#include "harness/scenario/faults/network_faults.h"

namespace voxcast {

void NetworkFaults::add_fault(const EventOccurrence& event, const std::vector<int>& node_indices) {
  faults_.push_back({&event, std::vector<bool>(plan_->nodes.size())});
  if (event.spec.kind == EventKind::BackboneLoss) return;
  for (const int node_index : node_indices) faults_.back().is_target[node_index] = true;
}

void NetworkFaults::remove_fault(const EventOccurrence& event) {
  std::erase_if(faults_, [&](const Fault& fault) { return fault.event == &event; });
}

bool NetworkFaults::is_on_side(int node_index, int side) const {
  return node_index != viewer_node_index && std::ranges::any_of(faults_, [&](const Fault& fault) {
           return fault.event->spec.side == side && fault.is_target[node_index];
         });
}

bool NetworkFaults::separates_nodes(const Fault& fault, int target_node_index,
                                    int peer_node_index) const {
  if (target_node_index == viewer_node_index || !fault.is_target[target_node_index]) return false;
  const EventSpec& spec = fault.event->spec;
  if (spec.kind != EventKind::Partition || (spec.side && is_on_side(peer_node_index, *spec.side)))
    return false;
  return includes_role(spec.peer_role, peer_node_index == viewer_node_index
                                           ? Role::Viewer
                                           : plan_->nodes[peer_node_index].role);
}

bool NetworkFaults::is_blocked(int source_node_index, int destination_node_index) const {
  if (source_node_index == destination_node_index) return false;
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    const TrafficDirection direction = fault.event->spec.direction;
    return (direction != TrafficDirection::Inbound &&
            separates_nodes(fault, source_node_index, destination_node_index)) ||
           (direction != TrafficDirection::Outbound &&
            separates_nodes(fault, destination_node_index, source_node_index));
  });
}

Duration NetworkFaults::get_extra_delay(int source_node_index, int destination_node_index) const {
  Duration delay{};
  for (const auto& [event, is_target] : faults_) {
    if (event->spec.kind != EventKind::NodeDelay) continue;
    for (const auto [node_index, other_direction] :
         {std::pair(source_node_index, TrafficDirection::Inbound),
          std::pair(destination_node_index, TrafficDirection::Outbound)}) {
      if (is_target[node_index] && event->spec.direction != other_direction)
        delay += from_milliseconds(event->draw_node_value(node_index, event->spec.delay_ms));
    }
  }
  return delay;
}

double NetworkFaults::get_loss_probability(int source_node_index,
                                           int destination_node_index) const {
  const NodePlan& destination = plan_->nodes[destination_node_index];
  if (destination.role != Role::Relay) return 0;
  return get_viewer_loss_probability(source_node_index, destination.region_index);
}

double NetworkFaults::get_viewer_loss_probability(int source_node_index, int region_index) const {
  const NodePlan& source = plan_->nodes[source_node_index];
  if (source.role == Role::Relay && source.region_index == region_index) return 0;
  double delivery_probability = 1;
  for (const Fault& fault : faults_) {
    const EventSpec& spec = fault.event->spec;
    if (spec.region_index.value_or(region_index) == region_index) {
      delivery_probability *= 1 - spec.loss_percent / 100;
    }
  }
  return 1 - delivery_probability;
}

}  // namespace voxcast
