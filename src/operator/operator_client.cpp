#include "operator/operator_client.h"

#include "cluster/topology.h"
#include "config/config_file.h"
#include "config/credential_directory.h"
#include "control/control_routes.h"
#include "node/provisioning.h"

namespace voxcast {

Result<std::unique_ptr<OperatorClient>> OperatorClient::create(const ClusterConfig& config) {
  const Result<Credentials> credentials =
      load_node_credentials(config, {Role::Operator, operator_certificate_name});
  VOXCAST_RETURN_IF_ERROR(credentials);
  auto client = std::make_unique<OperatorClient>();
  auto network = Network::create(client->loop_, {.credentials = *credentials});
  VOXCAST_RETURN_IF_ERROR(network);
  client->config_ = config;
  client->credentials_ = *credentials;
  client->network_ = std::move(*network);
  client->control_addresses_ = config.get_advertised_addresses(Role::Control);
  client->gateway_client_.emplace(*client->network_, client->timer_, client->control_addresses_);
  client->loop_.add_state_machine(client->timer_);
  return client;
}

Result<std::unique_ptr<OperatorClient>> OperatorClient::create(
    const std::filesystem::path& config_path) {
  const Result<ClusterConfig> config = load_config(config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  return create(*config);
}

Task<std::vector<Result<std::string>>> OperatorClient::call_nodes(std::vector<Address> addresses,
                                                                  Role role, HttpCall call,
                                                                  Quorum quorum) {
  std::vector<Task<Result<std::string>>> calls;
  for (const Address& address : addresses)
    calls.push_back(call_node(*gateway_client_, address, role, call));
  co_return co_await gather_results(timer_, std::move(calls), quorum);
}

Task<Result<Membership>> OperatorClient::fetch_membership_from(Address address) {
  const Result<std::string> body = co_await call_node(*gateway_client_, address, Role::Control,
                                                      {control_routes::get_membership});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  const auto snapshot = parse_membership_json<MembershipSnapshot>(*body);
  VOXCAST_CO_RETURN_IF_ERROR(snapshot);
  // The members of a quorum keep themselves registered, and a removed one leaves a tombstone.
  const auto is_removed_member = [&](const NodeConfig& node) {
    return node.role == Role::Control && snapshot->node_versions.contains(node.name) &&
           find_node(snapshot->membership, node.name) == nullptr;
  };
  const auto member_count =
      std::ranges::count(snapshot->membership.nodes, Role::Control, &NodeRecord::role) +
      std::ranges::count_if(config_.nodes, is_removed_member);
  std::erase(foreign_addresses_, address);
  if (2 * member_count > std::ssize(control_addresses_))
    co_return snapshot->get_current_membership();
  foreign_addresses_.push_back(address);
  co_return make_error(ErrorCode::Unavailable,
                       "control node " + format_address(address) +
                           " runs an etcd without the other control nodes of " +
                           config_.path.string());
}

Task<Result<Membership>> OperatorClient::fetch_membership() {
  VOXCAST_CO_RETURN_IF_ERROR(co_await gateway_client_->refresh_routes());
  const std::vector<Address> addresses = control_addresses_;
  std::vector<Task<Result<Membership>>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses) calls.push_back(fetch_membership_from(address));
  const auto answers = co_await gather_results(timer_, std::move(calls), first_answer_quorum);
  const auto answer =
      std::ranges::find_if(answers, [](const auto& membership) { return membership.has_value(); });
  if (answer == answers.end()) co_return answers.back().error();
  std::ranges::rotate_copy(addresses, addresses.begin() + (answer - answers.begin()),
                           control_addresses_.begin());
  co_return *answer;
}

Task<std::vector<NodeRecord>> OperatorClient::fetch_cached_nodes() {
  Membership membership = make_initial_membership(config_);
  const HttpCall call{control_routes::get_cached_membership};
  std::vector<Task<Result<std::string>>> calls;
  for (const NodeRecord& node : membership.nodes) {
    if (node.role != Role::Control) calls.push_back(call_node(*gateway_client_, node, call));
  }
  const auto bodies = co_await gather_results(timer_, std::move(calls), first_answer_quorum);
  for (const Result<std::string>& body : bodies) {
    const auto snapshot = body ? parse_membership_json<MembershipSnapshot>(*body) : body.error();
    if (!snapshot) continue;
    for (const NodeRecord& node : snapshot->membership.nodes) {
      if (find_node(membership, node.name) == nullptr) membership.nodes.push_back(node);
    }
  }
  co_return membership.nodes;
}

Task<Result<std::string>> OperatorClient::call_control_node(HttpCall call) {
  std::vector<Address> addresses = control_addresses_;
  for (const Address& address : foreign_addresses_) std::erase(addresses, address);
  NodeGroupClient control_nodes(*network_, std::move(addresses), Role::Control);
  co_return co_await control_nodes.call_any_node(std::move(call));
}

Task<Status> OperatorClient::change_membership(std::string target, std::string body) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await call_control_node({std::move(target), std::move(body)}));
  co_return Status();
}

}  // namespace voxcast
