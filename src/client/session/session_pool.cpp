#include "client/session/session_pool.h"

#include <algorithm>

namespace voxcast {

SessionPool::SessionPool(Transport& transport, const ViewerOptions& options)
    : directory(options.relay_addresses, options.uses_web_addresses, options.seed),
      transport_(transport) {}

RelaySession& SessionPool::add_session(TimePoint now, KnownRelay relay, TransportKind kind,
                                       bool uses_web_port) {
  relay.prefers_web_port = uses_web_port;
  return *sessions_.emplace_back(std::make_unique<RelaySession>(
      now, transport_, link, relay, kind, claims.make_claim(now, relay.name_hash)));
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
