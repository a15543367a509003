#include "client/session/source_search.h"

#include <utility>

#include "client/session/admission_tracker.h"

namespace voxcast {
namespace {

// Outlasts an encoder's failover, which would otherwise make the whole audience search.
constexpr Duration start_delay = 350ms;
// The steps that can end a freeze within the 2 s of P3. Later ones are smaller and less frequent,
// since every viewer searches when the show has stopped.
constexpr int fast_step_count = 4;
constexpr int fast_step_width = 6;
constexpr int slow_step_width = 2;

}  // namespace

TimePoint SourceSearch::open_due_sessions(TimePoint now) {
  const std::optional<TimePoint> loss_time = ranker_.get_source_loss_time();
  if (!loss_time || ranker_.is_source_known()) return no_timeout;
  if (std::exchange(start_time_, *loss_time) != *loss_time) {
    next_step_time_ = start_time_ + start_delay;
    step_count_ = 0;
  }
  if (now < next_step_time_) return next_step_time_;

  const bool is_on_air = pool_.get_primary()->get_status().is_media_allowed;
  const bool is_fast = is_on_air && step_count_++ < fast_step_count;
  const TransportKind kind = pool_.get_primary()->get_kind();
  for (int count = is_fast ? fast_step_width : slow_step_width; count > 0; --count) {
    if (KnownRelay* relay = select_relay(now, kind)) pool_.open_session(now, *relay, kind);
  }
  next_step_time_ = now + (is_fast ? search_step_interval : stall_step_interval);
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
