#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "harness/scenario/faults/network_faults.h"
#include "harness/scenario/link/egress_queue.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

// The faults and counters of the emulated network. One thread calls the setters; the proxy and
// viewer threads call the rest.
class NetworkState {
 public:
  explicit NetworkState(const Plan& plan);

  void set_faults(const NetworkFaults& faults);
  void set_powered(int node_index, bool is_powered);

  const Plan& get_plan() const { return plan_; }
  const NetworkFaults& get_faults() const { return *faults_.load(); }
  // Either index may be viewer_node_index. Covers partitions and nodes without power.
  bool is_blocked(int source_node_index, int destination_node_index) const;
  int get_power_loss_count(int node_index) const { return nodes_[node_index].power_loss_count; }

  void add_sent_size(int node_index, std::size_t size) { nodes_[node_index].sent_size += size; }
  std::uint64_t get_sent_size(int node_index) const { return nodes_[node_index].sent_size; }

  // Calls function with exclusive access to the node's queue toward viewers.
  void access_egress_queue(int node_index, auto&& function) {
    const std::lock_guard lock(nodes_[node_index].egress_mutex);
    function(nodes_[node_index].egress_queue);
  }

 private:
  struct alignas(64) Node {
    explicit Node(double egress_mbps) : egress_queue(egress_mbps) {}

    std::atomic<bool> is_powered = true;
    std::atomic<int> power_loss_count = 0;
    alignas(64) std::atomic<std::uint64_t> sent_size = 0;
    std::mutex egress_mutex;
    EgressQueue egress_queue;
  };

  const Plan& plan_;
  std::deque<Node> nodes_;
  std::deque<NetworkFaults> fault_versions_;  // Kept, because a reader may still use an old one.
  std::atomic<const NetworkFaults*> faults_;
};

}  // namespace voxcast
