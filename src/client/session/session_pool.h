#pragma once

#include <memory>
#include <vector>

#include "client/session/claim_writer.h"
#include "client/session/relay_session.h"
#include "client/viewer_types.h"

namespace voxcast {

// Owns a viewer's sessions, of which at most one is the primary, and its directory of relays.
class SessionPool {
 public:
  SessionPool(Transport& transport, const ViewerOptions& options);

  // Only the Dialer calls this.
  RelaySession& add_session(TimePoint now, KnownRelay relay, TransportKind kind,
                            bool uses_web_port);
  void send_message(const RelaySession& session, const auto& message) {
    send_control_message(transport_, session.get_id(), message);
  }
  // Destroys session. Its relay is not contacted again before its retry time.
  void close_session(const RelaySession& session);
  void close_sessions_if(auto should_close) {
    for (std::size_t index = sessions_.size(); index-- > 0;) {
      if (should_close(*sessions_[index])) close_session(*sessions_[index]);
    }
  }
  void close_all_sessions() {
    close_sessions_if([](const RelaySession&) { return true; });
  }

  int count_sessions(auto is_match) const {
    int count = 0;
    for (const auto& session : sessions_) count += is_match(*session) ? 1 : 0;
    return count;
  }
  // Returns the session of the best rank that satisfies is_match, or null. The oldest wins a tie.
  RelaySession* find_best_session(auto is_match) const {
    RelaySession* best = nullptr;
    for (const auto& session : sessions_) {
      if (is_match(*session) && (!best || session->rank < best->rank)) best = session.get();
    }
    return best;
  }
  RelaySession* find_best_in_state(SessionState state) const;
  RelaySession* find_session(ConnectionId id) const;
  // Null before the first admission, and after the primary has closed or refused the session.
  RelaySession* get_primary() const { return find_best_in_state(SessionState::Primary); }
  const std::vector<std::unique_ptr<RelaySession>>& get_sessions() const { return sessions_; }
  int get_handshake_round_trip_count(TransportKind kind) const {
    return transport_.get_handshake_round_trip_count(kind);
  }

  RelayDirectory directory;
  ClaimWriter claims;
  AccessLinkState link;  // Set by SessionRanker.

 private:
  std::vector<std::unique_ptr<RelaySession>> sessions_;  // Oldest first.
  Transport& transport_;
};

}  // namespace voxcast
