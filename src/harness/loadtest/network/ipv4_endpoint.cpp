#include "harness/loadtest/network/ipv4_endpoint.h"

#include <netdb.h>

#include <bit>

namespace voxcast {

Ipv4Endpoint to_ipv4_endpoint(const SocketAddress& address) {
  const auto words = std::bit_cast<std::array<std::uint32_t, 4>>(address.ip);
  return {ntohl(words.back()), address.port};
}

SocketAddress to_socket_address(Ipv4Endpoint endpoint) {
  return to_socket_address(std::bit_cast<sockaddr>(to_native_address(endpoint)));
}

Result<Ipv4Endpoint> resolve_ipv4_endpoint(const Address& address) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = ::getaddrinfo(address.host.c_str(), nullptr, &hints, &results)) {
    return make_error(ErrorCode::NotFound, "cannot resolve host " + address.host +
                                               " to an IPv4 address: " + ::gai_strerror(error));
  }
  const std::uint32_t ip = to_ipv4_endpoint(std::bit_cast<sockaddr_in>(*results->ai_addr)).ip;
  ::freeaddrinfo(results);
  return Ipv4Endpoint{ip, address.port};
}

}  // namespace voxcast
