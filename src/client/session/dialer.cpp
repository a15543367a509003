#include "client/session/dialer.h"

#include <algorithm>
#include <utility>

#include "client/session/admission_tracker.h"

namespace voxcast {
namespace {

// The size of the bucket, and the most pending handshakes.
constexpr int max_handshake_count = 2 * max_search_width;
// With more pending, Chromium delays each new WebSocket by seconds.
constexpr int max_websocket_handshake_count = 8;
// The retransmissions of two handshakes with dead relays take half of an uplink of 0.3 Mbit/s. With
// a stream's feedback they would fill it, so after congestion a request that is not urgent waits
// this long.
constexpr Duration congested_deferral = 3s;
// Leaves a search half of the 2 s of P3, if the primary fails right after a stall.
constexpr Duration needless_search_memory = 1s;
// For the same reason, the budget does not apply once nothing has arrived for this long.
constexpr Duration max_budgeted_silence = 1s;
// Handshakes a second.
constexpr double playing_refill_rate = max_search_width;
constexpr double stalled_refill_rate = 1;

constexpr int max_port_probe_count = 2;
// One for each pending WebSocket handshake. With fewer, the same relays get them in every step.
constexpr int max_port_probe_count_after_failure = 8;
constexpr int max_failed_websocket_count = 6;

bool has_two_ports(const KnownRelay& relay, TransportKind kind) {
  return kind == TransportKind::WebSocket && relay.https_address &&
         *relay.https_address != relay.address;
}

bool is_pending(const RelaySession& session, TransportKind kind) {
  return session.is_connecting() && session.get_kind() == kind && !session.is_port_probe;
}

}  // namespace

bool Dialer::is_eligible(TimePoint now, const KnownRelay& relay, const DialRequest& request) const {
  // A browser delays every new WebSocket after failed ones, so each failure doubles the interval.
  const int backoff_exponent =
      is_browser_ && request.kind == TransportKind::WebSocket ? relay.failed_websocket_count : 0;
  const TimePoint attempt_time = relay.attempt_times[static_cast<std::size_t>(request.kind)];
  // A relay whose session does not answer may have restarted, and would answer a new handshake.
  const auto is_usable = [&](const RelaySession& session) {
    return session.get_kind() == request.kind && session.relay.is_same_relay(relay) &&
           !session.is_port_probe && (session.is_connecting() || session.is_responsive(now));
  };
  return attempt_time <= now - request.retry_interval * (1 << backoff_exponent) &&
         pool_.directory.is_available(now, relay) && pool_.count_sessions(is_usable) == 0;
}

int Dialer::reserve_handshakes(TimePoint now, const DialRequest& request) {
  if (request.count <= 0 || now < get_token_time(now) ||
      (!request.is_urgent && pool_.link.was_congested() &&
       now < last_handshake_time_ + congested_deferral)) {
    return 0;
  }
  const auto [interval, bucket_size] = get_bucket(now);
  auto count = static_cast<int>(std::min<Duration::rep>(
      request.count, (now - std::max(empty_time_, now - bucket_size * interval)) / interval));
  if (is_budget_applied(now, request)) count = std::min(count, static_cast<int>(budget_));
  if (count == 0) return 0;

  const TransportKind kind = request.kind;
  const bool is_slow = is_link_slow(now);
  const int max_count = is_slow                            ? failover_search_width
                        : kind == TransportKind::WebSocket ? max_websocket_handshake_count
                                                           : max_handshake_count;
  if (request.is_urgent) {
    const auto is_expired = [&](const RelaySession& session) {
      return session.get_kind() == kind && is_handshake_expired(now, session);
    };
    // Only a new handshake opens the next port probe.
    const bool has_expired_probe = pool_.count_sessions([&](const RelaySession& session) {
      return session.is_port_probe && is_expired(session);
    }) > 0;
    // Restarting a handshake ends the backoff of its retransmissions; many would fill the uplink.
    const int pending_count = count_pending_handshakes(kind);
    if (has_expired_probe || pending_count < failover_search_width ||
        pending_count + count > max_count) {
      pool_.close_sessions_if(is_expired);
    }
    // Handshakes that began in an outage of the link must not hold every slot after it.
    if (!is_slow && count_pending_handshakes(kind) >= max_count) {
      pool_.close_session(**std::ranges::find_if(
          pool_.get_sessions(), [&](const auto& session) { return is_pending(*session, kind); }));
    }
  }
  return std::clamp(max_count - count_pending_handshakes(kind), 0, count);
}

void Dialer::refill_budget(TimePoint now, bool is_playing) {
  const double rate =
      std::exchange(is_playing_, is_playing) ? playing_refill_rate : stalled_refill_rate;
  const Duration elapsed = std::max(now - std::exchange(refill_time_, now), 0us);
  budget_ = std::min(budget_ + rate * to_seconds(elapsed), max_budget);
}

bool Dialer::is_budget_applied(TimePoint now, const DialRequest& request) const {
  return request.uses_budget && pool_.count_sessions([&](const RelaySession& session) {
    return session.has_status() &&
           session.get_detector().get_receive_time() > now - max_budgeted_silence;
  }) > 0;
}

Dialer::Bucket Dialer::get_bucket(TimePoint now) const {
  if (pool_.link.is_congested()) return {search_step_interval, 1};
  if (is_link_slow(now)) return {search_step_interval, failover_search_width};
  return {search_step_interval / max_handshake_count, max_handshake_count};
}

// True if answers are late, if the primary has just outlasted a stall, or if no relay answers
// although the primary's media still arrives.
bool Dialer::is_link_slow(TimePoint now) const {
  if (pool_.link.is_congested() || now < needless_search_time_ + needless_search_memory)
    return true;
  const RelaySession* primary = pool_.get_primary();
  if (!primary) return false;
  const TimePoint receive_time = primary->get_detector().get_receive_time();
  return receive_time > primary->get_detector().get_answer_deadline() &&
         now < receive_time + max_round_trip_time &&
         pool_.count_sessions([&](const RelaySession& session) {
           return &session != primary && session.is_alive(now);
         }) == 0;
}

void Dialer::open_session(TimePoint now, KnownRelay& relay, const DialRequest& request) {
  const TransportKind kind = request.kind;
  if (is_budget_applied(now, request)) --budget_;
  const auto [interval, bucket_size] = get_bucket(now);
  empty_time_ = std::max(empty_time_, now - bucket_size * interval) + interval;
  relay.attempt_times[static_cast<std::size_t>(kind)] = last_handshake_time_ = now;
  relay.needs_retry = true;
  const bool uses_web_port = has_reached_web_port_.value_or(true);
  pool_.add_session(now, relay, kind, uses_web_port);
  const bool has_failed = relay.failed_websocket_count > 0;
  if (kind == TransportKind::WebSocket && relay.failed_websocket_count < max_failed_websocket_count)
    ++relay.failed_websocket_count;
  if (!has_two_ports(relay, kind)) return;
  // A firewall drops a blocked port silently, so the other port is only ever tried in addition.
  if ((has_failed || has_reached_web_port_ != true) &&
      count_port_probes() <
          (has_failed ? max_port_probe_count_after_failure : max_port_probe_count)) {
    pool_.add_session(now, relay, kind, !uses_web_port).is_port_probe = true;
  }
}

void Dialer::open_port_probes(TimePoint now, Duration timeout) {
  const auto needs_probe = [&](const RelaySession& session) {
    if (!session.is_connecting() || session.is_port_probe ||
        !has_two_ports(session.relay, session.get_kind())) {
      return false;
    }
    const Duration handshake_duration =
        pool_.get_handshake_round_trip_count(session.get_kind()) *
        pool_.directory.get_round_trip_time(session.relay).value_or(max_round_trip_time);
    return now >= session.get_open_time() + handshake_duration + timeout &&
           pool_.count_sessions([&](const RelaySession& other) {
             return other.is_port_probe && other.relay.address == session.relay.address;
           }) == 0;
  };
  while (count_port_probes() < max_port_probe_count_after_failure) {
    const RelaySession* session = pool_.find_best_session(needs_probe);
    if (!session) return;
    pool_.add_session(now, session->relay, session->get_kind(), !session->relay.prefers_web_port)
        .is_port_probe = true;
  }
}

void Dialer::handle_connected(TimePoint now, RelaySession& session) {
  session.handle_connected(now);
  KnownRelay* relay = pool_.directory.find_relay(session.relay.address);
  pool_.directory.reset_backoff();
  if (relay && session.get_kind() == TransportKind::WebSocket) relay->failed_websocket_count = 0;
  if (!has_two_ports(session.relay, session.get_kind())) return;
  session.is_port_probe = false;
  has_reached_web_port_ = session.relay.prefers_web_port;
  pool_.close_sessions_if([&](const RelaySession& other) {
    return other.is_connecting() && other.get_kind() == session.get_kind() &&
           other.relay.address == session.relay.address;
  });
}

void Dialer::close_dead_handshakes() {
  pool_.close_sessions_if([&](const RelaySession& session) {
    return is_handshake_expired(pool_.link.answered_send_time, session);
  });
}

bool Dialer::is_handshake_expired(TimePoint now, const RelaySession& session) const {
  if (!session.is_connecting()) return false;
  const Duration round_trip_time =
      pool_.directory.get_round_trip_time(session.relay).value_or(max_round_trip_time);
  // A busy relay adds a round trip for its cookie.
  return now >= session.get_open_time() + round_trip_time +
                    pool_.get_handshake_round_trip_count(session.get_kind()) *
                        (round_trip_time + answer_timeout);
}

int Dialer::count_pending_handshakes(TransportKind kind) const {
  return pool_.count_sessions(
      [&](const RelaySession& session) { return is_pending(session, kind); });
}

int Dialer::count_port_probes() const {
  return pool_.count_sessions([](const RelaySession& session) { return session.is_port_probe; });
}

}  // namespace voxcast
