#include "transport/webrtc/webrtc_description.h"

#include <nlohmann/json.hpp>

#include "runtime/clock.h"
#include "transport/connection_limits.h"
#include "transport/resolver.h"
#include "transport/webrtc/stun.h"
#include "transport/webrtc/webrtc_session.h"

namespace voxcast {
namespace {

constexpr Duration lookup_interval = 10s;

struct CandidateHosts {
  std::vector<std::string> hosts;  // In order of preference.
  TimePoint next_lookup_time = TimePoint::min();
};

// Only some browsers resolve a candidate's name, so its addresses come first. A machine's own name
// may resolve to a loopback address there, which is of no use to others.
std::vector<std::string> list_hosts(const std::string& name, std::vector<SocketAddress> addresses) {
  std::ranges::stable_partition(addresses, &SocketAddress::is_ipv4);
  std::vector<std::string> hosts;
  for (const SocketAddress& address : addresses) {
    std::string host = to_address(address).host;
    if (!host.starts_with("127.") && host != "::1") hosts.push_back(std::move(host));
  }
  hosts.push_back(name);
  return hosts;
}

void refresh_hosts(EventLoop& loop, TimePoint now, const Address& address,
                   const std::shared_ptr<CandidateHosts>& candidates) {
  if (now < candidates->next_lookup_time || to_socket_address(address)) return;
  candidates->next_lookup_time = now + lookup_interval;
  resolve_address(loop, address, [candidates, name = address.host](const auto& addresses) {
    if (addresses) candidates->hosts = list_hosts(name, *addresses);
  });
}

}  // namespace

HttpHandler make_webrtc_description_handler(EventLoop& loop, const Address& udp_address,
                                            const DtlsContext& context, WebRtcEndpoint& endpoint) {
  const auto candidates = std::make_shared<CandidateHosts>(CandidateHosts{{udp_address.host}});
  refresh_hosts(loop, get_monotonic_time(), udp_address, candidates);
  return [&loop, &endpoint, udp_address, candidates,
          fingerprint = format_certificate_fingerprint(context)](TimePoint now, const HttpRequest&,
                                                                 const HttpResponder& respond) {
    refresh_hosts(loop, now, udp_address, candidates);
    nlohmann::json description = {
        {"hosts", candidates->hosts},  {"port", udp_address.port},
        {"fingerprint", fingerprint},  {"iceUsernameFragment", ice_username_fragment},
        {"icePassword", ice_password}, {"ssrc", webrtc_ssrc}};
    if (endpoint.is_refusing(now)) description["retryDelayMs"] = handshake_retry_delay / 1ms;
    respond({.body = description.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
             .headers = {{"Access-Control-Allow-Origin", "*"}, {"Cache-Control", "no-store"}}});
  };
}

}  // namespace voxcast
