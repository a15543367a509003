#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>

#include "core/address.h"
#include "transport/socket_api.h"

namespace voxcast {

// A numeric IP address and port: cheap to copy and compare, unlike Address.
struct SocketAddress {
  std::array<std::uint8_t, 16> ip{};  // IPv6, or IPv4 mapped to ::ffff:0:0/96.
  std::uint16_t port = 0;
  auto operator<=>(const SocketAddress&) const = default;

  bool is_ipv4() const;
};

// Returns nullopt if address.host is not an IP address.
std::optional<SocketAddress> to_socket_address(const Address& address);
SocketAddress to_socket_address(const sockaddr& native_address);
Address to_address(const SocketAddress& address);
// Returns the size of the sockaddr_in or sockaddr_in6 that it wrote.
socklen_t to_native_address(const SocketAddress& address, sockaddr_storage& native_address);

}  // namespace voxcast
