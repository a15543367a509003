#include "client/session/source_search.h"

#include <utility>

#include "client/session/admission_tracker.h"

namespace voxcast {
namespace {

// Outlasts an encoder's failover, which would otherwise make the whole audience search.
constexpr Duration start_delay = 350ms;
constexpr int on_air_step_width = 6;
constexpr int off_air_step_width = 2;
// A handshake, a request and the first status with frames. An earlier step would only delay them.
constexpr int round_trips_per_step = 4;

}  // namespace

TimePoint SourceSearch::open_due_sessions(TimePoint now, TimePoint other_step_time) {
  const std::optional<TimePoint> loss_time = ranker_.get_source_loss_time();
  if (!loss_time || ranker_.is_source_known()) return no_timeout;
  if (std::exchange(start_time_, *loss_time) != *loss_time) {
    next_step_time_ = start_time_ + start_delay;
    attempt_count_ = 0;
  }
  if (attempt_count_ >= max_attempt_count) return no_timeout;

  const RelaySession& primary = *pool_.get_primary();
  const bool is_on_air = primary.get_status().is_media_allowed;
  const Duration interval =
      std::max(is_on_air ? search_step_interval : stall_step_interval,
               round_trips_per_step * primary.get_detector().get_min_round_trip_time());
  next_step_time_ = std::max(next_step_time_, other_step_time + interval);
  if (now < next_step_time_) return next_step_time_;

  const int width = pool_.link.is_congested() ? 1
                    : is_on_air               ? on_air_step_width
                                              : off_air_step_width;
  attempt_count_ += width;
  const TransportKind kind = primary.get_kind();
  for (int count = width; count > 0; --count) {
    if (KnownRelay* relay = select_relay(now, kind)) pool_.open_session(now, *relay, kind);
  }
  next_step_time_ = now + interval;
  return next_step_time_;
}

KnownRelay* SourceSearch::select_relay(TimePoint now, TransportKind kind) {
  for (const bool requires_new_region : {true, false}) {
    KnownRelay* relay = pool_.directory.select_relay(now, kind, [&](const KnownRelay& known) {
      const auto is_equivalent = [&](const RelaySession& session) {
        return session.relay.is_same_relay(known) ||
               (requires_new_region && session.relay.region_index == known.region_index);
      };
      return known.attempt_times[static_cast<std::size_t>(kind)] < start_time_ &&
             pool_.count_sessions(is_equivalent) == 0;
    });
    if (relay) return relay;
  }
  return nullptr;
}

}  // namespace voxcast
