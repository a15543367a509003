#include "client/session/session_pool.h"

#include <algorithm>

namespace voxcast {

SessionPool::SessionPool(Transport& transport, const ViewerOptions& options)
    : directory(options.relay_addresses, options.uses_web_addresses, options.seed),
      transport_(transport) {}

void SessionPool::open_session(TimePoint now, KnownRelay& relay, TransportKind kind) {
  relay.attempt_times[static_cast<std::size_t>(kind)] = now;
  relay.needs_retry = true;
  sessions_.push_back(std::make_unique<RelaySession>(now, transport_, link, relay, kind));
  if (kind == TransportKind::WebSocket) relay.prefers_web_port = !relay.prefers_web_port;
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
