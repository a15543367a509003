#include "config/web_exposure.h"

#include <arpa/inet.h>

#include <fmt/core.h>
#include <boost/algorithm/string/predicate.hpp>

namespace voxcast {
namespace {

// Loopback, and the ranges of RFC 1918 and RFC 4193.
bool is_private_host(const std::string& host) {
  if (std::array<std::uint8_t, 4> octets{}; inet_pton(AF_INET, host.c_str(), octets.data()) == 1) {
    return octets[0] == 127 || octets[0] == 10 || (octets[0] == 172 && (octets[1] & 0xf0) == 16) ||
           (octets[0] == 192 && octets[1] == 168);
  }
  if (in6_addr address{}; inet_pton(AF_INET6, host.c_str(), &address) == 1)
    return IN6_IS_ADDR_LOOPBACK(&address) || (address.s6_addr[0] & 0xfe) == 0xfc;
  return boost::iequals(host, "localhost");
}

}  // namespace

Status check_plain_http_dashboard(const std::string& host) {
  if (is_private_host(host) &&
      (host.starts_with("127.") || host == "::1" || boost::iequals(host, "localhost")))
    return {};
  return make_error(
      ErrorCode::InvalidInput,
      fmt::format("--listen on {} would receive the control token in clear text from the network. "
                  "Pass --certificate and --private-key, or listen on 127.0.0.1",
                  host));
}

Status check_web_exposure(const NodeConfig& node) {
  const RelayConfig& relay = node.relay;
  if (!relay.web_listen || !relay.web_certificate.empty() ||
      boost::istarts_with(relay.web_url, "https://"))
    return {};
  // Behind NAT, a private listener is reached at the advertised address.
  if (is_private_host(relay.web_listen->host) &&
      (!node.advertise || is_private_host(node.advertise->host) ||
       relay.web_listen->host.starts_with("127."))) {
    return {};
  }
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("nodes.{}.web_listen = \"{}\" would receive tickets in clear text "
                                "from a public network. Set web_certificate and web_private_key, "
                                "or set web_url to the https:// origin of a TLS proxy",
                                node.name, format_address(*relay.web_listen)));
}

}  // namespace voxcast
