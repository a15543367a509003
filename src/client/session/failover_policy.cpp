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

// Relays that answer but have no fresh frames suggest a failure upstream or a saturated cluster.
// Handshakes from every viewer would not repair the one, and would sustain the other.
constexpr int min_healthy_relay_count = 2;
constexpr SearchRate slow_search_rate{.step_interval = 800ms};
constexpr int search_backoff_divisor = 7;
constexpr Duration max_search_step_interval = 4s;
// Each urgent search that the primary's return proves needless delays the next one.
constexpr Duration search_delay_step = 150ms;
constexpr Duration max_search_delay = 450ms;
constexpr Duration search_delay_decay_per_frame = 500us;  // One step in 10 s.

SearchRate apply_backoff(SearchRate rate, Duration stall_duration) {
  rate.step_interval = std::clamp(stall_duration / search_backoff_divisor, rate.step_interval,
                                  max_search_step_interval);
  return rate;
}

}  // namespace

FailoverPolicy::FailoverPolicy(const RelayPool& pool, const ViewerOptions& options)
    : pool_(pool), handover_(pool, options), load_(pool) {}

void FailoverPolicy::restart(TimePoint now) {
  monitor_.restart(now);
  end_stall();
}

void FailoverPolicy::add_primary_frame(TimePoint now, ClusterTime capture_time,
                                       const ClockEstimator& clock) {
  monitor_.add_frame(now, capture_time, clock);
  pool_.get_primary()->set_jitter_margin(monitor_.get_jitter_margin());
  if (now >= monitor_.get_overdue_time()) return;
  search_delay_ += was_primary_lost_ ? search_delay_step : -search_delay_decay_per_frame;
  search_delay_ = std::clamp(search_delay_, Duration{}, max_search_delay);
  end_stall();
}

void FailoverPolicy::end_stall() {
  stall_start_time_.reset();
  resume_time_.reset();
  was_primary_lost_ = false;
}

void FailoverPolicy::update_state(TimePoint now) {
  const RelayConnection& primary = *pool_.get_primary();
  const auto& connections = pool_.get_connections();
  // A candidate counts too, while its request is pending.
  const bool has_relay_with_media = std::ranges::any_of(connections, [&](const auto& connection) {
    return connection->get_pong_count() > 0 && connection->is_responsive(now) &&
           has_media(connection->get_status());
  });
  const bool was_silence_announced =
      std::exchange(is_silence_announced_, primary.reports_no_media(now) &&
                                               !primary.is_silent(now) && !has_relay_with_media);
  if (was_silence_announced && primary.is_silent(now)) {
    monitor_.set_overdue(now);
  } else if (is_silence_announced_ || was_silence_announced) {
    restart(now);
  }
  if (!stall_start_time_ && now >= monitor_.get_overdue_time()) stall_start_time_ = now;
  was_primary_lost_ |= is_stalled() && is_primary_lost(now);
  handover_.update_state(now);
}

