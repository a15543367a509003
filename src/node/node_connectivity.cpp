#include "node/node_connectivity.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "runtime/clock.h"

namespace voxcast {

NodeConnectivity::NodeConnectivity(NodeProcess& process,
                                   const std::vector<Address>& control_addresses,
                                   bool was_outbound_only,
                                   const std::function<void(bool)>& save_verdict)
    : process_(process),
      acceptor_(process.get_network()),
      gateway_client_(process.get_network(), timer_, control_addresses) {
  process.get_loop().add_state_machine(timer_);
  const Role role = process.get_node().role;
  const CallSigning signing{process.get_node().name, process.get_signer()};
  if (role == Role::Archive) {
    gateway_client_.enable_signing(signing, generate_run_seed());
    tasks_.start_task(gateway_client_.refresh_routes_after_failures());
  }
  if (role != Role::Rig && role != Role::Encoder) return;

  const Address address = process.get_node().get_advertised_address();
  const auto apply_verdict = [this, address, save_verdict](bool is_outbound_only) {
    spdlog::info("a control node {} connect to {}; outbound-only mode is {}",
                 is_outbound_only ? "cannot" : "can", format_address(address),
                 is_outbound_only ? "on" : "off");
    save_verdict(is_outbound_only);
    update_connector();
  };
  Network& network = process.get_network();
  agent_.emplace(network, timer_,
                 GatewayAgentOptions{control_addresses, address, was_outbound_only, apply_verdict,
                                     std::bind_front(&Network::route_request, &network), signing});
}

NodeConnectivity::~NodeConnectivity() { process_.get_loop().remove_state_machine(timer_); }

Transport& NodeConnectivity::get_role_transport() {
  const Role role = process_.get_node().role;
  if (role == Role::Rig || role == Role::Encoder) return process_.get_network();
  return acceptor_;
}

void NodeConnectivity::set_handler(ConnectionHandler& handler) {
  Network& network = process_.get_network();
  const NodeConfig& node = process_.get_node();
  if (node.role == Role::Rig) {
    network.set_handler(handler);
  } else if (node.role == Role::Encoder) {
    network.set_handler(connector_.emplace(network, handler, node.get_advertised_address()));
  } else {
    acceptor_.set_handler(handler);
    network.set_handler(acceptor_);
  }
}

void NodeConnectivity::set_membership(const Membership& membership) {
  if (!connector_) return;
  membership_ = membership;
  update_connector();
}

void NodeConnectivity::update_connector() {
  if (!connector_) return;
  connector_->set_membership(get_monotonic_time(), is_outbound_only() ? membership_ : Membership());
}

}  // namespace voxcast
