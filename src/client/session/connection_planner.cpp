#include "client/session/connection_planner.h"

#include <algorithm>
#include <functional>

#include "client/session/admission_tracker.h"

namespace voxcast {
namespace {

constexpr int standby_count = 2;
// Multiplies the join delay: a redirect, or 100 ms in a relay's queue, spreads the standby
// handshakes of a join storm over about 4 s.
constexpr int deferral_factor = 40;
// A longer stall ends the deferral: a relay that delivers a few frames never starts a search.
constexpr Duration max_deferred_stall_duration = 100ms;

// While nothing answers, each step of a search doubles, since such handshakes cost the cluster
// nothing.
constexpr int join_search_width = 2;
// From this step on, a search without an answer on the preferred transport also tries the other.
constexpr int first_fallback_step = 2;

// One more relay is tried at this interval while the primary is overloaded or on the fallback
// transport, and while any session is slow.
constexpr Duration alternative_interval = 10s;

// A relay that is near enough to help has answered by then.
constexpr Duration region_attempt_interval = 250ms;
constexpr Duration region_retry_interval = 10s;  // For one relay.

bool has_failed(TimePoint now, const RelaySession& session) {
  return session.get_detector().get_liveness(now) == Liveness::Dead ||
         session.get_status().is_draining ||
         session.relay.retry_time > now + max_startup_retry_delay;
}

// A relay without viewers subscribes to the stage only after a request, so its first status has no
// frames. If its parents are cut off, it has to search for an encoder first.
bool awaits_first_frames(TimePoint now, const RelaySession& session) {
  constexpr Duration subscription_timeout = 1500ms;
  return session.rank.health != SessionHealth::Lost && !session.is_connecting() &&
         !has_source(session.get_status()) &&
         (!session.has_status() || now < session.get_state_time() + subscription_timeout);
}

}  // namespace

ConnectionPlanner::ConnectionPlanner(SessionPool& pool, const SessionRanker& ranker,
                                     const ViewerOptions& options)
    : pool_(pool),
      ranker_(ranker),
      options_(options),
      random_(Random(options.seed).derive_stream("standbys")) {}

void ConnectionPlanner::handle_admission(TimePoint now, TimePoint join_start_time,
                                         const RelaySession& session) {
  const Duration round_trip_time = session.get_detector().get_min_round_trip_time();
  const int round_trip_count = pool_.get_handshake_round_trip_count(session.get_kind()) + 1;
  const Duration excess = now - join_start_time - round_trip_count * round_trip_time;
  const Duration window = round_trip_time > unmeasured_round_trip_time
                              ? 0us
                              : std::clamp(deferral_factor * excess, 0us, alternative_interval);
  first_standby_time_ = now + from_seconds(to_seconds(window) * random_.draw_uniform());
  alternative_time_ = now;
}

KnownRelay* ConnectionPlanner::find_redirect_target(TimePoint now, const RelayContact& contact,
                                                    TransportKind kind) {
  KnownRelay* relay = pool_.directory.add_contact(contact);
  return relay && dialer_.is_eligible(now, *relay, {kind}) ? relay : nullptr;
}

void ConnectionPlanner::follow_redirect(TimePoint now, const KnownRelay& target,
                                        TransportKind kind) {
  dialer_.open_sessions(now, {kind}, [&](const KnownRelay& relay) { return &relay == &target; });
  search_step_time_ = now;
  search_step_count_ = 1;
}

bool ConnectionPlanner::contact_other_relays(TimePoint now, TransportKind kind,
                                             bool uses_directory) {
  const auto is_candidate = [](const RelaySession& session) { return !session.is_refused(); };
  const auto is_allowed = [&](const KnownRelay& relay) {
    return uses_directory || relay.is_initial;
  };
  // Not always: one slow answer can make another region appear the nearest.
  const bool prefers_home = random_.draw_bernoulli(0.5);
  const auto is_near = [&](const KnownRelay& relay) {
    return prefers_home && is_allowed(relay) && relay.region_index != 0 &&
           pool_.directory.is_in_home_region(relay);
  };
  dialer_.open_sessions(now, {kind, join_search_width - pool_.count_sessions(is_candidate)},
                        is_near, is_allowed);
  return pool_.count_sessions(is_candidate) > 0;
}

TimePoint ConnectionPlanner::search_unmeasured_regions(TimePoint now) {
  const RelaySession* answering =
      pool_.find_best_session([](const RelaySession& session) { return !session.is_connecting(); });
  if (!answering) return no_timeout;
  const TransportKind kind = answering->get_kind();
  const auto is_needed = [&](const KnownRelay& relay) {
    const auto makes_redundant = [&](const RelaySession& session) {
      if (session.relay.is_same_relay(relay)) return true;
      if (session.relay.region_index != relay.region_index) return false;
      // Initial addresses have no region, and may be anywhere.
      return session.is_connecting() ? now < session.get_open_time() + region_attempt_interval
                                     : relay.region_index != 0;
    };
    return !pool_.directory.get_round_trip_time(relay) &&
           pool_.count_sessions(makes_redundant) == 0;
  };
  dialer_.open_sessions(now,
                        {.kind = kind,
                         .count = max_search_width - dialer_.count_pending_handshakes(kind),
                         .is_urgent = !pool_.get_primary() || ranker_.get_stall_start_time(),
                         .retry_interval = region_retry_interval,
                         .uses_budget = false},
                        is_needed);
  return dialer_.count_pending_handshakes(kind) > 0 ? now + region_attempt_interval : no_timeout;
}

void ConnectionPlanner::reset_search_steps() {
  search_step_count_ = 0;
  search_step_time_ = TimePoint::min();
}

void ConnectionPlanner::end_search() {
  reset_search_steps();
  pool_.close_sessions_if(std::mem_fn(&RelaySession::is_connecting));
}

TimePoint ConnectionPlanner::update_connections(TimePoint now) {
  const RelaySession* primary = pool_.get_primary();
  const bool is_playing = primary && !ranker_.get_stall_start_time();
  const bool needs_source = ranker_.get_source_loss_time() && !ranker_.is_source_known();
  dialer_.refill_budget(now, is_playing && !ranker_.get_source_loss_time());
  // With needs_source, the pending handshakes may be those of the SourceSearch.
  if (is_playing && search_step_count_ > 0) {
    if (!needs_source && primary->get_id() == stalled_primary_id_)
      dialer_.record_needless_search(now);
    needs_source ? reset_search_steps() : end_search();
  }
  // A lack of CPU may be caused by the crowd for which the standbys wait.
  if (primary && first_standby_time_ > now && !primary->get_status().load.is_base_only() &&
      now - ranker_.get_stall_start_time().value_or(now) >= max_deferred_stall_duration) {
    first_standby_time_ = now;
  }
  dialer_.close_dead_handshakes();
  pool_.close_sessions_if([&](const RelaySession& session) {
    if (&session == primary || session.is_connecting()) return false;
    if (primary && has_failed(now, session)) return true;
    const bool is_surplus = is_playing && !needs_source ? is_surplus_standby(now, session)
                                                        : is_surplus_in_stall(now, session);
    if (is_surplus && session.is_confirmed() && session.is_alive(now)) {
      if (KnownRelay* relay = pool_.directory.find_relay(session.relay.address))
        relay->needs_retry = false;
    }
    return is_surplus;
  });
  if (primary) {
    if (primary->rank.health != SessionHealth::Lost && now >= first_standby_time_) {
      for (const bool is_home : {true, false}) fill_group(now, is_home);
    }
    try_alternative(now, *primary);
  }
  // A crowd that joins before the show defers this search like its standbys.
  const bool may_search =
      primary && (now >= first_standby_time_ || primary->get_status().is_media_allowed);
  if (!may_search) return needs_search() ? run_search(now) : no_timeout;
  const TimePoint step_time =
      needs_search() ? run_search(now) : source_search_.open_due_sessions(now, search_step_time_);
  return std::min(
      {step_time, source_search_.retry_failed_relays(now), source_search_.request_hints(now)});
}

bool ConnectionPlanner::needs_search() const {
  const RelaySession* primary = pool_.get_primary();
  if (primary && primary->rank.health != SessionHealth::Lost) return false;
  const RelaySession* trial = pool_.find_best_in_state(SessionState::Trial);
  // A new session in the home region may be faster than a request to another.
  if (trial && trial->rank.health == SessionHealth::Fresh &&
      (!primary || trial->is_confirmed() || pool_.directory.is_in_home_region(trial->relay))) {
    return false;
  }
  return !primary || pool_.count_sessions([&](const RelaySession& session) {
    return session.is_confirmed() && session.rank.health != SessionHealth::Lost;
  }) < standby_count;
}

TimePoint ConnectionPlanner::run_search(TimePoint now) {
  const TransportKind kind = ranker_.get_preferred_transport(now);
  if (now < pool_.directory.get_backoff_end_time()) return pool_.directory.get_backoff_end_time();
  const bool has_responsive_session = pool_.count_sessions([&](const RelaySession& session) {
    return session.get_kind() == kind && session.is_responsive(now);
  }) > 0;
  const bool is_refused = pool_.directory.is_refused(now);
  const bool has_answer = has_responsive_session || is_refused;
  // Relays that are isolated, full or starting pay for each handshake, so such a search slows down.
  const Duration interval =
      search_step_interval *
      std::max((pool_.get_handshake_round_trip_count(kind) + 2) / 3,
               has_responsive_session ? std::min(search_step_count_ / 2, max_search_width) : 0);
  if (const TimePoint token_time = dialer_.get_token_time(now); now < token_time)
    return std::max(token_time, search_step_time_ + interval);
  if (now >= search_step_time_ + interval || (pool_.get_sessions().empty() && !is_refused)) {
    int width = first_standby_time_ ? failover_search_width : join_search_width;
    for (int step = 0; !has_answer && step < search_step_count_ && width < max_search_width;
         ++step) {
      width = std::min(2 * width, max_search_width);
    }
    open_handshakes(now, kind, first_standby_time_ || search_step_count_ > 0 ? width : 1);
    const RelaySession* primary = pool_.get_primary();
    if (options_.has_websocket_fallback && options_.transport_kind == TransportKind::Datagram &&
        !has_answer &&
        (search_step_count_ >= first_fallback_step || (primary && primary->get_kind() != kind))) {
      const TransportKind other_kind =
          kind == TransportKind::Datagram ? TransportKind::WebSocket : TransportKind::Datagram;
      open_handshakes(now, other_kind, join_search_width);
    }
    if (!has_answer) dialer_.open_port_probes(now, search_step_interval);
    stalled_primary_id_ = primary ? primary->get_id() : 0;
    ++search_step_count_;
    search_step_time_ = now;
  }
  return search_step_time_ + interval;
}

void ConnectionPlanner::open_handshakes(TimePoint now, TransportKind kind, int count) {
  dialer_.open_sessions(
      now, {kind, count},
      [&](const KnownRelay& relay) {
        return search_step_count_ == 0 && pool_.directory.is_in_home_region(relay);
      },
      [](const KnownRelay&) { return true; });
}

// Every session is probed during a stall, so a long search keeps only a few. Relays that have
// refused the viewer, or have no frames, do not displace one whose answer is outstanding.
bool ConnectionPlanner::is_surplus_in_stall(TimePoint now, const RelaySession& session) const {
  // Its answer or its frames may be queued behind the search's own handshakes.
  if (session.get_state() == SessionState::Trial &&
      (!session.is_confirmed() || has_source(session.get_status()))) {
    return false;
  }
  const RelaySession* primary = pool_.get_primary();
  const auto is_exempt = [&](const RelaySession& other) {
    return primary && primary->is_alive(now) && awaits_first_frames(now, other);
  };
  return !is_exempt(session) && pool_.count_sessions([&](const RelaySession& other) {
    if (is_exempt(other) || (other.is_refused() && !session.is_refused())) return false;
    if (other.rank.health != SessionHealth::Lost) return other.rank <= session.rank;
    return session.rank.health == SessionHealth::Lost &&
           other.get_detector().get_receive_time() >= session.get_detector().get_receive_time();
  }) > get_max_stall_session_count(now);
}

// While no known relay has frames, the sessions of the SourceSearch stay open, since each relay
// reports when it regains them. Relays have fewer slots for WebRTC and TCP than for native UDP.
int ConnectionPlanner::get_max_stall_session_count(TimePoint now) const {
  constexpr int max_webrtc_session_count = 12;
  const RelaySession* primary = pool_.get_primary();
  if (!primary || !primary->is_alive(now - max_round_trip_time) ||
      !primary->get_status().is_media_allowed || primary->get_kind() != TransportKind::Datagram ||
      !ranker_.get_source_loss_time() || ranker_.is_source_known()) {
    return failover_search_width;
  }
  return options_.uses_web_addresses ? max_webrtc_session_count
                                     : 1 + standby_count + SourceSearch::max_attempt_count;
}

bool ConnectionPlanner::is_surplus_standby(TimePoint now, const RelaySession& session) const {
  const RelaySession& primary = *pool_.get_primary();
  const bool is_preferred_kind = session.get_kind() == ranker_.get_preferred_transport(now);
  if (session.get_state() == SessionState::Trial) return false;
  // A relay that gets the close without the demotion concludes that the viewer has left the show.
  if (session.get_state() == SessionState::Standby && !session.is_confirmed() &&
      now < session.demotion_time + stall_step_interval) {
    return false;
  }
  if (ranker_.get_source_loss_time() &&
      &session == pool_.find_best_session(
                      [](const RelaySession& other) { return has_source(other.get_status()); })) {
    return false;
  }
  if (session.get_kind() != primary.get_kind()) return !is_preferred_kind;
  if (session.relay.is_same_relay(primary.relay)) return true;
  const bool is_home = pool_.directory.is_in_home_region(session.relay);
  // Of two sessions of equal rank, the newer one is tested first.
  return session.has_status() && pool_.count_sessions([&](const RelaySession& other) {
    return is_in_group(other, is_home) && other.rank <= session.rank;
  }) > get_group_size(is_home);
}

bool ConnectionPlanner::is_in_group(const RelaySession& session, bool is_home) const {
  return pool_.directory.is_in_home_region(session.relay) == is_home &&
         session.get_kind() == pool_.get_primary()->get_kind() && !session.is_port_probe;
}

// The primary counts in its group.
int ConnectionPlanner::get_group_size(bool is_home) const {
  const int remote_count = pool_.directory.has_several_regions() ? 1 : 0;
  return is_home ? 1 + standby_count - remote_count : remote_count;
}

// A full group gets one more session if a region may be nearer than those of its members.
void ConnectionPlanner::fill_group(TimePoint now, bool is_home) {
  RelayDirectory& directory = pool_.directory;
  const TransportKind kind = pool_.get_primary()->get_kind();
  const auto estimate_round_trip = [&](const KnownRelay& relay) {
    return directory.get_round_trip_time(relay).value_or(unmeasured_round_trip_time);
  };
  int missing_count = get_group_size(is_home);
  Duration shortest = Duration::max();
  for (const auto& session : pool_.get_sessions()) {
    if (!is_in_group(*session, is_home)) continue;
    --missing_count;
    shortest = std::min(shortest, estimate_round_trip(session->relay));
  }
  if (missing_count < 0 || (missing_count == 0 && is_home)) return;
  dialer_.open_sessions(
      now, {.kind = kind, .is_urgent = false, .retry_interval = stall_step_interval},
      [&](const KnownRelay& relay) {
        return relay.region_index != 0 && directory.is_in_home_region(relay) == is_home &&
               (missing_count > 0 || estimate_round_trip(relay) < shortest);
      });
}

void ConnectionPlanner::try_alternative(TimePoint now, const RelaySession& primary) {
  std::optional<TimePoint> stall_start_time = ranker_.get_stall_start_time();
  // SourceSearch asks only some relays, and those only once.
  if (!stall_start_time && !ranker_.is_source_known() && now >= first_standby_time_)
    stall_start_time = ranker_.get_source_loss_time();
  if (!stall_start_time) stall_start_time = ranker_.get_large_packet_loss_time(now);
  if (stall_start_time) {
    const Duration interval =
        std::clamp((now - *stall_start_time) / 4, stall_step_interval, alternative_interval);
    if (now < std::max(*stall_start_time, alternative_time_) + interval) return;
  } else if (now < alternative_time_ + alternative_interval ||
             !(primary.rank.has_fallback_transport || primary.get_status().load.is_overloaded() ||
               pool_.count_sessions(std::mem_fn(&RelaySession::is_slow)) > 0)) {
    return;
  }
  alternative_time_ = now;
  open_handshakes(now, ranker_.get_preferred_transport(now), 1);
}

}  // namespace voxcast
