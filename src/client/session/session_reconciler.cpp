#include "client/session/session_reconciler.h"

#include <algorithm>

namespace voxcast {
namespace {

using enum SessionState;

// A relay may carry a trial's base layer and then stall under all layers, as one does whose egress
// has failed. Its load looks light, since its viewers have left.
constexpr Duration overlap_duration = 1s;
// A relay without viewers has no frames until its subscription starts.
constexpr Duration min_source_loss_duration = 300ms;
constexpr Duration failed_move_backoff = 10s;
// Ending an attempt closes the primary, which gives up its reservation. A primary that has been
// silent for less than this may only be stalled.
constexpr Duration max_primary_stall = 2s;

}  // namespace

SessionReconciler::SessionReconciler(Transport& transport, const ViewerOptions& options,
                                     const ViewerClock& clock, const PlayoutBuffer& playout,
                                     ViewerStatistics& statistics)
    : pool_(transport, options),
      ranker_(pool_, clock, options),
      planner_(pool_, ranker_, options),
      admission_(options, statistics),
      options_(options),
      clock_(clock),
      playout_(playout),
      statistics_(statistics) {}

void SessionReconciler::reconcile_sessions(TimePoint now) {
  statistics_.standby_count = 0;
  next_update_time_ = is_closed_ ? no_timeout : admission_.get_next_attempt_time();
  if (next_update_time_ == no_timeout) pool_.close_all_sessions();
  if (now < next_update_time_) return;
  if (now >= admission_.get_confirmation_deadline() && !has_live_session(now, Trial))
    admission_.handle_confirmation_timeout(now, has_live_session(now, Primary));

  ranker_.update_ranks(now);
  for (const auto& session : pool_.get_sessions()) {
    if (session->get_state() == Trial && has_trial_won(now, *session)) promote_trial(now, *session);
  }
  for (const auto& session : pool_.get_sessions()) {
    if (session->get_state() == Trial && has_trial_lost(now, *session))
      request_state(now, *session, Standby);
  }
  if (RelaySession* session = select_new_trial(now)) request_state(now, *session, Trial);
  update_claims(now);
  next_update_time_ = planner_.update_connections(now);
  if (get_primary() ? ranker_.needs_nearer_relay() : is_refused_as_too_far_)
    next_update_time_ = std::min(next_update_time_, planner_.search_unmeasured_regions(now));
  if (!get_primary() && !(pool_.get_sessions().empty() && pool_.directory.is_refused(now)))
    admission_.start_attempt(now);
  if (now < admission_.get_confirmation_deadline())
    next_update_time_ = std::min(next_update_time_, admission_.get_confirmation_deadline());

  for (const auto& session : pool_.get_sessions()) {
    if (session->get_state() == Idle && get_primary() && now >= session->relay.retry_time) {
      request_state(now, *session, Standby);
    }
    std::optional<TimePoint> probe_start_time;
    if (get_primary()) {
      probe_start_time = session->get_state() == Trial ? session->get_state_time()
                                                       : ranker_.get_stall_start_time();
    }
    next_update_time_ =
        std::min(next_update_time_, session->send_due_message(now, probe_start_time));
    if (session->get_state() == Standby && session->is_confirmed() && session->is_alive(now)) {
      ++statistics_.standby_count;
    }
  }
}

// A near primary that answers and is only slow makes no claim urgent: if all relays are overloaded,
// their viewers' handshakes would add to that.
void SessionReconciler::update_claims(TimePoint now) {
  if (!clock_.has_estimate()) return;
  const RelaySession* primary = get_primary();
  const bool lacks_frames =
      !primary || primary->rank.health == SessionHealth::Lost ||
      (ranker_.get_stall_start_time() && ranker_.needs_nearer_relay()) ||
      (now - ranker_.get_source_loss_time().value_or(now) >= min_source_loss_duration &&
       !ranker_.is_source_known() && primary->get_status().is_media_allowed);
  pool_.claims.update_state(now, clock_.get_cluster_time(now), lacks_frames);
  pool_.directory.set_backoff_ignored(pool_.claims.is_urgent());
}

bool SessionReconciler::has_trial_won(TimePoint now, const RelaySession& trial) const {
  if (!trial.is_confirmed()) return false;
  const RelaySession* primary = get_primary();
  // A relay closes a viewer's active session when it admits another.
  if (!primary || trial.relay.is_same_relay(primary->relay)) return true;
  // A queue in the access link delays both streams, and only the primary's sender has measured it.
  if (pool_.link.is_congested() && !trial.has_timely_frame() && primary->is_alive(now))
    return false;
  if (trial.get_previous_capture_time() > primary->get_newest_capture_time()) return true;
  if (trial.rank >= primary->rank || trial.overlap_end_time != TimePoint::min()) return false;
  if (ranker_.avoids_clock_error(trial, *primary)) return true;
  const bool is_ahead = trial.get_newest_capture_time() > primary->get_newest_capture_time();
  if ((trial.has_timely_frame() || is_ahead) && ranker_.avoids_late_frames(now, trial, *primary))
    return true;
  return ranker_.get_stall_start_time()
             ? primary->get_detector().get_liveness(now) == Liveness::Dead
             : trial.has_timely_frame() || !has_media(trial.get_status());
}

bool SessionReconciler::has_trial_lost(TimePoint now, const RelaySession& trial) const {
  // In a stall, the request may only be waiting in the queue of the access link. And one frame from
  // a primary that loses most of them must not end a trial before it can have delivered any.
  const bool awaits_answer =
      ranker_.get_stall_start_time() || now < trial.get_detector().get_answer_deadline();
  if (!get_primary() || (!trial.is_confirmed() && awaits_answer)) return false;
  // Once its request arrives, the relay closes the primary.
  if (trial.relay.is_same_relay(get_primary()->relay)) return false;
  // Its reservation would keep out viewers that have no other, once its relay has frames again.
  if (trial.get_status().is_isolated && get_primary()->is_alive(now)) return true;
  if (now < trial.overlap_end_time) return false;
  if (is_link_saturated(now)) return true;
  const SessionRank& primary_rank = get_primary()->rank;
  // The timeout ends at the last answered ping, so an outage of the link does not count.
  return (trial.rank >= primary_rank && primary_rank.health != SessionHealth::Lost) ||
         (trial.rank.health == SessionHealth::Fresh &&
          trial.get_detector().get_answered_send_time() >= trial.get_state_time() + answer_timeout);
}

// Returns the best idle or standby session if it outranks the primary and every trial.
RelaySession* SessionReconciler::select_new_trial(TimePoint now) const {
  if (is_link_saturated(now)) return nullptr;
  // Without a primary, a trial carries all layers.
  const RelaySession* trial = pool_.find_best_in_state(Trial);
  if (!get_primary() && trial && trial->rank.health != SessionHealth::Lost) return nullptr;
  RelaySession* best = pool_.find_best_session([&](const RelaySession& session) {
    return session.get_receiver() ||
           (now >= session.relay.retry_time && session.rank.health != SessionHealth::Lost &&
            !session.rank.is_draining);
  });
  return best && !best->get_receiver() ? best : nullptr;
}

// The primary's sender also sees a saturated link if the queue is at its own relay, so the answers
// of the other relays must be delayed too. A second stream would lengthen the link's queue,
// and its sender would take that queue for the path's delay.
bool SessionReconciler::is_link_saturated(TimePoint now) const {
  const RelaySession* primary = get_primary();
  if (!primary) return false;
  const SessionStatus& status = primary->get_status();
  return status.is_link_saturated && pool_.link.was_congested() && has_source(status) &&
         !status.is_draining &&
         now < primary->get_detector().get_receive_time() + max_round_trip_time;
}

void SessionReconciler::promote_trial(TimePoint now, RelaySession& trial) {
  if (now != statistics_.admission_time) ++statistics_.failover_count;
  if (RelaySession* primary = get_primary()) demote_primary(now, *primary, trial);
  trial.promote_trial(now);
  ranker_.restart_stream(now);
  ranker_.update_ranks(now);
}

void SessionReconciler::demote_primary(TimePoint now, RelaySession& primary,
                                       const RelaySession& successor) {
  const bool is_return = now < successor.overlap_end_time;
  const SessionStatus& status = primary.get_status();
  const bool overlaps = !is_return && !ranker_.get_stall_start_time() &&
                        primary.has_timely_frame() && has_media(status) && !status.is_draining &&
                        !status.load.is_base_only() &&
                        !primary.relay.is_same_relay(successor.relay);
  request_state(now, primary, overlaps ? Trial : Standby);
  if (overlaps) primary.overlap_end_time = now + overlap_duration;
  if (is_return) primary.demotion_time = now + failed_move_backoff;
}

void SessionReconciler::request_state(TimePoint now, RelaySession& session, SessionState state) {
  JoinRequest request = admission_.make_request(state == Standby, session.requires_ticket);
  request.is_trial = state == Trial && get_primary();
  if (state != Standby) {
    request.resume_point =
        playout_.get_resume_point(now + session.get_detector().get_min_round_trip_time());
  } else if (session.get_receiver()) {
    session.demotion_time = now;
  }
  session.overlap_end_time = TimePoint::min();
  session.send_request(now, state, std::move(request), options_.payload_mode);
  ranker_.update_ranks(now);
}

TimePoint SessionReconciler::get_next_timeout() const {
  return std::min(next_update_time_, ranker_.get_next_timeout());
}

void SessionReconciler::switch_stage(TimePoint now, const StageName& stage) {
  admission_.switch_stage(stage);
  repeat_requests(now);
}

void SessionReconciler::set_time_shifted(TimePoint now, bool is_time_shifted) {
  admission_.set_time_shifted(is_time_shifted);
  if (get_primary()) ranker_.restart_stream(now);
  repeat_requests(now);
}

// Call when the stage has changed, which makes earlier refusals obsolete.
void SessionReconciler::repeat_requests(TimePoint now) {
  RelaySession* primary = get_primary();
  // During a stall, the frame timeout is not restarted.
  if (primary && primary->has_timely_frame() && !ranker_.get_stall_start_time()) {
    ranker_.restart_stream(now);
  }
  for (const auto& session : pool_.get_sessions()) session->cancel_request(TimePoint::min());
  pool_.directory.clear_retry_times();
  if (primary) request_state(now, *primary, Primary);
}

void SessionReconciler::close_sessions() {
  is_closed_ = true;
  next_update_time_ = no_timeout;
  pool_.close_all_sessions();
}

void SessionReconciler::handle_frame(TimePoint now, const RelaySession& session) {
  if (session.get_state() == Primary) admission_.handle_primary_frame();
  if (session.get_state() != Primary ||
      ranker_.add_primary_frame(now, session.get_newest_capture_time())) {
    reconcile_sessions(now);
  }
}

void SessionReconciler::handle_response(TimePoint now, RelaySession& session,
                                        const JoinResponse& response) {
  if (!session.handle_response(now, response) || response.result == JoinResult::Standby) return;
  if (response.distance && session.correct_round_trip_time(now, *response.distance))
    return request_state(now, session, session.get_state());
  is_refused_as_too_far_ = response.result == JoinResult::TooFar;
  if (response.distance)
    pool_.directory.add_round_trip_time(session.relay,
                                        session.get_detector().get_min_round_trip_time());
  const bool was_refused = statistics_.first_response_time.has_value();
  if (!was_refused) statistics_.first_response_time = now;
  if (is_final_refusal(response.result)) return admission_.stop_attempts(response.result);
  if (is_refusal(response.result)) return handle_refusal(now, session, response);
  if (!statistics_.admission_time) {
    // The join duration estimates the cluster's load, so it excludes time spent on unreachable
    // relays unless was_refused.
    planner_.handle_admission(
        now, was_refused ? admission_.get_first_attempt_time() : session.get_open_time(), session);
  }
  if (response.pass) pool_.claims.set_pass(*response.pass);
  admission_.handle_admission(now, response);
}

void SessionReconciler::handle_refusal(TimePoint now, RelaySession& session,
                                       const JoinResponse& response) {
  // Other relays may accept the resume token, so only this one gets the ticket.
  if (response.result == JoinResult::InvalidTicket && !admission_.get_resume_token().empty() &&
      !std::exchange(session.requires_ticket, true)) {
    return request_state(now, session, session.get_state());
  }
  // While the primary answers, another relay's refusal may only reflect its stale membership.
  // StageNotAllowed depends on the ticket alone.
  const RelaySession* primary = get_primary();
  const bool has_other_primary =
      primary && primary != &session && primary->is_alive(now - max_round_trip_time);
  if ((!has_other_primary || response.result == JoinResult::StageNotAllowed) &&
      admission_.correct_request(response.result)) {
    return repeat_requests(now);
  }
  const bool was_standby = session.get_state() == Standby;
  session.cancel_request(now + get_retry_delay(response));
  // Another relay may have admitted the viewer, and ending the attempt would give that seat up.
  const bool awaits_other_relay =
      has_live_session(now, Trial) ||
      (get_primary() && get_primary()->get_detector().get_receive_time() > now - max_primary_stall);
  if (was_standby || has_other_primary ||
      (awaits_other_relay && !is_permanent_refusal(response.result)))
    return;
  if (admission_.needs_confirmation(response.result))
    return confirm_refusal(now, session, response);

  KnownRelay* target =
      response.redirect ? planner_.find_redirect_target(now, *response.redirect, session.get_kind())
                        : nullptr;
  switch (admission_.handle_refusal(now, response, target != nullptr)) {
    case RefusalAction::FollowRedirect:
      return planner_.follow_redirect(now, *target, session.get_kind());
    case RefusalAction::RepeatRequest:
      return session.cancel_request(now);
    case RefusalAction::EndAttempt:
      // The next attempt reuses this session, which saves a full relay the handshake.
      return pool_.close_sessions_if([&](const RelaySession& other) { return &other != &session; });
    case RefusalAction::TryOtherRelays:
      return;
  }
}

void SessionReconciler::confirm_refusal(TimePoint now, RelaySession& session,
                                        const JoinResponse& response) {
  if (response.redirect) pool_.directory.add_contact(*response.redirect);
  // A ticket that no relay has accepted must not cost the whole cluster handshakes.
  const bool was_authenticated =
      !is_permanent_refusal(response.result) || !admission_.get_resume_token().empty();
  if (response.result == JoinResult::TooFar) planner_.search_unmeasured_regions(now);
  const bool has_other_relay =
      planner_.contact_other_relays(now, session.get_kind(), was_authenticated);
  if (admission_.handle_unconfirmed_refusal(now, response, has_other_relay) ==
      RefusalAction::EndAttempt) {
    // The next attempt continues with the relays that have not been asked.
    return pool_.close_sessions_if([&](const RelaySession& other) {
      return &other != &session && (other.is_refused() || other.get_state() > Idle);
    });
  }
  session.cancel_request(
      std::max(session.relay.retry_time, admission_.get_confirmation_deadline()));
}

bool SessionReconciler::has_live_session(TimePoint now, SessionState state) const {
  return pool_.count_sessions([&](const RelaySession& session) {
    return session.get_state() == state && session.is_alive(now - max_round_trip_time);
  }) > 0;
}

void SessionReconciler::handle_denial(TimePoint now, RelaySession& session,
                                      const AccessDenial& denial) {
  if (!is_permanent_refusal(denial.cause)) return;
  // Expiry depends on the stage's state, of which a standby may have a stale version.
  if (denial.cause == JoinResult::TicketExpired && session.get_state() != Primary) {
    return session.cancel_request(now + get_retry_delay({.result = denial.cause}));
  }
  statistics_.stage_state = denial.stage_state;
  admission_.stop_attempts(denial.cause);
}

void SessionReconciler::handle_closed(TimePoint now, RelaySession& session, const Error& reason) {
  if (!get_primary()) admission_.handle_connection_error(reason);
  // A session that has merely expired, as in a suspension, is replaced at once.
  const bool was_established =
      session.is_confirmed() && now > session.get_open_time() + max_round_trip_time;
  session.cancel_request(was_established ? now : now + min_retry_delay);
  pool_.close_session(session);
  if (was_established && !get_primary()) planner_.end_search();
}

void SessionReconciler::handle_refused_handshake(TimePoint now, RelaySession& session,
                                                 Duration retry_delay) {
  if (KnownRelay* relay = pool_.directory.find_relay(session.relay.address))
    pool_.directory.start_backoff(now, *relay, retry_delay);
  // An urgent viewer ignores the backoff, even of a relay that cannot verify its proof.
  if (pool_.claims.is_urgent()) session.cancel_request(now + min_retry_delay);
  pool_.close_session(session);
  if (!statistics_.first_response_time) statistics_.first_response_time = now;
  admission_.handle_refused_handshake();
}

}  // namespace voxcast
