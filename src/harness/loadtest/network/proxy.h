#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "harness/loadtest/network/ipv4_endpoint.h"
#include "harness/loadtest/network/network_state.h"
#include "runtime/event_loop.h"

namespace voxcast {

// A node advertises the address of a proxy, so all its backbone traffic crosses the harness.
struct ProxyRoute {
  int node_index = 0;
  Ipv4Endpoint advertised;  // Where the proxy listens.
  Ipv4Endpoint target;      // Where the node listens.
  // Returns the node that owns a client's socket. Traffic of no node is refused.
  std::function<std::optional<int>(Ipv4Endpoint client)> identify_client;
};

// Forwards the TCP connections of one route with the plan's backbone delay and the faults of a
// NetworkState. Destroy it after its loop has stopped.
class TcpProxy {
 public:
  virtual ~TcpProxy() = default;
};

// TCP needs acknowledgements, so a path that is blocked in one direction stalls both. A stalled
// connection delivers neither data nor its end; after a power loss it is reset once the path works.
Result<std::unique_ptr<TcpProxy>> create_tcp_proxy(EventLoop& loop, NetworkState& network,
                                                   ProxyRoute route);

}  // namespace voxcast
