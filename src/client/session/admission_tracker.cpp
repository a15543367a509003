#include "client/session/admission_tracker.h"

#include <algorithm>

namespace voxcast {
namespace {

// Relays tried in one join attempt. Each hop costs a handshake, which a refused crowd repeats every
// second. A viewer that was admitted before tries more relays.
constexpr int max_first_hop_count = 3;
constexpr int max_retry_hop_count = 2;
constexpr int max_resume_hop_count = 16;

constexpr Duration permanent_refusal_backoff = 5s;
constexpr Duration min_retry_delay = 250ms;
// A starting relay is ready within a few round trips, and may be the only one alive.
constexpr Duration min_startup_retry_delay = 50ms;
// A relay that redirects has capacity, in case the other one is dead.
constexpr Duration redirect_timeout = 300ms;

}  // namespace

void AdmissionTracker::start_attempt(TimePoint now) {
  if (std::exchange(is_attempt_running_, true)) return;
  if (attempt_count_++ == 0) first_attempt_time_ = now;
  if (!statistics_.admission_time) statistics_.join_request_time = now;
}

void AdmissionTracker::handle_admission(TimePoint now) {
  if (!statistics_.admission_time) statistics_.admission_time = now;
  is_attempt_running_ = false;
  clear_refusal();
}

bool AdmissionTracker::handle_refusal(JoinResult result) {
  if (is_permanent_refusal(result)) return false;
  ++refusal_count_;
  if (statistics_.admission_time) return refusal_count_ < max_resume_hop_count;
  return refusal_count_ < (attempt_count_ == 1 ? max_first_hop_count : max_retry_hop_count);
}

void AdmissionTracker::handle_redirect(JoinResult result) {
  ++statistics_.redirect_count;
  if (result != JoinResult::Full || statistics_.admission_time) return;
  refusal_state_ = ViewerState::Full;
  ++statistics_.refusal_count;
}

void AdmissionTracker::fail_attempt(TimePoint now, JoinResult result, TimePoint retry_time) {
  const bool is_full = result == JoinResult::Full || result == JoinResult::SessionLimit;
  if (is_full) ++statistics_.refusal_count;
  if (statistics_.admission_time && !refusal_state_) ++statistics_.eviction_count;
  refusal_state_ = is_full ? ViewerState::Full : ViewerState::Denied;
  next_attempt_time_ = std::max(retry_time, now + options_.retry_interval);
  is_attempt_running_ = false;
  refusal_count_ = 0;
}

void AdmissionTracker::clear_refusal() {
  refusal_state_.reset();
  next_attempt_time_ = TimePoint::min();
  refusal_count_ = 0;
}

Duration get_retry_delay(const JoinResponse& refusal) {
  if (is_permanent_refusal(refusal.result)) return permanent_refusal_backoff;
  if (refusal.result == JoinResult::Redirected) return redirect_timeout;
  return std::max(refusal.retry_delay, refusal.result == JoinResult::Unavailable
                                           ? min_startup_retry_delay
                                           : min_retry_delay);
}

}  // namespace voxcast
