#include "harness/loadtest/cluster/cluster_layout.h"

#include <fmt/format.h>

#include "operator/local/local_config.h"

namespace voxcast {
namespace {

// Below the ephemeral range, so that no other socket takes a port while its node is down.
constexpr std::uint16_t node_port = 7500;
constexpr std::uint16_t etcd_peer_port = 7501;
constexpr std::uint16_t web_port = 7502;
constexpr std::uint16_t reservation_port = 7499;
// Nodes use 127.N.0.0/17 and their proxies 127.N.128.0/17. Viewers use 127.128.0.0/9.
constexpr std::uint32_t proxy_ip_offset = 1 << 15;
constexpr std::uint32_t subnet_count = 127;
// Of the mean audience of a relay. The most popular relay has about three times the mean.
constexpr int viewers_per_relay_thread = 100;
constexpr int max_relay_thread_count = 4;
constexpr int max_thread_count = 64;  // The limit of the configuration file.

Status allocate_addresses(std::uint32_t node_ip, std::uint16_t port, Address& listen,
                          std::optional<Address>& advertise) {
  for (const auto& [address, offset] :
       {std::pair(&listen, 0U), {&advertise.emplace(), proxy_ip_offset}}) {
    const Ipv4Endpoint endpoint{node_ip + offset};
    Result<Address> allocated =
        PortAllocator().allocate_address(to_address(to_socket_address(endpoint)).host, port);
    VOXCAST_RETURN_IF_ERROR(allocated);
    *address = std::move(*allocated);
  }
  return {};
}

NodeConfig make_node_config(const Plan& plan, const NodePlan& node) {
  NodeConfig config{.name = node.name,
                    .role = node.role,
                    .region = plan.scenario.regions[node.region_index].name};
  // Each node has a wall clock of its own, and must not see this machine's time service.
  config.clock_name = node.name;
  if (plan.scenario.time_service_error_ms > max_time_service_error_ms) {
    config.time_service = "none";
  } else {
    config.time_service_error_ms = std::max(plan.scenario.time_service_error_ms, 0.001);
  }
  config.rig.stage = plan.stages[node.stage_index].name;
  config.rig.images = "camera";
  config.rig.audio = node.has_audio ? "generated" : "none";
  config.relay.egress_mbps = plan.scale.relay_egress_mbps;
  config.encoder.thread_count = std::min(
      plan.scale.encoder_core_count.value_or(config.encoder.thread_count), max_thread_count);
  const int default_relay_thread_count = std::clamp(
      1 + (plan.scale.viewer_count - 1) / (plan.scale.relay_count * viewers_per_relay_thread), 1,
      max_relay_thread_count);
  config.relay.thread_count =
      std::min(plan.scale.relay_core_count.value_or(default_relay_thread_count), max_thread_count);
  return config;
}

std::optional<int> find_index(const auto& indices, const auto& key) {
  const auto match = indices.find(key);
  return match == indices.end() ? std::nullopt : std::optional(match->second);
}

}  // namespace

Result<LoopbackSubnet> reserve_loopback_subnet() {
  for (std::uint32_t number = 1;; ++number) {
    LoopbackSubnet subnet{.first_ip = INADDR_LOOPBACK + (number << 16)};
    const auto socket_index = subnet.reservation->open_socket({subnet.first_ip, reservation_port});
    if (socket_index) return subnet;
    if (number == subnet_count) return socket_index.error();
  }
}

Result<ClusterConfig> make_load_test_config(const Plan& plan, const LoopbackSubnet& subnet,
                                            const std::filesystem::path& directory) {
  ClusterConfig config = make_empty_config(directory);
  for (const StagePlan& stage : plan.stages) {
    config.stages.push_back({.name = stage.name,
                             .frame_rate_hz = plan.scenario.capture.frame_rate_hz,
                             .volume_m = plan.scenario.capture.volume_m,
                             .voxel_size_m = plan.scenario.capture.voxel_size_mm / 1000,
                             .allows_rewind = plan.scenario.has_rewind()});
  }

  for (int index = 0; index < std::ssize(plan.nodes); ++index) {
    NodeConfig& node = config.nodes.emplace_back(make_node_config(plan, plan.nodes[index]));
    VOXCAST_RETURN_IF_ERROR(
        allocate_addresses(subnet.first_ip + index, node_port, node.listen, node.advertise));
    if (node.role == Role::Relay && plan.scale.browser_viewer_count > 0) {
      node.relay.web_listen = Address{node.listen.host, web_port};
    }
    if (node.role != Role::Control) continue;
    VOXCAST_RETURN_IF_ERROR(allocate_addresses(subnet.first_ip + index, etcd_peer_port,
                                               node.control.peer_listen,
                                               node.control.peer_advertise));
  }
  return config;
}

Result<NodeDirectory> NodeDirectory::create(const Plan& plan, const ClusterConfig& config,
                                            bool has_proxies) {
  NodeDirectory directory;
  for (int index = 0; index < std::ssize(plan.nodes); ++index) {
    const NodePlan& planned = plan.nodes[index];
    const NodeConfig* node = config.find_node(planned.name);
    if (!node || node->role != planned.role) {
      return make_error(
          ErrorCode::InvalidInput,
          fmt::format("{} has no [nodes.{}] with role = \"{}\", which scale {} requires",
                      config.path.string(), planned.name, get_role_name(planned.role),
                      plan.scale_name));
    }
    const Result<Ipv4Endpoint> advertised = resolve_ipv4_endpoint(node->get_advertised_address());
    VOXCAST_RETURN_IF_ERROR(advertised);
    const Result<Ipv4Endpoint> direct =
        has_proxies ? resolve_ipv4_endpoint(node->listen) : advertised;
    VOXCAST_RETURN_IF_ERROR(direct);
    directory.entries_.push_back(
        {*advertised, *direct, to_socket_address(*advertised), node->get_advertised_address()});
    directory.configured_indices_[node->get_advertised_address()] = index;
    directory.advertised_indices_[*advertised] = index;
    directory.direct_indices_[*direct] = index;
  }
  return directory;
}

std::optional<int> NodeDirectory::find_by_advertised_address(const SocketAddress& address) const {
  return find_index(advertised_indices_, to_ipv4_endpoint(address));
}

std::optional<int> NodeDirectory::find_by_configured_address(const Address& address) const {
  return find_index(configured_indices_, address);
}

std::optional<int> NodeDirectory::find_by_direct_endpoint(Ipv4Endpoint endpoint) const {
  return find_index(direct_indices_, endpoint);
}

std::optional<int> NodeDirectory::find_by_ip(std::uint32_t ip) const {
  const auto match = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.direct.ip == ip || entry.advertised.ip == ip;
  });
  if (match == entries_.end()) return std::nullopt;
  return match - entries_.begin();
}

}  // namespace voxcast
