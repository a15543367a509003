#include "client/session/relay_search.h"

#include <algorithm>

namespace voxcast {
namespace {

// A handshake takes less than this within a region. If the first relay and the next are dead, one
// in another region must still answer within 1 s of the start.
constexpr Duration join_search_interval = 300ms;
constexpr int max_join_handshake_count = 4;
// For an admitted viewer whose relays have all stopped answering: 24 relays in about a second.
// Handshakes that nobody answers cost the cluster nothing. With a fifth of a region dead, the first
// step fails for one viewer in 15,000.
constexpr SearchRate urgent_search_rate{250ms, 6, 1s};
// Relays that answer but have no fresh frames suggest a failure upstream or a saturated cluster.
// Handshakes from every viewer would not repair the one, and would sustain the other.
constexpr int min_healthy_relay_count = 2;
constexpr SearchRate slow_search_rate{.step_interval = 800ms};
// Enough to try every region. A viewer that is distant from all of them then searches slowly.
constexpr int max_distant_step_count = 2;
constexpr int search_backoff_divisor = 7;
constexpr Duration max_search_step_interval = 4s;

// Every session is probed during a stall, so a long search keeps only a few.
constexpr int max_standby_count = 4;
constexpr std::size_t renewed_session_count = 3;
// With this many handshakes pending, a second one with the same relay would only fill the uplink.
constexpr int max_duplicating_handshake_count = 6;
// Viewers that lost a relay together do not retry together.
constexpr double step_interval_jitter = 0.2;
// Handshakes that fail at once, as an ICMP error makes them, show only in the step count.
constexpr int max_datagram_only_step_count = 3;

SearchRate apply_backoff(SearchRate rate, Duration stall_duration) {
  rate.step_interval = std::clamp(stall_duration / search_backoff_divisor, rate.step_interval,
                                  max_search_step_interval);
  return rate;
}

}  // namespace

RelaySearch::RelaySearch(RelayPool& pool, const StallDetector& stall, const ViewerOptions& options)
    : pool_(pool),
      stall_(stall),
      options_(options),
      random_(Random(options.seed).derive_stream("search")) {}

TimePoint RelaySearch::open_due_connections(TimePoint now, bool was_admitted) {
  if (pool_.get_primary()) {
    const std::optional<SearchRate> rate = select_stall_rate(now);
    return rate ? run_due_step(now, *rate) : no_timeout;
  }
  if (was_admitted) return run_due_step(now, urgent_search_rate);
  // A join's search widens with the number of relays that have not helped.
  const int handshake_count =
      std::clamp(2 * static_cast<int>(pool_.get_connections().size()), 1, max_join_handshake_count);
  return run_due_step(now, {join_search_interval, handshake_count});
}

std::optional<SearchRate> RelaySearch::select_stall_rate(TimePoint now) const {
  if (!stall_.is_stalled()) return std::nullopt;
  const TimePoint stall_start_time = *stall_.get_stall_start_time();
  const Duration stall_duration = now - stall_start_time;
  if (stall_.is_primary_too_distant() && step_count_ < max_distant_step_count)
    return urgent_search_rate;
  const auto is_answering = [&](const RelayConnection& connection) {
    return connection.get_receive_time() >= stall_start_time && !connection.is_silent(now);
  };
  const int healthy_count = pool_.count_connections([&](const RelayConnection& connection) {
    return is_answering(connection) && connection.is_accepted() &&
           !connection.get_status().is_isolated;
  });
  const bool needs_relay = stall_.is_primary_lost(now) || has_only_dead_standbys(now);
  if (!needs_relay || healthy_count >= min_healthy_relay_count) {
    if (stall_duration < slow_search_rate.step_interval) return std::nullopt;
    return apply_backoff(slow_search_rate, stall_duration);
  }
  // Unlike dead relays, those that are isolated, full or starting pay for each handshake.
  return pool_.count_connections(is_answering) > 0
             ? apply_backoff(urgent_search_rate, stall_duration)
             : urgent_search_rate;
}

// StandbyManager replaces none while the primary answers no pings, as a saturated one may not.
bool RelaySearch::has_only_dead_standbys(TimePoint now) const {
  const auto& connections = pool_.get_connections();
  return connections.size() > 1 && std::ranges::all_of(connections, [&](const auto& connection) {
           return connection.get() == pool_.get_primary() ||
                  (!connection->is_responsive(now) && !connection->get_status().is_overloaded);
         });
}

TimePoint RelaySearch::run_due_step(TimePoint now, const SearchRate& rate) {
  if (now >= step_time_ + rate.step_interval) {
    close_surplus_sessions(now);
    const bool tries_websocket = options_.has_websocket_fallback && is_datagram_path_blocked(now);
    for (int index = 0; index < rate.handshakes_per_step; ++index) {
      open_next_connection(now, options_.transport_kind, rate);
    }
    if (tries_websocket) open_next_connection(now, TransportKind::WebSocket, rate);
    ++step_count_;
    step_time_ = now - from_seconds(to_seconds(rate.step_interval) *
                                    random_.draw_uniform(0, step_interval_jitter));
  }
  return step_time_ + rate.step_interval;
}

void RelaySearch::end_search() {
  step_count_ = 0;
  skip_step_interval();
}

bool RelaySearch::follow_redirect(TimePoint now, const RelayContact& contact, TransportKind kind) {
  KnownRelay* relay = pool_.get_directory().add_contact(contact);
  if (!relay || relay->retry_time > now ||
      has_live_connection(now, relay->address, kind, SearchRate().handshake_timeout)) {
    return false;
  }
  pool_.open_connection(now, *relay, kind);
  step_time_ = now;
  return true;
}

void RelaySearch::renew_sessions(TimePoint now) {
  const auto& connections = pool_.get_connections();
  const std::size_t session_count = std::min(connections.size(), renewed_session_count);
  for (std::size_t index = 0; index < session_count; ++index) {
    KnownRelay relay = connections[index]->get_relay();
    pool_.open_connection(now, relay, connections[index]->get_kind());
  }
}

void RelaySearch::close_surplus_sessions(TimePoint now) {
  const auto is_standby = [](const RelayConnection& connection) {
    return connection.is_connected() && !connection.is_active();
  };
  const auto is_answering = [&](const RelayConnection& connection) {
    return !connection.is_silent(now);
  };
  while (pool_.count_connections(is_standby) > max_standby_count) {
    pool_.close_connection(*pool_.select_connection(is_standby, is_answering));
  }
}

bool RelaySearch::is_datagram_path_blocked(TimePoint now) const {
  const int answering_count = pool_.count_connections([&](const RelayConnection& connection) {
    return connection.is_connected() && !connection.is_silent(now);
  });
  const int stalled_handshake_count =
      pool_.count_connections([&](const RelayConnection& connection) {
        return !connection.is_connected() && !connection.is_responsive(now);
      });
  return options_.transport_kind == TransportKind::Datagram && answering_count == 0 &&
         (stalled_handshake_count > 0 || step_count_ >= max_datagram_only_step_count);
}

void RelaySearch::open_next_connection(TimePoint now, TransportKind kind, const SearchRate& rate) {
  RelayDirectory& directory = pool_.get_directory();
  const int handshake_count = pool_.count_connections([&](const RelayConnection& connection) {
    return !connection.is_connected() && connection.get_kind() == kind;
  });
  const Duration handshake_timeout =
      handshake_count < max_duplicating_handshake_count ? rate.handshake_timeout : Duration::max();
  const auto is_unconnected = [&](const KnownRelay& known) {
    return !has_live_connection(now, known.address, kind, handshake_timeout);
  };
  KnownRelay* relay = directory.select_relay(now, kind, [&](const KnownRelay& known) {
    return step_count_ == 0 && directory.is_in_home_region(known) && is_unconnected(known);
  });
  if (!relay) relay = directory.select_relay(now, kind, is_unconnected);
  if (relay) pool_.open_connection(now, *relay, kind);
}

bool RelaySearch::has_live_connection(TimePoint now, const Address& address, TransportKind kind,
                                      Duration handshake_timeout) const {
  return std::ranges::any_of(pool_.get_connections(), [&](const auto& connection) {
    if (connection->get_kind() != kind || connection->get_relay().address != address) return false;
    return connection->is_connected() ? !connection->is_silent(now)
                                      : now - connection->get_open_time() < handshake_timeout;
  });
}

}  // namespace voxcast
