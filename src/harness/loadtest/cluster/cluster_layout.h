#pragma once

#include <map>

#include <boost/unordered/unordered_flat_map.hpp>

#include "config/cluster_config.h"
#include "harness/loadtest/network/socket_group.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

// A /16 of 127.0.0.0/8 that no other load test uses while this exists.
struct LoopbackSubnet {
  std::uint32_t first_ip = 0;
  std::unique_ptr<SocketGroup> reservation = std::make_unique<SocketGroup>();
};

Result<LoopbackSubnet> reserve_loopback_subnet();

// Describes the plan's cluster on this machine. Each node listens on its own address in subnet and
// advertises another, where the harness runs its proxies. Nodes are in the plan's order.
Result<ClusterConfig> make_load_test_config(const Plan& plan, const LoopbackSubnet& subnet,
                                            const std::filesystem::path& directory);

// The numeric addresses of a plan's nodes.
class NodeDirectory {
 public:
  // Fails unless config has every node of the plan. If has_proxies, viewers bypass them and reach a
  // node at its listen address.
  static Result<NodeDirectory> create(const Plan& plan, const ClusterConfig& config,
                                      bool has_proxies);

  struct Entry {
    Ipv4Endpoint advertised;
    Ipv4Endpoint direct;
    SocketAddress advertised_socket_address;
    Address configured_address;  // As advertised; its host may be a DNS name.
  };

  const Entry& get_entry(int node_index) const { return entries_[node_index]; }
  std::optional<int> find_by_advertised_address(const SocketAddress& address) const;
  std::optional<int> find_by_configured_address(const Address& address) const;
  std::optional<int> find_by_direct_endpoint(Ipv4Endpoint endpoint) const;
  std::optional<int> find_by_ip(std::uint32_t ip) const;

 private:
  std::vector<Entry> entries_;
  boost::unordered_flat_map<Ipv4Endpoint, int> advertised_indices_;
  std::map<Address, int> configured_indices_;
  boost::unordered_flat_map<Ipv4Endpoint, int> direct_indices_;
};

}  // namespace voxcast
