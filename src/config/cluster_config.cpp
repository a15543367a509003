#include "config/cluster_config.h"

#include <algorithm>

namespace voxcast {
namespace {

std::string get_web_url(const NodeConfig& node) {
  const RelayConfig& relay = node.relay;
  if (!relay.web_url.empty() || !relay.web_listen) return relay.web_url;
  Address address = *relay.web_listen;
  if (is_wildcard_address(address)) address.host = node.get_advertised_address().host;
  return (relay.web_certificate.empty() ? "http://" : "https://") + format_address(address);
}

}  // namespace

bool is_wildcard_address(const Address& address) {
  return address.host == "0.0.0.0" || address.host == "::";
}

std::vector<Address*> NodeConfig::get_listeners() {
  if (role == Role::Control) return {&listen, &control.peer_listen};
  if (role == Role::Relay && relay.web_listen) return {&listen, &*relay.web_listen};
  return {&listen};
}

const NodeConfig* ClusterConfig::find_node(const NodeName& name) const {
  const auto node = std::ranges::find(nodes, name, &NodeConfig::name);
  return node == nodes.end() ? nullptr : &*node;
}

std::vector<Address> ClusterConfig::get_advertised_addresses(Role role) const {
  std::vector<Address> addresses;
  for (const NodeConfig& node : nodes) {
    if (node.role == role) addresses.push_back(node.get_advertised_address());
  }
  return addresses;
}

ClusterConfig make_empty_config(const std::filesystem::path& directory) {
  const std::filesystem::path root = std::filesystem::absolute(directory).lexically_normal();
  return {.path = root / "voxcast.toml",
          .credentials_directory = root / "credentials",
          .data_directory = root / "data"};
}

NodeRecord make_node_record(const NodeConfig& node) {
  NodeRecord record{.name = node.name,
                    .role = node.role,
                    .region = node.region,
                    .address = node.get_advertised_address()};
  if (node.role == Role::Relay) record.web_url = get_web_url(node);
  if (node.role == Role::Rig) {
    record.stage = node.rig.stage;
    record.has_images = node.rig.images != "none";
    record.has_audio = node.rig.audio != "none";
  }
  return record;
}

Membership make_initial_membership(const ClusterConfig& config) {
  Membership membership{.stages = config.stages};
  for (const NodeConfig& node : config.nodes) membership.nodes.push_back(make_node_record(node));
  std::ranges::sort(membership.nodes, {}, &NodeRecord::name);
  std::ranges::sort(membership.stages, {}, &StageRecord::name);
  return membership;
}

std::size_t RelayConfig::get_max_viewer_count() const {
  constexpr std::size_t viewers_per_thread = 1000;
  if (max_viewer_count > 0) return max_viewer_count;
  return std::max(viewers_per_thread * thread_count, AdmissionOptions{}.max_viewer_count);
}

}  // namespace voxcast
