#pragma once

#include <vector>

#include "harness/scenario/plan/plan.h"

namespace voxcast {

// Stands for any viewer where a node index is expected.
inline constexpr int viewer_node_index = -1;

// The partitions, node delays and backbone losses in effect. A copy may be handed to another
// thread.
class NetworkFaults {
 public:
  explicit NetworkFaults(const Plan& plan) : plan_(&plan) {}

  // event is a partition, node_delay or backbone_loss of the plan.
  void add_fault(const EventOccurrence& event, const std::vector<int>& node_indices);
  void remove_fault(const EventOccurrence& event);

  bool is_blocked(int source_node_index, int destination_node_index) const;
  // Returns what node_delay adds to a packet between two nodes.
  Duration get_extra_delay(int source_node_index, int destination_node_index) const;
  // Returns the probability that backbone_loss drops a packet between two nodes.
  double get_loss_probability(int source_node_index, int destination_node_index) const;
  // The same from a relay to a viewer in region_index.
  double get_viewer_loss_probability(int source_node_index, int region_index) const;

 private:
  struct Fault {
    const EventOccurrence* event;
    std::vector<bool> is_target;  // Indexed by node.
  };

  bool is_on_side(int node_index, int side) const;
  bool separates_nodes(const Fault& fault, int target_node_index, int peer_node_index) const;

  const Plan* plan_;
  std::vector<Fault> faults_;
};

}  // namespace voxcast
