#include "client/session/stall_detector.h"

#include <algorithm>

namespace voxcast {
namespace {

// Each urgent search that the primary's return proves needless delays the next one.
constexpr Duration search_delay_step = 150ms;
constexpr Duration max_search_delay = 450ms;
constexpr Duration search_delay_decay_per_frame = 500us;  // One step in 10 s.

}  // namespace

void StallDetector::restart(TimePoint now) {
  monitor_.restart(now);
  end_stall();
}

void StallDetector::add_primary_frame(TimePoint now, ClusterTime capture_time,
                                      const ViewerClock& clock) {
  monitor_.add_frame(now, capture_time, clock);
  pool_.get_primary()->set_jitter_margin(monitor_.get_jitter_margin());
  if (now >= monitor_.get_overdue_time()) return;
  search_delay_ += was_primary_lost_ ? search_delay_step : -search_delay_decay_per_frame;
  search_delay_ = std::clamp(search_delay_, Duration{}, max_search_delay);
  end_stall();
}

void StallDetector::end_stall() {
  stall_start_time_.reset();
  resume_time_.reset();
  was_primary_lost_ = false;
}

void StallDetector::update_state(TimePoint now) {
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
}

// One frame more may be only a lost packet, or another encoder's timestamp for the same capture.
bool StallDetector::has_newer_frames(const RelayConnection& connection) const {
  const RelayConnection* primary = pool_.get_primary();
  return !primary || connection.get_status().newest_capture_time >
                         primary->get_newest_capture_time() + monitor_.get_frame_interval() * 3 / 2;
}

bool StallDetector::is_primary_lost(TimePoint now) const {
  const RelayConnection& primary = *pool_.get_primary();
  if (const auto timeout = load_.get_silence_timeout()) {
    return now >= primary.get_receive_time() + *timeout;
  }
  return primary.get_status().is_isolated || primary.is_silent(now - search_delay_);
}

}  // namespace voxcast
