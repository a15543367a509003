#pragma once

#include "client/session/session_pool.h"

namespace voxcast {

// The first step of a failover, and the most handshakes that are pending on a slow link. With
// a fifth of a region dead, such a step fails for one viewer in 15,000.
inline constexpr int failover_search_width = 6;
inline constexpr int max_search_width = 16;

struct DialRequest {
  TransportKind kind = TransportKind::Datagram;
  int count = 1;
  // The viewer lacks frames. Only such a request replaces expired handshakes, and it does not wait
  // for the end of congestion.
  bool is_urgent = true;
  Duration retry_interval{};  // The least time since the last handshake with the same relay.
  // False if the caller's own limit suffices, however often the viewer stalls.
  bool uses_budget = true;
};

// Opens every connection of a viewer. Its callers only say which relays would help, and share these
// limits, since the handshakes of a crowd can sustain the delay that made it search:
//   - A token bucket and a number of pending handshakes. Both shrink while the access link, or the
//     viewer itself, delays requests.
//   - A budget that playback refills. It applies while relays answer but their frames do not play.
class Dialer {
 public:
  Dialer(SessionPool& pool, const ViewerOptions& options)
      : pool_(pool), is_browser_(options.uses_web_addresses) {}

  // Opens sessions with the least recently tried relays that satisfy the first of filters, then the
  // second, and so on. Returns their count, which the limits may reduce to 0.
  int open_sessions(TimePoint now, const DialRequest& request, const auto&... filters) {
    const int max_count = reserve_handshakes(now, request);
    for (int count = 0; count < max_count; ++count) {
      KnownRelay* relay = nullptr;
      if (!((relay = select_relay(now, request, filters)) || ...)) return count;
      open_session(now, *relay, request);
    }
    return max_count;
  }
  // True if relay is not backed off, and has no session that is connecting or answers.
  bool is_eligible(TimePoint now, const KnownRelay& relay, const DialRequest& request) const;
  // Returns when the bucket has a token.
  TimePoint get_token_time(TimePoint now) const { return empty_time_ + get_bucket(now).interval; }
  // Call at each update, with the state since then.
  void refill_budget(TimePoint now, bool is_playing);
  // Call when the primary resumes during a search. Further stalls probably have the same cause.
  void record_needless_search(TimePoint now) { needless_search_time_ = now; }

  // Also tries the other port of each relay whose WebSocket handshake is overdue by timeout.
  void open_port_probes(TimePoint now, Duration timeout);
  // Closes the handshake with the same relay's other port.
  void handle_connected(TimePoint now, RelaySession& session);
  // Like Liveness::Dead, this ignores the time for which the access link was down.
  void close_dead_handshakes();
  // Without port probes.
  int count_pending_handshakes(TransportKind kind) const;

 private:
  // Covers the first 2 s of any search while a relay answers.
  static constexpr double max_budget = 4 * max_search_width;

  struct Bucket {
    Duration interval;  // Between two tokens.
    int size;
  };

  KnownRelay* select_relay(TimePoint now, const DialRequest& request, const auto& filter) {
    return pool_.directory.select_relay(now, request.kind, [&](const KnownRelay& relay) {
      return filter(relay) && is_eligible(now, relay, request);
    });
  }
  // Closes expired handshakes if necessary, and returns how many of request may be opened.
  int reserve_handshakes(TimePoint now, const DialRequest& request);
  void open_session(TimePoint now, KnownRelay& relay, const DialRequest& request);
  bool is_budget_applied(TimePoint now, const DialRequest& request) const;
  Bucket get_bucket(TimePoint now) const;
  bool is_link_slow(TimePoint now) const;
  bool is_handshake_expired(TimePoint now, const RelaySession& session) const;
  int count_port_probes() const;

  SessionPool& pool_;
  bool is_browser_;
  std::optional<bool> has_reached_web_port_;  // By the last WebSocket to a relay with two ports.
  TimePoint empty_time_ = TimePoint::min();   // The bucket has the tokens since then.
  double budget_ = max_budget;
  TimePoint refill_time_;
  bool is_playing_ = false;
  TimePoint needless_search_time_ = TimePoint::min();
  TimePoint last_handshake_time_ = TimePoint::min();
};

}  // namespace voxcast
