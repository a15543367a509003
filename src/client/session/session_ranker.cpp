#include "client/session/session_ranker.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>
#include <utility>

namespace voxcast {
namespace {

// A move to a base-only relay adds to its load, and the primary has usually shed enough by then.
constexpr Duration base_only_trial_delay = 450ms;

// How long an idle primary may lag behind another relay that reports frames.
constexpr Duration idle_primary_timeout = 150ms;

// After a path has passed pings and dropped media, as one with a small MTU does.
constexpr Duration datagram_retry_interval = 300s;

// A session that carries media is replaced only by one whose cost is lower by this much.
constexpr Duration cost_hysteresis = 10ms;
// The penalty grows with the square of the load above light_load. Viewers thus leave for a light
// relay of the same region from a load of about 0.85, and for one 80 ms farther away from 1.5.
constexpr double light_load = 0.7;
constexpr Duration full_load_cost = 50ms;
// Viewers leave a slow relay for one with a load of up to 0.89, and would return only from 1.09.
constexpr Duration slow_relay_cost = 25ms;
// A base layer from a near relay is better than frames that the detour makes too old. Beyond the
// arrival of its base layer, a frame needs this long for the relay's queue, the link and decoding.
// The primary needs half of it, which keeps a viewer from alternating.
constexpr Duration min_detour_slack = 80ms;
// With less, another region would gain little.
constexpr Duration min_distant_round_trip_time = 80ms;
// Exceeds the error of a region's round trip.
constexpr Duration min_detour = 20ms;
// Exceeds the penalty of any load at which a relay still sends half of the frames.
constexpr Duration late_detour_cost = 5s;

}  // namespace

SessionRanker::SessionRanker(SessionPool& pool, const ViewerClock& clock,
                             const ViewerOptions& options)
    : pool_(pool),
      clock_(clock),
      options_(options),
      slow_relay_detector_(Random(options.seed).derive_stream("slow_relays")),
      departure_quantile_(Random(options.seed).derive_stream("balance").draw_uniform()) {}

void SessionRanker::restart_stream(TimePoint now) {
  if (is_media_blocked_ && pool_.get_primary()->get_kind() == TransportKind::WebSocket) {
    datagram_retry_time_ = now + datagram_retry_interval;
  }
  monitor_.restart(now);
  departure_load_ = previous_load_ = 0;
  stall_start_time_.reset();
  media_loss_time_.reset();
}

bool SessionRanker::add_primary_frame(TimePoint now, ClusterTime capture_time) {
  monitor_.add_frame(now, capture_time, clock_);
  source_loss_time_.reset();
  media_loss_time_.reset();
  return stall_start_time_ && now < monitor_.get_overdue_time();
}

void SessionRanker::update_ranks(TimePoint now) {
  update_link_state(now);
  RelaySession* primary = pool_.get_primary();
  update_source_state(now, primary);
  slow_relay_detector_.update_sessions(now, pool_);
  if (primary) {
    monitor_.set_relay_jitter(primary->get_status().frame_jitter);
    update_stall(now, *primary);
    update_departure_load(now, *primary);
    primary->rank.health = compute_health(now, *primary, primary);
  }
  for (const auto& session : pool_.get_sessions()) {
    const bool is_demoted =
        !session->get_receiver() && now < session->demotion_time + stall_step_interval;
    session->rank = {.health = compute_health(now, *session, primary),
                     .is_draining = session->get_status().is_draining,
                     .demotion_time = is_demoted ? session->demotion_time : TimePoint::min(),
                     .has_fallback_transport = session->get_kind() != get_preferred_transport(now),
                     .cost = compute_cost(*session)};
  }
}

TransportKind SessionRanker::get_preferred_transport(TimePoint now) const {
  const bool avoids_datagrams = is_media_blocked_ || now < datagram_retry_time_;
  return avoids_datagrams && options_.has_websocket_fallback ? TransportKind::WebSocket
                                                             : options_.transport_kind;
}

std::optional<TimePoint> SessionRanker::get_large_packet_loss_time(TimePoint now) const {
  return pool_.get_primary()->get_receiver()->get_size_monitor().get_loss_start_time(now);
}

TimePoint SessionRanker::get_next_timeout() const {
  return stall_start_time_ || !pool_.get_primary() ? no_timeout : monitor_.get_overdue_time();
}

void SessionRanker::update_link_state(TimePoint now) {
  AccessLinkState& link = pool_.link;
  link.jitter_margin = monitor_.get_jitter_margin();
  if (is_link_down_) link.recovery_time = now;
  is_link_down_ = true;
  link.queue_delay = {};
  link.pending_request_count = pool_.count_sessions(std::mem_fn(&RelaySession::is_request_pending));
  for (const auto& session : pool_.get_sessions()) {
    const FailureDetector& detector = session->get_detector();
    link.answered_send_time = std::max(link.answered_send_time, detector.get_answered_send_time());
    if (session->is_alive(now)) is_link_down_ = false;
    if (session->has_status()) {
      pool_.directory.add_round_trip_time(session->relay, detector.get_min_round_trip_time());
    }
  }
  const Duration max_delay = measure_search_delay(now);
  for (const auto& session : pool_.get_sessions()) {
    const FailureDetector& detector = session->get_detector();
    if (!session->has_status() || detector.get_answered_send_time() < link.answered_send_time)
      continue;
    const Duration round_trip_time = detector.get_last_round_trip_time();
    const Duration delay =
        std::min(round_trip_time - get_path_round_trip_time(*session), max_delay);
    link.last_queue_delay = delay;
    if (now < detector.get_answer_time() + delay) link.queue_delay = delay;
  }
}

// Without frames, a delay that lasts is a longer route or another host's queue. Only its growth can
// be caused by the search for frames.
Duration SessionRanker::measure_search_delay(TimePoint now) {
  const RelaySession* primary = pool_.get_primary();
  if (!primary || !source_loss_time_) return min_idle_round_trip_time_ = Duration::max();
  const Duration round_trip_time = primary->get_detector().get_last_round_trip_time();
  min_idle_round_trip_time_ = std::min(min_idle_round_trip_time_, round_trip_time);
  // A sample is capped at max_round_trip_time, and an overdue answer has none.
  if (round_trip_time >= max_round_trip_time || !primary->is_alive(now)) return Duration::max();
  return round_trip_time - min_idle_round_trip_time_;
}

void SessionRanker::update_source_state(TimePoint now, const RelaySession* primary) {
  if (!primary || has_source(primary->get_status())) {
    source_loss_time_.reset();
  } else if (!source_loss_time_) {
    source_loss_time_ = now;
  }
  is_source_known_ = pool_.count_sessions([&](const RelaySession& session) {
    return has_source(session.get_status()) && !session.is_refused() && session.is_alive(now);
  }) > 0;
}

void SessionRanker::update_stall(TimePoint now, const RelaySession& primary) {
  // No stall is attributed to a live primary while no relay has media.
  const bool is_excused =
      primary.is_alive(now) && pool_.count_sessions([&](const RelaySession& session) {
        return session.has_status() && has_media(session.get_status()) && session.is_alive(now);
      }) == 0;
  if (is_excused) {
    // A relay also reports an idle source while its subscription starts.
    const bool is_idle = primary.get_status().is_media_allowed && source_loss_time_ &&
                         now >= *source_loss_time_ + max_frame_age;
    monitor_.restart(now, is_idle ? idle_primary_timeout : max_frame_age);
  }
  // Frames that a search finds are not ones that have just started, and will soon reach the
  // primary.
  if (primary.get_status().is_media_allowed && source_loss_time_ &&
      now >= *source_loss_time_ + max_frame_age &&
      pool_.count_sessions([&](const RelaySession& session) {
        return session.get_open_time() > *source_loss_time_ && has_source(session.get_status()) &&
               has_media(session.get_status()) &&
               now < session.get_state_time() + idle_primary_timeout;
      }) > 0) {
    monitor_.restart(now, 0us);
  }
  if (now < monitor_.get_overdue_time() && primary.is_alive(now)) {
    stall_start_time_.reset();
  } else if (!stall_start_time_) {
    stall_start_time_ = now;
  }

  const bool loses_media = stall_start_time_ && primary.get_kind() == TransportKind::Datagram &&
                           primary.is_alive(now) && has_newer_frames(primary, primary) &&
                           reports_timely_media(primary);
  media_loss_time_ = loses_media ? std::optional(media_loss_time_.value_or(now)) : std::nullopt;
  is_media_blocked_ = get_large_packet_loss_time(now) ||
                      (loses_media && primary.get_detector().get_answered_send_time() >=
                                          *media_loss_time_ + stall_step_interval);
}

// Sets departure_load_, the primary's load for ranking, to between -1 and 1
// times the reported load. It is uniform across viewers, so those that move
// carry half of the load difference between two relays.
void SessionRanker::update_departure_load(TimePoint now, const RelaySession& primary) {
  if (now < next_balance_time_ || pool_.find_best_in_state(SessionState::Trial)) return;
  next_balance_time_ = now + primary_ping_interval;
  // The golden-ratio sequence covers [0, 1) in fewer steps than random draws.
  departure_quantile_ = std::fmod(departure_quantile_ + std::numbers::phi, 1.0);
  const double load = primary.get_status().load.get_ratio();
  const double sustained_load = std::min(std::exchange(previous_load_, load), load);
  departure_load_ = sustained_load * (1 - 2 * departure_quantile_);
}

SessionHealth SessionRanker::compute_health(TimePoint now, const RelaySession& session,
                                            const RelaySession* primary) const {
  using enum SessionHealth;
  if (!session.is_alive(now)) return Lost;
  if (!primary) return Fresh;
  if (!stall_start_time_) {
    const bool is_equivalent = reports_timely_media(*primary)
                                   ? reports_timely_media(session)
                                   : has_source(session.get_status()) || !is_source_known_;
    return &session == primary || (session.has_status() && is_equivalent) ? Fresh : Unproven;
  }
  // A trial on the primary's relay would replace the primary, and so restart the stall.
  const bool shares_status = !session.has_status() && session.relay.is_same_relay(primary->relay);
  if ((shares_status ? *primary : session).get_status().is_isolated) return Lost;
  if (&session == primary) return Overdue;
  if (session.get_state() == SessionState::Standby &&
      session.get_detector().get_receive_time() < *stall_start_time_) {
    return Lost;
  }
  // A new session would lose a round trip by asking for the relay's frames first. An isolated
  // primary keeps the viewer's reservation, though, and a whole audience's trials would fill the
  // other relays.
  if (!session.has_status()) return primary->is_alive(now) ? Unproven : Fresh;
  return can_end_stall(session, *primary) || avoids_late_frames(now, session, *primary) ? Fresh
                                                                                        : Unproven;
}

bool SessionRanker::can_end_stall(const RelaySession& session, const RelaySession& primary) const {
  // The primary has itself reported that it has no frames, so the access link is not the cause.
  if (source_loss_time_ && session.get_open_time() > *source_loss_time_ &&
      has_newer_frames(session, primary))
    return true;
  const bool is_delayed = primary.rank.health != SessionHealth::Lost &&
                          session.get_state() != SessionState::Trial &&
                          session.get_status().load.is_base_only();
  const Duration delay = is_delayed ? base_only_trial_delay : 0us;
  const TimePoint unqueued_answer_time =
      session.get_detector().get_answered_send_time() + get_path_round_trip_time(session);
  return unqueued_answer_time >= *stall_start_time_ + delay &&
         (has_newer_frames(session, primary) || avoids_clock_error(session, primary));
}

bool SessionRanker::avoids_clock_error(const RelaySession& session,
                                       const RelaySession& primary) const {
  return reports_timely_media(session) && !reports_timely_media(primary) &&
         clock_.get_relay_error(primary.get_id()) >
             clock_.get_relay_error(session.get_id()) + max_jitter_margin;
}

// Near the deadline, a lead of less than a frame decides whether anything is displayed. A frame
// that is too old by less than max_refresh_wait is still displayed if a refresh follows soon.
bool SessionRanker::avoids_late_frames(TimePoint now, const RelaySession& session,
                                       const RelaySession& primary) const {
  const auto predict_age = [&](const RelaySession& source) {
    return source.get_status().frame_age + get_path_round_trip_time(source) / 2;
  };
  return clock_.has_estimate() && !primary.has_timely_frame() && has_source(session.get_status()) &&
         has_media(session.get_status()) && clock_.is_too_old(now, predict_age(primary)) &&
         !clock_.is_too_old(now, predict_age(session) - max_refresh_wait) &&
         predict_age(session) + cost_hysteresis < predict_age(primary);
}

// One frame more may be only a lost packet, or another encoder's timestamp for the same capture.
bool SessionRanker::has_newer_frames(const RelaySession& session,
                                     const RelaySession& primary) const {
  return session.get_status().newest_capture_time >
         primary.get_newest_capture_time() + monitor_.get_frame_interval() * 3 / 2;
}

// Returns by how much a frame may be delayed that has frame_age at the session's relay.
Duration SessionRanker::compute_slack(const RelaySession& session, Duration frame_age) const {
  return get_max_ready_age(clock_.get_relay_error(session.get_id())) - frame_age -
         get_path_round_trip_time(session) + clock_.get_excluded_request_delay(session.get_id());
}

bool SessionRanker::reports_timely_media(const RelaySession& session) const {
  const SessionStatus& status = session.get_status();
  return has_media(status) && status.newest_capture_time &&
         compute_slack(session, status.frame_age) >= 0us;
}

Duration SessionRanker::compute_usual_slack(const RelaySession& session) const {
  const SessionStatus& status = session.get_status();
  return compute_slack(session, status.delivery_age > 0us ? status.delivery_age : status.frame_age);
}

bool SessionRanker::needs_nearer_relay() const {
  const RelaySession* primary = pool_.get_primary();
  return primary && primary->has_status() &&
         get_path_round_trip_time(*primary) >= min_distant_round_trip_time &&
         compute_usual_slack(*primary) < min_detour_slack;
}

bool SessionRanker::is_late_detour(const RelaySession& session) const {
  if (!session.has_status()) return false;
  const Duration slack = compute_usual_slack(session);
  const bool is_primary = session.get_state() == SessionState::Primary;
  if (slack >= min_detour_slack / (is_primary ? 2 : 1)) return false;
  return pool_.count_sessions([&](const RelaySession& other) {
    return other.has_status() && compute_usual_slack(other) > slack + min_detour &&
           get_path_round_trip_time(other) + min_detour < get_path_round_trip_time(session);
  }) > 0;
}

Duration SessionRanker::compute_cost(const RelaySession& session) const {
  const bool is_primary = session.get_state() == SessionState::Primary;
  const double load =
      std::max(is_primary ? departure_load_ : session.get_status().load.get_ratio(), light_load);
  return get_path_round_trip_time(session) +
         from_seconds(load * load * to_seconds(full_load_cost)) +
         (session.is_slow ? slow_relay_cost : 0us) +
         (is_late_detour(session) ? late_detour_cost : 0us) -
         (session.get_receiver() ? cost_hysteresis : 0us);
}

Duration SessionRanker::get_path_round_trip_time(const RelaySession& session) const {
  return pool_.directory.get_round_trip_time(session.relay)
      .value_or(session.get_detector().get_min_round_trip_time());
}

}  // namespace voxcast
