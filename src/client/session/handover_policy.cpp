#include "client/session/handover_policy.h"

#include <algorithm>

#include "client/session/load_policy.h"
#include "core/random.h"

namespace voxcast {
namespace {

// Viewers leave a working primary one by one, so that the rest can stay once it has recovered.
constexpr double min_handover_delay_s = 0.2;
constexpr double max_handover_delay_s = 2;
// After a session has been active, it is no handover target for this long.
constexpr Duration handover_retry_interval = 4s;
// The viewers that leave an overloaded relay may overload the next one. They keep both for as long
// as that takes to show.
constexpr Duration overload_trial_duration = 800ms;

}  // namespace

HandoverPolicy::HandoverPolicy(const RelayPool& pool, const ViewerOptions& options)
    : pool_(pool),
      handover_delay_(from_seconds(Random(options.seed)
                                       .derive_stream("handover")
                                       .draw_uniform(min_handover_delay_s, max_handover_delay_s))) {
}

void HandoverPolicy::update_state(TimePoint now) {
  if (std::ranges::none_of(pool_.get_connections(),
                           [&](const auto& standby) { return is_target(now, *standby); })) {
    handover_time_.reset();
  } else if (!handover_time_) {
    handover_time_ = now + handover_delay_;
  }
}

bool HandoverPolicy::should_start_trial(TimePoint now, const RelayConnection& standby) const {
  return is_target(now, standby) &&
         (is_urgent(standby) || now >= handover_time_.value_or(no_timeout));
}

bool HandoverPolicy::is_urgent(const RelayConnection& standby) const {
  const RelayConnection& primary = *pool_.get_primary();
  return primary.get_status().is_draining || has_lower_load(standby, primary);
}

bool HandoverPolicy::is_target(TimePoint now, const RelayConnection& standby) const {
  const RelayConnection& primary = *pool_.get_primary();
  if (!standby.is_accepted() || standby.is_active()) return false;
  if (is_urgent(standby)) return true;
  // Only a stall makes a viewer leave an overloaded relay for a farther one.
  if (primary.get_status().is_overloaded && primary.is_nearer_than(standby)) return false;
  const bool was_recently_active = standby.get_activation_time() != TimePoint::min() &&
                                   now < standby.get_request_time() + handover_retry_interval;
  return !was_recently_active && is_improvement(standby);
}

bool HandoverPolicy::is_improvement(const RelayConnection& session) const {
  const RelayConnection& primary = *pool_.get_primary();
  if (primary.get_status().is_draining || primary.is_unreachable(session)) return true;
  // The primary's next announcement asks other viewers to move, which must not end this trial.
  if (primary.get_load() && session.is_active()) {
    return session.get_load().value_or(EgressLoad{}).arrival_percent <=
           primary.get_load()->arrival_percent;
  }
  if (session.get_status().is_overloaded || session.get_load()) return false;
  if (session.get_kind() != primary.get_kind()) {
    return session.get_kind() == TransportKind::Datagram;
  }
  return primary.get_status().is_overloaded || session.is_nearer_than(primary);
}

Duration HandoverPolicy::get_trial_duration() const {
  const RelayConnection& primary = *pool_.get_primary();
  return primary.get_status().is_overloaded && !primary.get_load() ? overload_trial_duration : 0ms;
}

}  // namespace voxcast
