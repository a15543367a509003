#include "client/session/relay_selector.h"

#include <algorithm>

#include "client/session/ping_schedule.h"

namespace voxcast {
namespace {

// A timer that fires this late shows that the viewer was suspended.
constexpr Duration suspension_threshold = 1s;

}  // namespace

RelaySelector::RelaySelector(Transport& transport, const ViewerOptions& options,
                             const PlayoutBuffer& playout, ViewerStatistics& statistics)
    : pool_(transport, options),
      load_(pool_),
      stall_(pool_, load_),
      handover_(pool_, options),
      policy_(pool_, stall_, load_, handover_),
      search_(pool_, stall_, options),
      standbys_(pool_, options),
      admission_(options, statistics),
      requester_(pool_, stall_, search_, standbys_, admission_, options, playout, statistics),
      statistics_(statistics) {}

void RelaySelector::handle_frame(TimePoint now, const RelayConnection& connection,
                                 const ViewerClock& clock) {
  if (&connection != get_primary()) return update_sessions(now);
  const bool was_stalled = stall_.is_stalled();
  stall_.add_primary_frame(now, connection.get_newest_capture_time(), clock);
  if (was_stalled && !stall_.is_stalled()) update_sessions(now);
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
    handover_.update_state(now);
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
  stall_.update_state(now);
  if (!stall_.is_stalled() || now - suspension_threshold <= next_update_time_) return;
  // Relays may have failed, restarted or expired the sessions while the viewer was suspended.
  for (const auto& connection : pool_.get_connections()) connection->handle_resume(now);
  stall_.handle_resume(now);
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
      requester_.send_request(now, *connection, SessionRole::Standby);
    }
  }
  while (RelayConnection* candidate = policy_.select_candidate(now)) {
    requester_.send_request(now, *candidate, SessionRole::Active);
  }
  for (const auto& connection : pool_.get_connections()) {
    if (!connection->needs_request() || now < connection->get_retry_time()) continue;
    requester_.send_request(now, *connection, SessionRole::Standby);
  }
}

void RelaySelector::promote_candidate(TimePoint now, RelayConnection& candidate) {
  if (now != statistics_.admission_time) ++statistics_.failover_count;
  if (get_primary()) requester_.send_request(now, *get_primary(), SessionRole::Standby);
  pool_.set_primary(&candidate);
  stall_.restart(now);
}

// Opens and closes connections. Returns when the next step of a search is due.
TimePoint RelaySelector::update_connections(TimePoint now) {
  if (get_primary() && !stall_.is_stalled()) {
    admission_.clear_refusal();
    search_.end_search();
    standbys_.close_surplus_standbys(now);
  }
  if (get_primary()) standbys_.replace_failed_standbys(now);
  if (policy_.has_pending_trial(now)) return no_timeout;
  return search_.open_due_connections(now, statistics_.admission_time.has_value());
}

TimePoint RelaySelector::send_due_messages(TimePoint now) {
  TimePoint next_send_time = no_timeout;
  for (const auto& connection : pool_.get_connections()) {
    const PingIntervals intervals =
        policy_.should_probe(now, *connection)
            ? get_probe_intervals(now, *connection,
                                  stall_.get_stall_start_time().value_or(TimePoint::min()))
            : get_keepalive_intervals(*connection);
    next_send_time = std::min(next_send_time, connection->send_due_messages(now, intervals));
  }
  return next_send_time;
}

TimePoint RelaySelector::get_next_timeout() const {
  return std::min(next_update_time_, get_primary() ? stall_.get_next_timeout() : no_timeout);
}

}  // namespace voxcast
