#include "client/viewer_clock.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

constexpr Duration source_timeout = 100ms;

// True if sample, which arrived at now, is later than max_capture_offset allows.
bool has_stepped(TimePoint now, const ClockSample& sample, Duration max_capture_offset) {
  return sample.cluster_time.time_since_epoch() + sample.error_bound - now.time_since_epoch() >
         max_capture_offset;
}

}  // namespace

Duration ViewerClock::RelayClock::get_max_capture_offset(TimePoint now) const {
  return max_capture_offset + ClockEstimator::compute_max_drift(now - sample_time);
}

// A lower error does not lower the bound of earlier samples: the relay's clock may have advanced.
void ViewerClock::RelayClock::set_error(Duration error_bound) {
  max_capture_offset += std::max(error_bound - std::exchange(sample.error_bound, error_bound), 0us);
}

void ViewerClock::add_sample(TimePoint now, ConnectionId session, const ClockSample& sample) {
  if (sample.request_send_time > now || sample.error_bound < 0us) return;
  Duration max_offset = sample.cluster_time.time_since_epoch() + sample.error_bound -
                        sample.request_send_time.time_since_epoch();
  if (const auto entry = relay_clocks_.find(session); entry != relay_clocks_.end()) {
    RelayClock& previous = entry->second;
    if (sample.request_send_time < previous.sample.request_send_time) return;
    previous.set_error(sample.error_bound);
    const Duration previous_offset = previous.get_max_capture_offset(now);
    if (!has_stepped(now, sample, previous_offset))
      max_offset = std::min(max_offset, previous_offset);
  }
  relay_clocks_[session] = {sample, now, max_offset};
  if (!has_estimate()) source_ = session;
  if (session == source_) estimator_.add_sample(now, sample);
}

void ViewerClock::set_relay_error(ConnectionId session, Duration error_bound) {
  const auto entry = relay_clocks_.find(session);
  if (entry != relay_clocks_.end() && error_bound >= 0us) entry->second.set_error(error_bound);
}

void ViewerClock::record_media(TimePoint now, ConnectionId session, bool is_primary) {
  if (is_primary || now >= source_expiry_time_) select_source(session);
  if (session == source_) source_expiry_time_ = now + source_timeout;
}

void ViewerClock::select_idle_source(TimePoint now, ConnectionId session) {
  if (now >= source_expiry_time_) select_source(session);
}

void ViewerClock::remove_sessions_if(const std::function<bool(ConnectionId)>& is_closed) {
  std::erase_if(relay_clocks_, [&](const auto& entry) {
    return entry.first != source_ && is_closed(entry.first);
  });
}

Duration ViewerClock::get_relay_error(ConnectionId session) const {
  const auto entry = relay_clocks_.find(session);
  return entry == relay_clocks_.end() ? 0us : entry->second.sample.error_bound;
}

Duration ViewerClock::get_error_bound(TimePoint now) const {
  const Duration offset = get_cluster_time(now).time_since_epoch() - now.time_since_epoch();
  return std::max(relay_clocks_.at(source_).get_max_capture_offset(now) - offset, 0us);
}

void ViewerClock::select_source(ConnectionId session) {
  if (session == source_) return;
  const auto entry = relay_clocks_.find(session);
  if (entry == relay_clocks_.end()) return;
  // The bound of a relay that has sent this stage still holds, and the uplink may now have a queue.
  RelayClock& next = entry->second;
  const Duration offset = relay_clocks_.at(source_).get_max_capture_offset(next.sample_time);
  if (source_expiry_time_ != TimePoint::min() &&
      !has_stepped(next.sample_time, next.sample, offset)) {
    next.max_capture_offset = std::min(next.max_capture_offset, offset);
  }
  source_ = session;
  source_expiry_time_ = TimePoint::min();
  estimator_.change_source(next.sample_time, next.sample);
}

}  // namespace voxcast
