#include "client/session/join_requester.h"

#include "client/refusal_text.h"
#include "core/random.h"
#include "security/access_verifier.h"

namespace voxcast {
namespace {

constexpr Duration closed_relay_backoff = 250ms;

}  // namespace

JoinRequester::JoinRequester(RelayPool& pool, StallDetector& stall, RelaySearch& search,
                             StandbyManager& standbys, AdmissionTracker& admission,
                             const ViewerOptions& options, const PlayoutBuffer& playout,
                             ViewerStatistics& statistics)
    : pool_(pool),
      stall_(stall),
      search_(search),
      standbys_(standbys),
      admission_(admission),
      options_(options),
      playout_(playout),
      statistics_(statistics),
      stage_(options.stage),
      resume_token_(options.resume_token.size() <= max_token_size ? options.resume_token : "") {
  check_request_size({});
}

void JoinRequester::handle_denial(TimePoint now, RelayConnection& connection,
                                  const AccessDenial& denial) {
  if (!is_permanent_refusal(denial.cause)) return;
  // Expiry depends on the stage's state, of which a standby may have a stale version.
  if (denial.cause == JoinResult::TicketExpired && &connection != pool_.get_primary()) {
    connection.set_retry_time(now + get_retry_delay({.result = denial.cause}));
    return pool_.close_connection(connection);
  }
  statistics_.stage_state = denial.stage_state;
  stop_joining(now, denial.cause);
}

// Only switch_stage() starts another attempt, so two devices do not take a seat from each other.
void JoinRequester::stop_joining(TimePoint now, JoinResult cause) {
  set_last_refusal(cause);
  admission_.fail_attempt(now, cause, no_timeout);
  pool_.close_connections_if([](const RelayConnection&) { return true; });
  search_.end_search();
}

// No relay could answer a request that exceeds one datagram.
void JoinRequester::check_request_size(TimePoint now) {
  if (stage_.size() > max_name_size) stop_joining(now, JoinResult::UnknownStage);
  if (options_.ticket.size() > max_token_size) stop_joining(now, JoinResult::TicketTooLong);
}

void JoinRequester::set_last_refusal(std::optional<JoinResult> result) {
  last_refusal_ = result;
  last_error_ = result ? describe_refusal(*result, stage_) : "";
}

void JoinRequester::handle_response(TimePoint now, RelayConnection& connection,
                                    const JoinResponse& response) {
  const bool was_active = connection.is_active();
  if (!connection.handle_response(now, response) || response.result == JoinResult::Standby) return;
  if (!statistics_.first_response_time) statistics_.first_response_time = now;
  if (response.result == JoinResult::TicketRevoked || response.result == JoinResult::TicketInUse) {
    stop_joining(now, response.result);
  } else if (is_refusal(response.result)) {
    handle_refusal(now, connection, response, was_active);
  } else {
    handle_admission(now, connection, response);
  }
}

void JoinRequester::handle_admission(TimePoint now, const RelayConnection& connection,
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
  if (!pool_.get_primary()) set_last_refusal(std::nullopt);
}

void JoinRequester::handle_refusal(TimePoint now, RelayConnection& connection,
                                   const JoinResponse& response, bool was_active) {
  connection.set_retry_time(now + get_retry_delay(response));
  // While the primary answers, another relay's refusal may only reflect its stale membership.
  // StageNotAllowed depends on the ticket alone.
  const RelayConnection* primary = pool_.get_primary();
  const bool is_decisive =
      !primary || primary == &connection || !primary->is_responsive(now) ||
      (response.result == JoinResult::StageNotAllowed && stage_ != admitted_stage_);
  if (!is_decisive) return;

  set_last_refusal(response.result);
  if (try_correct_request(now, response.result)) return;
  if (primary == &connection) pool_.set_primary(nullptr);
  if (was_active) continue_join_attempt(now, connection, response);
}

// Returns to the previous stage, or replaces an expired resume token with the ticket.
bool JoinRequester::try_correct_request(TimePoint now, JoinResult result) {
  const bool is_switching = !admitted_stage_.empty() && stage_ != admitted_stage_;
  if (is_switching &&
      (result == JoinResult::UnknownStage || result == JoinResult::StageNotAllowed ||
       result == JoinResult::TicketExpired)) {
    request_stage(now, admitted_stage_);
    return true;
  }
  if (result != JoinResult::InvalidTicket || resume_token_.empty()) return false;
  resume_token_.clear();
  set_last_refusal(std::nullopt);
  request_stage(now, stage_);
  return true;
}

// Moves on to another relay after a refusal, or ends the attempt.
void JoinRequester::continue_join_attempt(TimePoint now, RelayConnection& connection,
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

void JoinRequester::handle_closed(TimePoint now, RelayConnection& connection, const Error& reason) {
  if (!pool_.get_primary() && !admission_.get_refusal_state()) {
    last_refusal_.reset();
    last_error_ = reason.message;
  }
  connection.set_retry_time(now + closed_relay_backoff);
  pool_.close_connection(connection);
  if (!pool_.get_primary()) search_.skip_step_interval();
}

void JoinRequester::switch_stage(TimePoint now, const StageName& stage) {
  set_last_refusal(std::nullopt);
  admission_.clear_refusal();
  request_stage(now, stage);
  check_request_size(now);
}

void JoinRequester::request_stage(TimePoint now, const StageName& stage) {
  stage_ = stage;
  // A primary that already owes a frame gets no more time for it.
  if (pool_.get_primary() && pool_.get_primary()->has_frame() && !stall_.is_stalled())
    stall_.restart(now);
  for (const auto& connection : pool_.get_connections()) connection->cancel_request();
  if (pool_.get_primary()) send_request(now, *pool_.get_primary(), SessionRole::Active);
}

std::optional<ResumePoint> JoinRequester::get_resume_point(
    TimePoint now, const RelayConnection& connection) const {
  std::optional<ResumePoint> point =
      playout_.get_resume_point(now + connection.get_min_round_trip_time());
  // The link may not carry the detail of two relays at once.
  const int sender_count = pool_.count_connections([&](const RelayConnection& other) {
    return &other == pool_.get_primary() ? stall_.is_primary_sending()
                                         : other.is_active() && !other.is_silent(now);
  });
  if (point && sender_count > 0) point->layer_count = 0;
  return point;
}

void JoinRequester::send_request(TimePoint now, RelayConnection& connection, SessionRole role) {
  const bool is_standby = role == SessionRole::Standby;
  connection.send_request(
      now,
      {.stage = stage_,
       .is_standby = is_standby,
       .allows_redirect = !is_standby && !statistics_.first_response_time,
       .ticket = resume_token_.empty() ? options_.ticket : "",
       .resume_token = resume_token_,
       .resume_point = is_standby ? std::nullopt : get_resume_point(now, connection),
       .viewer_id = Random(options_.seed).derive_stream("viewer_id").draw_bits()},
      options_.payload_mode);
}

}  // namespace voxcast
