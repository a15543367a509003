#include "client/session/source_search.h"

#include <algorithm>
#include <utility>

#include "client/session/admission_tracker.h"

namespace voxcast {
namespace {

// Outlasts an encoder's failover, which would otherwise make the whole audience search.
constexpr Duration start_delay = 350ms;
constexpr int on_air_step_width = 6;
constexpr int off_air_step_width = 2;
// A handshake, a request and the first status with frames. If they queue in the uplink, an earlier
// step would only delay them.
constexpr int round_trips_per_step = 4;
constexpr Duration retry_start_delay = 2s;      // Leaves the uplink to the first attempts.
constexpr Duration min_retry_interval = 500ms;  // For one relay.
constexpr Duration hint_interval = 100ms;
// After this time without frames, the show has probably stopped.
constexpr Duration urgent_hint_duration = 2s;
constexpr Duration idle_hint_interval = 500ms;
// A relay that has failed is named in every answer.
constexpr Duration hinted_retry_interval = 2s;

}  // namespace

TimePoint SourceSearch::open_due_sessions(TimePoint now, TimePoint other_step_time) {
  const std::optional<TimePoint> loss_time = ranker_.get_source_loss_time();
  if (!loss_time || ranker_.is_source_known()) return no_timeout;
  if (std::exchange(start_time_, *loss_time) != *loss_time) {
    step_time_ = TimePoint::min();
    attempt_count_ = 0;
    has_queued_ = false;
  }
  if (attempt_count_ >= max_attempt_count) return no_timeout;

  const RelaySession& primary = *pool_.get_primary();
  const Duration min_interval =
      primary.get_status().is_media_allowed ? search_step_interval : stall_step_interval;
  const Duration round_trip_time = primary.get_detector().get_min_round_trip_time();
  const Duration queued_interval = std::max(min_interval, round_trips_per_step * round_trip_time);
  // By then, a ping has shown whether the last step's second flights caused a queue.
  const Duration interval = std::max(min_interval, 2 * round_trip_time + idle_source_ping_interval);
  // Such a queue drains between the flights of the handshakes, and returns with the next.
  has_queued_ |= pool_.link.last_queue_delay > pool_.link.jitter_margin || !primary.is_alive(now);
  const TimePoint due_time = std::max({start_time_ + start_delay, other_step_time + queued_interval,
                                       dialer_.get_token_time(now),
                                       step_time_ + (has_queued_ ? queued_interval : interval)});
  if (now < due_time) return due_time;

  const DialRequest request{primary.get_kind(), get_step_width()};
  const auto is_untried = [&](const KnownRelay& relay) {
    return relay.attempt_times[static_cast<std::size_t>(request.kind)] < start_time_ &&
           !has_session(relay);
  };
  const auto is_in_new_region = [&](const KnownRelay& relay) {
    return is_untried(relay) && pool_.count_sessions([&](const RelaySession& session) {
      return session.relay.region_index == relay.region_index;
    }) == 0;
  };
  attempt_count_ += dialer_.open_sessions(now, request, is_in_new_region, is_untried);
  step_time_ = now;
  return now + interval;
}

TimePoint SourceSearch::retry_failed_relays(TimePoint now) {
  const std::optional<TimePoint> loss_time = ranker_.get_source_loss_time();
  if (!loss_time || ranker_.is_source_known()) return no_timeout;
  next_retry_time_ = std::max(next_retry_time_, *loss_time + retry_start_delay);
  if (now < next_retry_time_) return next_retry_time_;

  const TransportKind kind = pool_.get_primary()->get_kind();
  dialer_.open_sessions(
      now,
      {.kind = kind,
       .count = get_step_width() - dialer_.count_pending_handshakes(kind),
       .retry_interval = min_retry_interval,
       .uses_budget = false},
      [&](const KnownRelay& relay) { return relay.needs_retry && !has_session(relay); });
  next_retry_time_ = now + search_step_interval;
  return next_retry_time_;
}

TimePoint SourceSearch::request_hints(TimePoint now) {
  const std::optional<TimePoint> loss_time = ranker_.get_source_loss_time();
  const RelaySession& primary = *pool_.get_primary();
  // The directory may lack the relay that has sent it.
  if (!loss_time || ranker_.is_source_known() || !primary.get_status().is_media_allowed ||
      pool_.directory.count_relays() + 1 < min_census_relay_count) {
    return no_timeout;
  }
  next_hint_time_ = std::max(next_hint_time_, *loss_time + start_delay);
  if (now < next_hint_time_) return next_hint_time_;
  pool_.send_message(primary, SourceHintRequest{});
  const bool is_urgent = now < *loss_time + urgent_hint_duration && !pool_.link.is_congested();
  return next_hint_time_ = now + (is_urgent ? hint_interval : idle_hint_interval);
}

void SourceSearch::handle_hints(TimePoint now, const SourceHints& hints) {
  const RelaySession* primary = pool_.get_primary();
  if (!primary || !ranker_.get_source_loss_time() || ranker_.is_source_known()) return;
  const TransportKind kind = primary->get_kind();
  // The random search continues, since the hints may all name relays that have failed.
  int free_count =
      std::min(get_step_width(), 2 * get_step_width() - dialer_.count_pending_handshakes(kind));
  for (const RelayContact& contact : hints.relays) {
    if (free_count <= 0) return;
    const KnownRelay* hinted = pool_.directory.add_contact(contact);
    if (!hinted || has_session(*hinted) ||
        dialer_.open_sessions(now, {.kind = kind, .retry_interval = hinted_retry_interval},
                              [&](const KnownRelay& relay) { return &relay == hinted; }) == 0) {
      continue;
    }
    next_hint_time_ = std::max(next_hint_time_, now + search_step_interval);
    --free_count;
  }
}

int SourceSearch::get_step_width() const {
  return pool_.get_primary()->get_status().is_media_allowed ? on_air_step_width
                                                            : off_air_step_width;
}

bool SourceSearch::has_session(const KnownRelay& relay) const {
  return pool_.count_sessions([&](const RelaySession& session) {
    return session.relay.is_same_relay(relay) && !session.is_port_probe;
  }) > 0;
}

}  // namespace voxcast