RelayConnection* FailoverPolicy::select_candidate(TimePoint now) const {
  RelayConnection* best = pool_.select_connection(
      [&](const RelayConnection& standby) { return is_eligible(now, standby); },
      [&](const RelayConnection& standby) {
        // Standbys take turns within one stall.
        return std::tuple(std::max(standby.get_activation_time(), stall_start_time_.value_or(now)),
                          load_.get_rank(standby), standby.get_min_round_trip_time());
      });
  if (!best) return nullptr;
  const int pending_count = pool_.count_connections([&](const RelayConnection& connection) {
    return is_trial_pending(now, connection) && !best->is_nearer_than(connection);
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
  return is_stalled() ? is_failover_target(now, standby)
                      : handover_.should_start_trial(now, standby);
}

bool FailoverPolicy::is_failover_target(TimePoint now, const RelayConnection& standby) const {
  const RelayConnection& primary = *pool_.get_primary();
  // A new session would lose a round trip by joining as a standby first.
  if (!standby.is_accepted()) {
    return standby.needs_request() && (primary.is_silent(now) || resume_time_.has_value());
  }
  const TimePoint unqueued_pong_time =
      standby.get_answered_ping_time() + standby.get_min_round_trip_time();
  if (unqueued_pong_time < monitor_.get_overdue_time()) return false;
  // After an outage of the link, a healthy primary needs one frame interval to show itself.
  if (now < standby.get_recovery_time() + monitor_.get_frame_interval() * 3 / 2) return false;
  if (has_newer_frames(primary) && now < monitor_.get_overdue_time() + repair_timeout) return false;
  if (standby.reports_no_media(now) && is_primary_lost(now)) return true;
  return has_newer_frames(standby) && !is_equally_overloaded(now, standby);
}

bool FailoverPolicy::is_equally_overloaded(TimePoint now, const RelayConnection& standby) const {
  return load_.should_hold(standby, now - *stall_start_time_) && !is_primary_lost(now);
}

bool FailoverPolicy::should_probe(TimePoint now, const RelayConnection& connection) const {
  if (connection.is_active() && connection.is_silent(now)) return true;
  return pool_.get_primary() && is_stalled() && !is_equally_overloaded(now, connection);
}

TrialOutcome FailoverPolicy::evaluate_trial(TimePoint now, const RelayConnection& candidate) const {
  const RelayConnection* primary = pool_.get_primary();
  if (!primary) return candidate.is_accepted() ? TrialOutcome::Won : TrialOutcome::Undecided;

  // In a stall, the request may only be waiting in the queue of the access link.
  if (!is_stalled() && !candidate.is_responsive(now)) return TrialOutcome::Lost;
  if (candidate.get_relay().address == primary->get_relay().address) {
    // A relay closes a viewer's active session when it admits another.
    return candidate.is_accepted() ? TrialOutcome::Won : TrialOutcome::Undecided;
  }
  if (candidate.get_previous_capture_time() > primary->get_newest_capture_time()) {
    return TrialOutcome::Won;  // It is two frames ahead.
  }
  if (!is_stalled() && !handover_.is_improvement(candidate)) return TrialOutcome::Lost;
  const bool is_usable = candidate.has_frame() || candidate.reports_no_media(now);
  if (is_usable && !primary->is_responsive(now)) return TrialOutcome::Won;
  if (is_usable && !is_stalled()) {
    const Duration duration = handover_.get_trial_duration();
    return now >= candidate.get_response_time() + duration ? TrialOutcome::Won
                                                           : TrialOutcome::Undecided;
  }
  const bool has_timed_out =
      candidate.is_accepted() &&
      candidate.get_answered_ping_time() >= candidate.get_response_time() + trial_timeout;
  return has_timed_out ? TrialOutcome::Lost : TrialOutcome::Undecided;
}

bool FailoverPolicy::has_pending_trial(TimePoint now) const {
  return std::ranges::any_of(pool_.get_connections(), [&](const auto& connection) {
    return is_trial_pending(now, *connection);
  });
}

bool FailoverPolicy::is_trial_pending(TimePoint now, const RelayConnection& connection) const {
  return pool_.is_candidate(connection) && !connection.is_silent(now) &&
         (!connection.is_accepted() || !is_stalled() || has_newer_frames(connection));
}

// One frame more may be only a lost packet, or another encoder's timestamp for the same capture.
bool FailoverPolicy::has_newer_frames(const RelayConnection& connection) const {
  const RelayConnection* primary = pool_.get_primary();
  return !primary || connection.get_status().newest_capture_time >
                         primary->get_newest_capture_time() + monitor_.get_frame_interval() * 3 / 2;
}

bool FailoverPolicy::is_untried_since_resume(const RelayConnection& standby) const {
  return std::max(standby.get_open_time(), standby.get_activation_time()) < resume_time_;
}

bool FailoverPolicy::is_primary_lost(TimePoint now) const {
  const RelayConnection& primary = *pool_.get_primary();
  if (const auto timeout = load_.get_silence_timeout()) {
    return now >= primary.get_receive_time() + *timeout;
  }
  return primary.get_status().is_isolated || primary.is_silent(now - search_delay_);
}

std::optional<SearchRate> FailoverPolicy::select_search_rate(TimePoint now) const {
  if (!stall_start_time_ || has_pending_trial(now)) return std::nullopt;
  const Duration stall_duration = now - *stall_start_time_;
  const auto is_answering = [&](const RelayConnection& connection) {
    return connection.get_receive_time() >= *stall_start_time_ && !connection.is_silent(now);
  };
  const int healthy_count = pool_.count_connections([&](const RelayConnection& connection) {
    return is_answering(connection) && connection.is_accepted() &&
           !connection.get_status().is_isolated;
  });
  if (!is_primary_lost(now) || healthy_count >= min_healthy_relay_count) {
    if (stall_duration < slow_search_rate.step_interval) return std::nullopt;
    return apply_backoff(slow_search_rate, stall_duration);
  }
  // Unlike dead relays, those that are isolated, full or starting pay for each handshake.
  return pool_.count_connections(is_answering) > 0
             ? apply_backoff(urgent_search_rate, stall_duration)
             : urgent_search_rate;
}

}  // namespace voxcast
