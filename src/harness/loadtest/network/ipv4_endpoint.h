#pragma once

#include <netinet/in.h>

#include "core/address.h"
#include "transport/socket_address.h"

namespace voxcast {

// An IPv4 address and port in host byte order, so that addresses can be computed from indices.
struct Ipv4Endpoint {
  std::uint32_t ip = INADDR_ANY;
  std::uint16_t port = 0;
  auto operator<=>(const Ipv4Endpoint&) const = default;
};

// For boost::hash.
inline std::size_t hash_value(Ipv4Endpoint endpoint) {
  return std::uint64_t{endpoint.ip} << 16 | endpoint.port;
}

inline sockaddr_in to_native_address(Ipv4Endpoint endpoint) {
  return {.sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr{htonl(endpoint.ip)}};
}

inline Ipv4Endpoint to_ipv4_endpoint(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

Ipv4Endpoint to_ipv4_endpoint(const SocketAddress& address);
SocketAddress to_socket_address(Ipv4Endpoint endpoint);

// Blocks while a DNS name is resolved.
Result<Ipv4Endpoint> resolve_ipv4_endpoint(const Address& address);

}  // namespace voxcast
