#pragma once

#include <map>

#include "harness/loadtest/network/proxy.h"
#include "harness/loadtest/network/socket_group.h"

namespace voxcast {

// Forwards the datagrams of any number of routes, with the plan's backbone delay and the faults of
// a NetworkState. It does all its work in handle_timeout().
class UdpProxy final : public StateMachine {
 public:
  // Polling adds half of poll_interval to each hop on average.
  UdpProxy(NetworkState& network, Duration poll_interval)
      : network_(network), poll_interval_(poll_interval) {}

  Status add_route(ProxyRoute route);

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override { return next_poll_time_; }

 private:
  // One direction between a client and the node of a route.
  struct Path {
    int source_node_index = 0;
    int destination_node_index = 0;
    SocketIndex socket_index = 0;
    SocketAddress destination;
  };
  // Each client gets its own socket toward the node, as behind a NAT. That socket has no route.
  struct Socket {
    std::optional<ProxyRoute> route;
    std::map<SocketAddress, Path> paths;  // By sender.
  };
  struct DelayedRun {
    Path path;
    std::size_t segment_size = 0;
    Bytes bytes;
  };

  const Path* find_or_add_path(SocketIndex socket_index, const SocketAddress& sender);
  void forward_run(const Path& path, TimePoint arrival_time, DatagramRun run);

  NetworkState& network_;
  Duration poll_interval_;
  Random random_ = Random(network_.get_plan().seed).derive_stream("udp");
  SocketGroup socket_group_;
  std::deque<Socket> sockets_;  // By index in socket_group_.
  std::multimap<TimePoint, DelayedRun> delayed_runs_;
  TimePoint next_poll_time_;
};

}  // namespace voxcast
