#include "client/session/slow_relay_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace voxcast {
namespace {

// Exceeds the difference between two depths of the tree, and between two relays that seldom stall.
constexpr Duration max_excess_age = 15ms;
// The shortest outlasts one incident's effect on a report, and the age of a standby's report.
constexpr double min_slow_seconds = 6, max_slow_seconds = 12;
constexpr int max_backoff_factor = 32;
constexpr Duration backoff_lifetime = 600s;

}  // namespace

SlowRelayDetector::SlowRelayDetector(Random random)
    : min_slow_duration_(
          from_seconds(std::lerp(min_slow_seconds, max_slow_seconds, random.draw_uniform()))) {}

void SlowRelayDetector::update_sessions(TimePoint now, SessionPool& pool) {
  if (now < next_update_time_) return;
  next_update_time_ =
      std::max(next_update_time_, now - primary_ping_interval / 2) + primary_ping_interval;
  if (now >= backoff_end_time_) backoff_factor_ = 1;
  const auto get_age = [now](const RelaySession& session) {
    return session.is_alive(now) ? session.get_status().delivery_age : 0us;
  };
  for (const auto& session : pool.get_sessions()) {
    if (get_age(*session) == 0us) continue;
    const bool is_behind = pool.count_sessions([&](const RelaySession& other) {
      return other.relay.region_index == session->relay.region_index && get_age(other) != 0us &&
             get_age(other) + max_excess_age < get_age(*session);
    }) > 0;
    const bool is_primary = session->get_state() == SessionState::Primary;
    const Duration limit = min_slow_duration_ * (is_primary ? backoff_factor_ : 1);
    // The reports vary, so one that is not behind only cancels one that is.
    session->slow_duration = std::clamp(
        session->slow_duration + (is_behind ? 1 : -1) * primary_ping_interval, 0us, limit);
    if (session->slow_duration == 0us) session->is_slow = false;
    if (session->slow_duration < limit || std::exchange(session->is_slow, true) || !is_primary)
      continue;
    backoff_factor_ = std::min(2 * backoff_factor_, max_backoff_factor);
    backoff_end_time_ = now + backoff_lifetime;
  }
}

}  // namespace voxcast
