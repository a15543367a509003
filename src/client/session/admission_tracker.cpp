#include "client/session/admission_tracker.h"

#include <algorithm>

#include "client/refusal_text.h"
#include "core/random.h"
#include "security/access_verifier.h"

namespace voxcast {
namespace {

// Relays tried in one join attempt. Each hop costs a handshake, which every refused viewer repeats
// each second, so a retry has one hop less. max_resume_hop_count applies after an admission.
constexpr int max_first_hop_count = 3;
constexpr int max_resume_hop_count = 16;

constexpr Duration permanent_refusal_backoff = 5s;
// How long relays that do not answer delay the state Denied.
constexpr Duration confirmation_timeout = 1500ms;

}  // namespace

AdmissionTracker::AdmissionTracker(const ViewerOptions& options, ViewerStatistics& statistics)
    : options_(options),
      statistics_(statistics),
      stage_(options.stage),
      resume_token_(options.resume_token.size() <= max_token_size ? options.resume_token : "") {
  check_request_size();
}

JoinRequest AdmissionTracker::make_request(bool is_standby, bool requires_ticket) const {
  const bool sends_ticket = requires_ticket || resume_token_.empty();
  return {.stage = stage_,
          .is_standby = is_standby,
          .allows_redirect = !is_standby && !statistics_.first_response_time,
          .ticket = sends_ticket ? options_.ticket : "",
          .resume_token = sends_ticket ? "" : resume_token_,
          .viewer_id = Random(options_.seed).derive_stream("viewer_id").draw_bits(),
          .is_time_shifted = is_time_shifted_};
}

void AdmissionTracker::switch_stage(const StageName& stage) {
  if (last_refusal_ && is_final_refusal(*last_refusal_)) return;
  stage_ = stage;
  set_last_refusal(std::nullopt);
  clear_refusal();
  check_request_size();
}

void AdmissionTracker::set_time_shifted(bool is_time_shifted) {
  is_time_shifted_ = is_time_shifted;
  if (last_refusal_ != JoinResult::TooFar && confirmation_deadline_ == no_timeout) return;
  set_last_refusal(std::nullopt);
  clear_refusal();
}

void AdmissionTracker::start_attempt(TimePoint now) {
  if (std::exchange(is_attempt_running_, true)) return;
  if (attempt_count_++ == 0) first_attempt_time_ = now;
  if (!statistics_.admission_time) statistics_.join_request_time = now;
}

void AdmissionTracker::handle_admission(TimePoint now, const JoinResponse& response) {
  if (!statistics_.admission_time) statistics_.admission_time = now;
  if (!response.resume_token.empty()) resume_token_ = response.resume_token;
  stage_ = admitted_stage_ = response.stage;
  if (std::exchange(is_attempt_running_, false) || refusal_count_ > 0)
    set_last_refusal(std::nullopt);
  clear_refusal();
}

void AdmissionTracker::handle_primary_frame() {
  if (std::exchange(refusal_count_, 0) > 0) set_last_refusal(std::nullopt);
}

bool AdmissionTracker::correct_request(JoinResult result) {
  const bool is_switching = !admitted_stage_.empty() && stage_ != admitted_stage_;
  if (is_switching &&
      (result == JoinResult::UnknownStage || result == JoinResult::StageNotAllowed ||
       result == JoinResult::TicketExpired || result == JoinResult::Full ||
       result == JoinResult::SessionLimit)) {
    set_last_refusal(result);
    stage_ = admitted_stage_;
    return true;
  }
  return false;
}

bool AdmissionTracker::needs_confirmation(JoinResult result) const {
  switch (result) {
    case JoinResult::UnknownStage:
    case JoinResult::TooFar:
      // An admitted viewer tries other relays after every temporary refusal.
      return !statistics_.admission_time;
    case JoinResult::InvalidTicket:
    case JoinResult::UnsupportedVersion:
    case JoinResult::TicketNotYetValid:
    case JoinResult::TicketExpired:
    case JoinResult::WrongAudience:
      return true;
    default:
      return false;
  }
}

RefusalAction AdmissionTracker::handle_unconfirmed_refusal(TimePoint now,
                                                           const JoinResponse& response,
                                                           bool has_other_relay) {
  unconfirmed_refusal_ = response.result;
  confirmation_deadline_ = std::min(confirmation_deadline_, now + confirmation_timeout);
  const int max_refusal_count =
      refusal_state_ == ViewerState::Denied || refusal_state_ == ViewerState::TooFar
          ? max_first_hop_count
          : max_resume_hop_count;
  if (has_other_relay && ++refusal_count_ < max_refusal_count) return RefusalAction::TryOtherRelays;
  set_last_refusal(response.result);
  fail_attempt(response.result, now + std::max(get_retry_delay(response), options_.retry_interval));
  return RefusalAction::EndAttempt;
}

void AdmissionTracker::handle_confirmation_timeout(TimePoint now, bool has_live_primary) {
  confirmation_deadline_ = no_timeout;
  if (has_live_primary) return;
  set_last_refusal(unconfirmed_refusal_);
  // The search for the relays that have not answered continues.
  fail_attempt(unconfirmed_refusal_, now);
}

RefusalAction AdmissionTracker::handle_refusal(TimePoint now, const JoinResponse& response,
                                               bool has_redirect) {
  const JoinResult result = response.result;
  set_last_refusal(result);
  const bool may_continue =
      !is_permanent_refusal(result) && ++refusal_count_ < get_max_refusal_count();
  if (may_continue && has_redirect) {
    ++statistics_.redirect_count;
    // A new viewer learns of a full relay at once, while it tries the next one.
    if (result == JoinResult::Full && !statistics_.admission_time) {
      refusal_state_ = ViewerState::Full;
      ++statistics_.refusal_count;
    }
    return RefusalAction::FollowRedirect;
  }
  if (result == JoinResult::Redirected) return RefusalAction::RepeatRequest;
  if (result == JoinResult::Unavailable || (may_continue && statistics_.admission_time)) {
    return RefusalAction::TryOtherRelays;
  }
  fail_attempt(result, now + std::max(get_retry_delay(response), options_.retry_interval));
  return RefusalAction::EndAttempt;
}

void AdmissionTracker::handle_refused_handshake() {
  if (statistics_.admission_time ||
      refusal_state_.value_or(ViewerState::Full) != ViewerState::Full ||
      confirmation_deadline_ != no_timeout) {
    return;
  }
  set_last_refusal(JoinResult::Full);
  fail_attempt(JoinResult::Full, next_attempt_time_);
}

void AdmissionTracker::handle_connection_error(const Error& reason) {
  if (refusal_state_) return;
  last_refusal_.reset();
  last_error_ = reason.message;
}

void AdmissionTracker::stop_attempts(JoinResult cause) {
  set_last_refusal(cause);
  fail_attempt(cause, no_timeout);
}

// No relay could answer a request that exceeds one datagram.
void AdmissionTracker::check_request_size() {
  if (stage_.size() > max_name_size && !correct_request(JoinResult::UnknownStage))
    stop_attempts(JoinResult::UnknownStage);
  if (options_.ticket.size() > max_token_size) stop_attempts(JoinResult::TicketTooLong);
}

void AdmissionTracker::set_last_refusal(std::optional<JoinResult> result) {
  last_refusal_ = result;
  last_error_ = result ? describe_refusal(*result, stage_) : "";
}

int AdmissionTracker::get_max_refusal_count() const {
  if (statistics_.admission_time) return max_resume_hop_count;
  return attempt_count_ == 1 ? max_first_hop_count : max_first_hop_count - 1;
}

void AdmissionTracker::fail_attempt(JoinResult result, TimePoint next_attempt_time) {
  const bool is_full = result == JoinResult::Full || result == JoinResult::SessionLimit;
  if (is_full || result == JoinResult::TooFar) ++statistics_.refusal_count;
  if (statistics_.admission_time && !refusal_state_) ++statistics_.eviction_count;
  refusal_state_ = is_full ? ViewerState::Full : ViewerState::Denied;
  if (result == JoinResult::TooFar) refusal_state_ = ViewerState::TooFar;
  next_attempt_time_ = next_attempt_time;
  confirmation_deadline_ = no_timeout;
  is_attempt_running_ = false;
  refusal_count_ = 0;
}

void AdmissionTracker::clear_refusal() {
  refusal_state_.reset();
  confirmation_deadline_ = no_timeout;
  next_attempt_time_ = TimePoint::min();
  refusal_count_ = 0;
}

Duration get_retry_delay(const JoinResponse& refusal) {
  if (is_permanent_refusal(refusal.result)) return permanent_refusal_backoff;
  // The redirecting relay has capacity, so it is asked again if the target does not answer.
  if (refusal.result == JoinResult::Redirected) return search_step_interval;
  return std::max(refusal.retry_delay, min_retry_delay);
}

}  // namespace voxcast
