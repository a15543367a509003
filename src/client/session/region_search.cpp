#include "client/session/region_search.h"

namespace voxcast {
namespace {

// A relay that is near enough to help has answered by then.
constexpr Duration attempt_interval = 250ms;
constexpr Duration min_retry_interval = 10s;  // For one relay.
constexpr int max_pending_count = 16;

}  // namespace

TimePoint search_unmeasured_regions(TimePoint now, SessionPool& pool, TransportKind kind) {
  if (pool.link.was_congested()) return no_timeout;
  const auto is_pending = [](const RelaySession& session) {
    return session.get_state() == SessionState::Connecting;
  };
  const auto is_eligible = [&](const KnownRelay& relay) {
    const auto makes_redundant = [&](const RelaySession& session) {
      if (session.relay.is_same_relay(relay)) return true;
      if (session.relay.region_index != relay.region_index) return false;
      // Initial addresses have no region, and may be anywhere.
      return is_pending(session) ? now < session.get_open_time() + attempt_interval
                                 : relay.region_index != 0;
    };
    return !pool.directory.get_round_trip_time(relay) &&
           pool.is_retry_due(now, relay, kind, min_retry_interval) &&
           pool.count_sessions(makes_redundant) == 0;
  };
  while (pool.count_sessions(is_pending) < max_pending_count) {
    KnownRelay* relay = pool.directory.select_relay(now, kind, is_eligible);
    if (relay == nullptr) break;
    pool.open_session(now, *relay, kind);
  }
  return pool.count_sessions(is_pending) > 0 ? now + attempt_interval : no_timeout;
}

}  // namespace voxcast
