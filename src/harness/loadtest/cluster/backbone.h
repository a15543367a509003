#pragma once

#include <deque>

#include "harness/loadtest/cluster/cluster_layout.h"
#include "harness/loadtest/harness_thread.h"
#include "harness/loadtest/network/udp_proxy.h"
#include "harness/loadtest/scheduling_delay.h"

namespace voxcast {

// Runs the proxies of every node of a local cluster.
class Backbone {
 public:
  // All arguments must outlive the backbone.
  static Result<std::unique_ptr<Backbone>> start(const ClusterConfig& config,
                                                 const NodeDirectory& directory,
                                                 NetworkState& network);
  explicit Backbone(const Plan& plan) : plan_(plan), process_group_ids_(plan.nodes.size()) {}

  // Call after each start of a node.
  void set_process_group(int node_index, pid_t group_id) {
    process_group_ids_[node_index] = group_id;
  }

  void measure_scheduling_delay(TimePoint begin, TimePoint end);
  // Stops all forwarding and returns the measured delays.
  DelayHistogram stop();

 private:
  struct Shard : StateMachine {
    ~Shard() override { thread.stop(); }
    void handle_timeout(TimePoint now) override { timer.handle_tick(now); }
    TimePoint get_next_timeout() const override {
      return timer.get_next_tick_time() < end_time ? timer.get_next_tick_time() : no_timeout;
    }
    Status add_tcp_proxy(Result<std::unique_ptr<TcpProxy>> proxy);

    HarnessThread thread;
    std::vector<std::unique_ptr<TcpProxy>> proxies;
    std::optional<UdpProxy> udp_proxy;
    TickTimer timer{no_timeout, {}};
    TimePoint end_time;
  };

  std::optional<int> identify_etcd_member(Ipv4Endpoint server, Ipv4Endpoint client);

  const Plan& plan_;
  std::vector<std::atomic<pid_t>> process_group_ids_;
  std::deque<Shard> media_shards_;
  std::map<pid_t, int> control_node_indices_;  // By process. Only control_shard_ uses it.
  Shard control_shard_;  // Separate, because identify_etcd_member() searches /proc.
};

}  // namespace voxcast
