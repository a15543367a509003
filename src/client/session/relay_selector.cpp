#include "client/session/relay_selector.h"

#include <algorithm>

#include "client/session/ping_schedule.h"

namespace voxcast {
namespace {

// A handshake takes less than this within a region. If the first relay and the next are dead, one
// in another region must still answer within 1 s of the start.
constexpr Duration join_search_interval = 300ms;
// A timer that fires this late shows that the viewer was suspended.
constexpr Duration suspension_threshold = 1s;
constexpr Duration closed_relay_backoff = 250ms;

}  // namespace

RelaySelector::RelaySelector(Transport& transport, const ViewerOptions& options,
                             const PlayoutBuffer& playout, ViewerStatistics& statistics)
    : pool_(transport, options),
      policy_(pool_, options),
      search_(pool_, options),
      standbys_(pool_, options),
      admission_(options, statistics),
      options_(options),
      playout_(playout),
      statistics_(statistics),
      stage_(options.stage) {}

void RelaySelector::handle_response(TimePoint now, RelayConnection& connection,
                                    const JoinResponse& response) {
  const bool was_active = connection.is_active();
  if (!connection.handle_response(now, response) || response.result == JoinResult::Standby) return;
  if (!statistics_.first_response_time) statistics_.first_response_time = now;
  if (is_refusal(response.result)) {
    handle_refusal(now, connection, response, was_active);
  } else {
    handle_admission(now, connection, response);
  }
}

void RelaySelector::handle_admission(TimePoint now, const RelayConnection& connection,
                                     const JoinResponse& response) {
  if (!statistics_.admission_time) {
    // A wait for a dead relay or for blocked UDP is no sign of a crowd, but a refusal is.
    const TimePoint start_time = now == statistics_.first_response_time
                                     ? connection.get_open_time()
                                     : admission_.get_first_attempt_time();
    standbys_.defer_handshakes(now, now - start_time, connection.get_min_round_trip_time());
  }
  admission_.handle_admission(now);
  if (!response.resume_token.empty()) resume_token_ = response.resume_token;
  stage_ = admitted_stage_ = response.stage;
  if (!get_primary()) last_error_.clear();
}

void RelaySelector::handle_refusal(TimePoint now, RelayConnection& connection,
                                   const JoinResponse& response, bool was_active) {
  connection.set_retry_time(now + get_retry_delay(response));
  // While the primary answers, another relay's refusal may only reflect its stale membership.
  // StageNotAllowed depends on the ticket alone.
  const RelayConnection* primary = get_primary();
  const bool is_decisive =
      !primary || primary == &connection || !primary->is_responsive(now) ||
      (response.result == JoinResult::StageNotAllowed && stage_ != admitted_stage_);
  if (!is_decisive) return;

  last_error_ = describe_refusal(response.result, stage_);
  if (try_correct_request(now, response.result)) return;
  if (primary == &connection) pool_.set_primary(nullptr);
  if (was_active) continue_join_attempt(now, connection, response);
}

// Returns to the previous stage, or replaces an expired resume token with the ticket.
bool RelaySelector::try_correct_request(TimePoint now, JoinResult result) {
  const bool is_switching = !admitted_stage_.empty() && stage_ != admitted_stage_;
  if (is_switching &&
      (result == JoinResult::UnknownStage || result == JoinResult::StageNotAllowed)) {
    request_stage(now, admitted_stage_);
    return true;
  }
  if (result != JoinResult::InvalidTicket || resume_token_.empty()) return false;
  resume_token_.clear();
  last_error_.clear();
  request_stage(now, stage_);
  return true;
}

// Moves on to another relay after a refusal, or ends the attempt.
void RelaySelector::continue_join_attempt(TimePoint now, RelayConnection& connection,
                                          const JoinResponse& response) {
  const JoinResult result = response.result;
  const bool has_capacity = result == JoinResult::Redirected || result == JoinResult::Unavailable;
  const bool may_continue = admission_.handle_refusal(result);
  if (may_continue && response.redirect &&
      search_.follow_redirect(now, *response.redirect, connection.get_kind())) {
    admission_.handle_redirect(result);
  } else if (result == JoinResult::Redirected) {
    connection.set_retry_time(now);  // The next request allows no redirect.
  } else if (!has_capacity && !(may_continue && statistics_.admission_time)) {
    admission_.fail_attempt(now, result, connection.get_retry_time());
    // The next attempt reuses this session, which saves a full relay the handshake.
    pool_.close_connections_if([&](const RelayConnection& other) { return &other != &connection; });
    search_.end_search();
  }
}

void RelaySelector::handle_closed(TimePoint now, RelayConnection& connection, const Error& reason) {
  if (!get_primary() && !get_refusal_state()) last_error_ = reason.message;
  connection.set_retry_time(now + closed_relay_backoff);
  pool_.close_connection(connection);
  if (!get_primary()) search_.skip_step_interval();
}

void RelaySelector::handle_frame(TimePoint now, const RelayConnection& connection,
                                 const ClockEstimator& clock) {
  if (&connection != get_primary()) return update_sessions(now);
  const bool was_stalled = policy_.is_stalled();
  policy_.add_primary_frame(now, connection.get_newest_capture_time(), clock);
  if (was_stalled && !policy_.is_stalled()) update_sessions(now);
}

void RelaySelector::switch_stage(TimePoint now, const StageName& stage) {
  last_error_.clear();
  admission_.clear_refusal();
  request_stage(now, stage);
}

void RelaySelector::request_stage(TimePoint now, const StageName& stage) {
  stage_ = stage;
  // A primary that already owes a frame gets no more time for it.
  if (get_primary() && get_primary()->has_frame() && !policy_.is_stalled()) policy_.restart(now);
  for (const auto& connection : pool_.get_connections()) connection->cancel_request();
  if (get_primary()) send_request(now, *get_primary(), SessionRole::Active);
}

std::optional<ResumePoint> RelaySelector::get_resume_point(
    TimePoint now, const RelayConnection& connection) const {
  std::optional<ResumePoint> point =
      playout_.get_resume_point(now + connection.get_min_round_trip_time());
  // The link may not carry the detail of two relays at once.
  const int sender_count = pool_.count_connections([&](const RelayConnection& other) {
    return &other == pool_.get_primary() ? policy_.is_primary_sending()
                                         : other.is_active() && !other.is_silent(now);
  });
  if (point && sender_count > 0) point->layer_count = 0;
  return point;
}

void RelaySelector::send_request(TimePoint now, RelayConnection& connection, SessionRole role) {
  const bool is_standby = role == SessionRole::Standby;
  connection.send_request(
      now,
      {.stage = stage_,
       .is_standby = is_standby,
       .allows_redirect = !is_standby && !statistics_.first_response_time,
       .ticket = resume_token_.empty() ? options_.ticket : "",
       .resume_token = resume_token_,
       .resume_point = is_standby ? std::nullopt : get_resume_point(now, connection)},
      options_.payload_mode);
}

void RelaySelector::stop() {
  is_stopped_ = true;
  next_update_time_ = no_timeout;
  pool_.close_connections_if([](const RelayConnection&) { return true; });
}

void RelaySelector::update_sessions(TimePoint now) {
  if (is_stopped_) return;
  if (now < admission_.get_next_attempt_time()) {
    next_update_time_ = admission_.get_next_attempt_time();
    statistics_.standby_count = 0;
    return;
  }
  if (get_primary()) {
    detect_stall(now);
  } else {
    admission_.start_attempt(now);
  }
  assign_roles(now);
  const TimePoint search_time = update_connections(now);
  next_update_time_ = std::min(search_time, send_due_messages(now));
  statistics_.standby_count = pool_.count_connections([&](const RelayConnection& connection) {
    return !connection.is_active() && connection.is_accepted() && connection.is_responsive(now);
  });
}

void RelaySelector::detect_stall(TimePoint now) {
  policy_.update_state(now);
  if (!policy_.is_stalled() || now - suspension_threshold <= next_update_time_) return;
  // Relays may have failed, restarted or expired the sessions while the viewer was suspended.
  for (const auto& connection : pool_.get_connections()) connection->handle_resume(now);
  policy_.handle_resume(now);
  search_.renew_sessions(now);
}

void RelaySelector::assign_roles(TimePoint now) {
  const auto has_outcome = [&](const RelayConnection& connection, TrialOutcome outcome) {
    return pool_.is_candidate(connection) && policy_.evaluate_trial(now, connection) == outcome;
  };
  for (const auto& connection : pool_.get_connections()) {
    if (has_outcome(*connection, TrialOutcome::Won)) promote_candidate(now, *connection);
  }
  for (const auto& connection : pool_.get_connections()) {
    if (has_outcome(*connection, TrialOutcome::Lost)) {
      send_request(now, *connection, SessionRole::Standby);
    }
  }
  while (RelayConnection* candidate = policy_.select_candidate(now)) {
    send_request(now, *candidate, SessionRole::Active);
  }
  for (const auto& connection : pool_.get_connections()) {
    if (!connection->needs_request() || now < connection->get_retry_time()) continue;
    send_request(now, *connection, SessionRole::Standby);
  }
}

void RelaySelector::promote_candidate(TimePoint now, RelayConnection& candidate) {
  if (now != statistics_.admission_time) ++statistics_.failover_count;
  if (get_primary()) send_request(now, *get_primary(), SessionRole::Standby);
  pool_.set_primary(&candidate);
  policy_.restart(now);
}

// Opens and closes connections. Returns when the next step of a search is due.
TimePoint RelaySelector::update_connections(TimePoint now) {
  if (!get_primary()) {
    if (policy_.has_pending_trial(now)) return no_timeout;
    if (statistics_.admission_time) return search_.open_due_connections(now, urgent_search_rate);
    // The search widens with the number of relays that have not helped.
    const int handshake_count = std::clamp(2 * static_cast<int>(pool_.get_connections().size()), 1,
                                           urgent_search_rate.handshakes_per_step);
    return search_.open_due_connections(now, {join_search_interval, handshake_count});
  }
  if (!policy_.is_stalled()) {
    admission_.clear_refusal();
    search_.end_search();
    standbys_.close_surplus_standbys(now);
  }
  standbys_.replace_failed_standbys(now);
  const std::optional<SearchRate> rate = policy_.select_search_rate(now);
  return rate ? search_.open_due_connections(now, *rate) : no_timeout;
}

TimePoint RelaySelector::send_due_messages(TimePoint now) {
  TimePoint next_send_time = no_timeout;
  for (const auto& connection : pool_.get_connections()) {
    const PingIntervals intervals =
        policy_.should_probe(now, *connection)
            ? get_probe_intervals(now, *connection,
                                  policy_.get_stall_start_time().value_or(TimePoint::min()))
            : get_keepalive_intervals(*connection);
    next_send_time = std::min(next_send_time, connection->send_due_messages(now, intervals));
  }
  return next_send_time;
}

TimePoint RelaySelector::get_next_timeout() const {
  return std::min(next_update_time_, get_primary() ? policy_.get_next_timeout() : no_timeout);
}

}  // namespace voxcast
