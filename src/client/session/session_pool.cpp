#include "client/session/session_pool.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr int max_port_probe_count = 2;
// One for each pending WebSocket handshake. With fewer, the same relays get them in every step.
constexpr int max_port_probe_count_after_failure = 8;
constexpr int max_failed_websocket_count = 6;

bool has_two_ports(const KnownRelay& relay, TransportKind kind) {
  return kind == TransportKind::WebSocket && relay.https_address &&
         *relay.https_address != relay.address;
}

}  // namespace

SessionPool::SessionPool(Transport& transport, const ViewerOptions& options)
    : directory(options.relay_addresses, options.uses_web_addresses, options.seed),
      transport_(transport),
      is_browser_(options.uses_web_addresses) {}

void SessionPool::open_session(TimePoint now, KnownRelay& relay, TransportKind kind) {
  relay.attempt_times[static_cast<std::size_t>(kind)] = now;
  relay.needs_retry = true;
  const bool uses_web_port = has_reached_web_port_.value_or(true);
  add_session(now, relay, kind, uses_web_port);
  const bool has_failed = relay.failed_websocket_count > 0;
  if (kind == TransportKind::WebSocket && relay.failed_websocket_count < max_failed_websocket_count)
    ++relay.failed_websocket_count;
  if (!has_two_ports(relay, kind)) return;
  // A firewall drops a blocked port silently, so the other port is only ever tried in addition.
  if ((has_failed || has_reached_web_port_ != true) &&
      count_port_probes() <
          (has_failed ? max_port_probe_count_after_failure : max_port_probe_count)) {
    add_session(now, relay, kind, !uses_web_port).is_port_probe = true;
  }
}

void SessionPool::open_port_probes(TimePoint now, Duration timeout) {
  const auto needs_probe = [&](const RelaySession& session) {
    if (session.get_state() != SessionState::Connecting || session.is_port_probe ||
        !has_two_ports(session.relay, session.get_kind())) {
      return false;
    }
    const Duration handshake_duration =
        get_handshake_round_trip_count(session.get_kind()) *
        directory.get_round_trip_time(session.relay).value_or(max_round_trip_time);
    return now >= session.get_open_time() + handshake_duration + timeout &&
           count_sessions([&](const RelaySession& other) {
             return other.is_port_probe && other.relay.address == session.relay.address;
           }) == 0;
  };
  while (count_port_probes() < max_port_probe_count_after_failure) {
    const RelaySession* session = find_best_session(needs_probe);
    if (!session) return;
    add_session(now, session->relay, session->get_kind(), !session->relay.prefers_web_port)
        .is_port_probe = true;
  }
}

RelaySession& SessionPool::add_session(TimePoint now, KnownRelay relay, TransportKind kind,
                                       bool uses_web_port) {
  relay.prefers_web_port = uses_web_port;
  return *sessions_.emplace_back(std::make_unique<RelaySession>(
      now, transport_, link, relay, kind, claims.make_claim(now, relay.name_hash)));
}

int SessionPool::count_port_probes() const {
  return count_sessions([](const RelaySession& session) { return session.is_port_probe; });
}

void SessionPool::handle_connected(TimePoint now, RelaySession& session) {
  session.handle_connected(now);
  KnownRelay* relay = directory.find_relay(session.relay.address);
  directory.reset_backoff();
  if (relay && session.get_kind() == TransportKind::WebSocket) relay->failed_websocket_count = 0;
  if (!has_two_ports(session.relay, session.get_kind())) return;
  session.is_port_probe = false;
  has_reached_web_port_ = session.relay.prefers_web_port;
  close_sessions_if([&](const RelaySession& other) {
    return other.get_state() == SessionState::Connecting &&
           other.get_kind() == session.get_kind() && other.relay.address == session.relay.address;
  });
}

bool SessionPool::is_retry_due(TimePoint now, const KnownRelay& relay, TransportKind kind,
                               Duration interval) const {
  if (is_browser_ && kind == TransportKind::WebSocket)
    interval *= 1 << relay.failed_websocket_count;
  return relay.attempt_times[static_cast<std::size_t>(kind)] <= now - interval;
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
