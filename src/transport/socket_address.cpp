#include "transport/socket_address.h"

#include <algorithm>
#include <cstring>

namespace voxcast {
namespace {

constexpr std::size_t ipv4_offset = 12;
constexpr SocketAddress unspecified_ipv4_address{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}};

}  // namespace

bool SocketAddress::is_ipv4() const {
  return std::equal(ip.begin(), ip.begin() + ipv4_offset, unspecified_ipv4_address.ip.begin());
}

std::optional<SocketAddress> to_socket_address(const Address& address) {
  SocketAddress result{unspecified_ipv4_address.ip, address.port};
  if (inet_pton(AF_INET, address.host.c_str(), &result.ip[ipv4_offset]) == 1 ||
      inet_pton(AF_INET6, address.host.c_str(), result.ip.data()) == 1) {
    return result;
  }
  return std::nullopt;
}

SocketAddress to_socket_address(const sockaddr& native_address) {
  SocketAddress result = unspecified_ipv4_address;
  if (native_address.sa_family == AF_INET) {
    sockaddr_in ipv4;
    std::memcpy(&ipv4, &native_address, sizeof(ipv4));
    std::memcpy(&result.ip[ipv4_offset], &ipv4.sin_addr, sizeof(ipv4.sin_addr));
    result.port = ntohs(ipv4.sin_port);
  } else {
    sockaddr_in6 ipv6;
    std::memcpy(&ipv6, &native_address, sizeof(ipv6));
    std::memcpy(result.ip.data(), &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
    result.port = ntohs(ipv6.sin6_port);
  }
  return result;
}

Address to_address(const SocketAddress& address) {
  char host[INET6_ADDRSTRLEN] = "";
  if (address.is_ipv4()) {
    inet_ntop(AF_INET, &address.ip[ipv4_offset], host, sizeof(host));
  } else {
    inet_ntop(AF_INET6, address.ip.data(), host, sizeof(host));
  }
  return {host, address.port};
}

socklen_t to_native_address(const SocketAddress& address, sockaddr_storage& native_address) {
  if (address.is_ipv4()) {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, &address.ip[ipv4_offset], sizeof(ipv4.sin_addr));
    std::memcpy(&native_address, &ipv4, sizeof(ipv4));
    return sizeof(ipv4);
  }
  sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
  std::memcpy(&ipv6.sin6_addr, address.ip.data(), sizeof(ipv6.sin6_addr));
  std::memcpy(&native_address, &ipv6, sizeof(ipv6));
  return sizeof(ipv6);
}

}  // namespace voxcast
