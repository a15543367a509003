#include "client/session/failover_policy.h"

#include <algorithm>

namespace voxcast {
namespace {

// A candidate sends its newest frame at once, so this covers lost frames and their repair. It is
// measured from the admission to the last answered ping, so an outage of the link does not count.
constexpr Duration trial_timeout = 200ms;
// If the primary has the missing frames, they were probably lost on the link and are being
// repaired.
constexpr Duration repair_timeout = 100ms;
// After a suspension any relay may be gone, and a probe would add a round trip to the freeze.
constexpr int max_resume_trial_count = 3;
// Exceeds the reordering of a link, and is less than the interval between probes.
constexpr Duration overtaking_margin = 20ms;

// A candidate's request is lost or queued if standby has answered a later one.
bool is_faster(const RelayConnection& standby, const RelayConnection& candidate) {
  return standby.is_nearer_than(candidate) ||
         (!candidate.is_accepted() &&
          standby.get_answered_ping_time() > candidate.get_request_time() + overtaking_margin);
}

}  // namespace

RelayConnection* FailoverPolicy::select_candidate(TimePoint now) const {
  RelayConnection* best = pool_.select_connection(
      [&](const RelayConnection& standby) { return is_eligible(now, standby); },
      [&](const RelayConnection& standby) {
        // Standbys take turns within one stall.
        return std::tuple(
            std::max(standby.get_activation_time(), stall_.get_stall_start_time().value_or(now)),
            load_.get_rank(standby), standby.get_min_round_trip_time());
      });
  if (!best) return nullptr;
  const int pending_count = pool_.count_connections([&](const RelayConnection& connection) {
    return is_trial_pending(now, connection) && !is_faster(*best, connection);
  });
  const int max_trial_count = is_untried_since_resume(*best) ? max_resume_trial_count : 1;
  return pending_count < max_trial_count ? best : nullptr;
}

bool FailoverPolicy::is_eligible(TimePoint now, const RelayConnection& standby) const {
  if (!standby.is_connected() || standby.is_active() || now < standby.get_retry_time())
    return false;
  if (is_untried_since_resume(standby)) return true;
  if (standby.is_silent(now) || !standby.is_responsive(now) || standby.get_status().is_draining) {
    return false;
  }
  if (!pool_.get_primary()) return true;
  return stall_.is_stalled() ? is_failover_target(now, standby)
                             : handover_.should_start_trial(now, standby);
}

bool FailoverPolicy::is_failover_target(TimePoint now, const RelayConnection& standby) const {
  const RelayConnection& primary = *pool_.get_primary();
  // A new session would lose a round trip by joining as a standby first.
  if (!standby.is_accepted()) {
    return standby.needs_request() &&
           (primary.is_silent(now) || stall_.get_resume_time().has_value());
  }
  const TimePoint unqueued_pong_time =
      standby.get_answered_ping_time() + standby.get_min_round_trip_time();
  if (unqueued_pong_time < stall_.get_overdue_time()) return false;
  // After an outage of the link, a healthy primary needs one frame interval to show itself.
  if (now < standby.get_recovery_time() + stall_.get_frame_interval() * 3 / 2) return false;
  if (stall_.has_newer_frames(primary) && now < stall_.get_overdue_time() + repair_timeout)
    return false;
  if (standby.reports_no_media(now) && stall_.is_primary_lost(now)) return true;
  return stall_.has_newer_frames(standby) && !is_equally_overloaded(now, standby);
}

bool FailoverPolicy::is_equally_overloaded(TimePoint now, const RelayConnection& standby) const {
  return load_.should_hold(standby, now - *stall_.get_stall_start_time()) &&
         !stall_.is_primary_lost(now);
}

bool FailoverPolicy::should_probe(TimePoint now, const RelayConnection& connection) const {
  if (connection.is_active() && connection.is_silent(now)) return true;
  return pool_.get_primary() && stall_.is_stalled() && !is_equally_overloaded(now, connection);
}

TrialOutcome FailoverPolicy::evaluate_trial(TimePoint now, const RelayConnection& candidate) const {
  const RelayConnection* primary = pool_.get_primary();
  if (!primary) return candidate.is_accepted() ? TrialOutcome::Won : TrialOutcome::Undecided;

  // In a stall, the request may only be waiting in the queue of the access link.
  if (!stall_.is_stalled() && !candidate.is_responsive(now)) return TrialOutcome::Lost;
  if (candidate.get_relay().address == primary->get_relay().address) {
    // A relay closes a viewer's active session when it admits another.
    return candidate.is_accepted() ? TrialOutcome::Won : TrialOutcome::Undecided;
  }
  if (candidate.get_previous_capture_time() > primary->get_newest_capture_time()) {
    return TrialOutcome::Won;  // It is two frames ahead.
  }
  if (!stall_.is_stalled() && !handover_.is_improvement(candidate)) return TrialOutcome::Lost;
  const bool is_usable = (candidate.has_frame() && !candidate.is_last_frame_too_old()) ||
                         candidate.reports_no_media(now);
  if (is_usable && !primary->is_responsive(now)) return TrialOutcome::Won;
  if (is_usable && !stall_.is_stalled()) {
    const Duration duration = handover_.get_trial_duration();
    return now >= candidate.get_response_time() + duration ? TrialOutcome::Won
                                                           : TrialOutcome::Undecided;
  }
  if (is_redundant(candidate)) return TrialOutcome::Lost;
  const bool has_timed_out =
      candidate.is_accepted() &&
      candidate.get_answered_ping_time() >= candidate.get_response_time() + trial_timeout;
  return has_timed_out ? TrialOutcome::Lost : TrialOutcome::Undecided;
}

// Behind a queue, trial_timeout takes a long time to show, and duplicate frames lengthen the queue.
bool FailoverPolicy::is_redundant(const RelayConnection& candidate) const {
  const bool is_queued =
      candidate.get_round_trip_time() > candidate.get_min_round_trip_time() + max_jitter_margin;
  return candidate.is_accepted() && candidate.has_frame() && !stall_.has_newer_frames(candidate) &&
         (is_queued || candidate.is_last_frame_too_old());
}

bool FailoverPolicy::has_pending_trial(TimePoint now) const {
  return std::ranges::any_of(pool_.get_connections(), [&](const auto& connection) {
    // A new session in the home region may be faster than a trial in another.
    return is_trial_pending(now, *connection) &&
           (!pool_.get_primary() || connection->is_accepted() ||
            pool_.get_directory().is_in_home_region(connection->get_relay()));
  });
}

bool FailoverPolicy::is_trial_pending(TimePoint now, const RelayConnection& connection) const {
  return pool_.is_candidate(connection) && !connection.is_silent(now) &&
         !connection.is_relay_starting() &&
         (!connection.is_accepted() || !stall_.is_stalled() || stall_.has_newer_frames(connection));
}

bool FailoverPolicy::is_untried_since_resume(const RelayConnection& standby) const {
  return std::max(standby.get_open_time(), standby.get_activation_time()) <
         stall_.get_resume_time();
}

}  // namespace voxcast
