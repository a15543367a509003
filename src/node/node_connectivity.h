#pragma once

#include <functional>
#include <optional>

#include "cluster/outbound/gateway_agent.h"
#include "cluster/outbound/gateway_client.h"
#include "cluster/outbound/reverse_acceptor.h"
#include "cluster/outbound/reverse_connector.h"
#include "node/node_process.h"

namespace voxcast {

// Gives each role its part of cluster/outbound, so that the role's logic does not depend on whether
// the venue accepts connections.
class NodeConnectivity {
 public:
  // was_outbound_only is the last value that an earlier run passed to save_verdict.
  NodeConnectivity(NodeProcess& process, const std::vector<Address>& control_addresses,
                   bool was_outbound_only, const std::function<void(bool)>& save_verdict);
  ~NodeConnectivity();

  // Relays and archive nodes reach encoders through these two.
  Transport& get_transport() { return acceptor_; }
  HttpClient& get_http_client() { return gateway_client_; }
  // The transport to which the handler's connections belong.
  Transport& get_role_transport();

  // Replaces Network::set_handler().
  void set_handler(ConnectionHandler& handler);
  void set_membership(const Membership& membership);
  bool is_outbound_only() const { return agent_ && agent_->is_outbound_only(); }

 private:
  void update_connector();

  NodeProcess& process_;
  Membership membership_;
  TaskTimer timer_;
  ReverseAcceptor acceptor_;
  GatewayClient gateway_client_;
  std::optional<ReverseConnector> connector_;
  std::optional<GatewayAgent> agent_;
  TaskGroup tasks_;
};

}  // namespace voxcast
