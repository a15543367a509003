#include "client/session/session_pool.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

constexpr int max_port_probe_count = 2;

bool has_two_ports(const KnownRelay& relay, TransportKind kind) {
  return kind == TransportKind::WebSocket && relay.https_address &&
         *relay.https_address != relay.address;
}

}  // namespace

SessionPool::SessionPool(Transport& transport, const ViewerOptions& options)
    : directory(options.relay_addresses, options.uses_web_addresses, options.seed),
      transport_(transport) {}

void SessionPool::open_session(TimePoint now, KnownRelay& relay, TransportKind kind) {
  relay.attempt_times[static_cast<std::size_t>(kind)] = now;
  relay.needs_retry = true;
  const auto add_session = [&](bool uses_web_port) -> RelaySession& {
    KnownRelay target = relay;
    target.prefers_web_port = uses_web_port;
    return *sessions_.emplace_back(
        std::make_unique<RelaySession>(now, transport_, link, target, kind));
  };
  const bool uses_web_port = has_reached_web_port_.value_or(true);
  add_session(uses_web_port);
  if (!has_two_ports(relay, kind)) return;
  // A firewall drops a blocked port silently, so the other port is only ever tried in addition.
  const bool has_failed = std::exchange(relay.has_websocket_failed, true);
  if ((has_failed || has_reached_web_port_ != true) &&
      count_sessions([](const RelaySession& session) { return session.is_port_probe; }) <
          max_port_probe_count) {
    add_session(!uses_web_port).is_port_probe = true;
  }
}

void SessionPool::handle_connected(TimePoint now, RelaySession& session) {
  session.handle_connected(now);
  if (!has_two_ports(session.relay, session.get_kind())) return;
  session.is_port_probe = false;
  has_reached_web_port_ = session.relay.prefers_web_port;
  if (KnownRelay* relay = directory.find_relay(session.relay.address))
    relay->has_websocket_failed = false;
  close_sessions_if([&](const RelaySession& other) {
    return other.get_state() == SessionState::Connecting &&
           other.get_kind() == session.get_kind() && other.relay.address == session.relay.address;
  });
}

void SessionPool::close_session(const RelaySession& session) {
  if (KnownRelay* relay = directory.find_relay(session.relay.address)) {
    relay->retry_time = std::max(relay->retry_time, session.relay.retry_time);
  }
  transport_.close_connection(session.get_id());
  std::erase_if(sessions_, [&](const auto& owned) { return owned.get() == &session; });
}

RelaySession* SessionPool::find_best_in_state(SessionState state) const {
  return find_best_session(
      [&](const RelaySession& session) { return session.get_state() == state; });
}

RelaySession* SessionPool::find_session(ConnectionId id) const {
  const auto session = std::ranges::find(sessions_, id, &RelaySession::get_id);
  return session == sessions_.end() ? nullptr : session->get();
}

}  // namespace voxcast
