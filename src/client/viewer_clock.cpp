#include "client/viewer_clock.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration source_timeout = 100ms;
// Until a frame has a bound, the rigs' clocks are expected to lead the relay's by at least this.
constexpr Duration min_predicted_rig_clock_lead = 14ms;
constexpr std::size_t max_frame_count = 256;  // max_frame_age at 120 fps, from several relays.

}  // namespace

void ViewerClock::add_sample(TimePoint now, ConnectionId session, const ClockSample& sample) {
  if (sample.request_send_time > now || sample.error_bound < 0us) return;
  RelayClock& relay = relay_clocks_[session];
  if (sample.request_send_time < relay.sample.request_send_time) return;
  relay.sample = sample;
  relay.sample_time = now;
  if (!relay.monotonic_clock.add_monotonic_sample(now, sample.request_send_time,
                                                  sample.monotonic_time)) {
    encoder_offsets_.clear_bounds();
    utc_offset_.reset();
  }
  add_utc_offset(now, relay);
  if (!has_estimate()) source_ = session;
  if (session == source_) estimator_.add_sample(now, sample);
}

void ViewerClock::record_media(TimePoint now, ConnectionId session, bool is_primary,
                               const ReceivedMedia& media) {
  if (is_primary || now >= source_expiry_time_) select_source(session);
  if (session == source_) source_expiry_time_ = now + source_timeout;
  for (const ReceivedLayer& layer : media.layers) {
    if (layer.capture_bound) add_frame(now, session, layer.frame_id, *layer.capture_bound);
  }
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

Duration ViewerClock::get_excluded_request_delay(ConnectionId session) const {
  const auto entry = relay_clocks_.find(session);
  if (entry == relay_clocks_.end()) return 0us;
  const RelayClock& relay = entry->second;
  const TimePoint time = relay.sample_time;
  return relay.monotonic_clock.get_max_offset(time) - compute_relay_offset(time, relay).max;
}

Duration ViewerClock::get_frame_error(TimePoint now, const FrameId& frame_id) const {
  const auto frame = std::ranges::find(frames_, frame_id, &ReceivedFrame::frame_id);
  if (frame == frames_.end()) return max_frame_age;
  return compute_error(now, *frame).value_or(max_frame_age);
}

Duration ViewerClock::get_error_bound(TimePoint now) const {
  const std::optional<Duration> error =
      source_frame_ ? compute_error(now, *source_frame_) : std::nullopt;
  return error ? *error : predict_error(now);
}

void ViewerClock::add_utc_offset(TimePoint now, const RelayClock& relay) {
  if (!relay.sample.utc_offset) return;
  const OffsetRange range =
      relay.sample.utc_offset->add_drift(now - relay.sample.request_send_time) +
      relay.monotonic_clock.get_offset_range(now);
  utc_offset_ = {narrow_offset(range, extrapolate_range(utc_offset_, now)), now};
}

OffsetRange ViewerClock::compute_relay_offset(TimePoint now, const RelayClock& relay) const {
  const OffsetRange by_round_trips = relay.monotonic_clock.get_offset_range(now);
  if (!utc_offset_ || !relay.sample.utc_offset) return by_round_trips;
  return narrow_offset(
      by_round_trips, *extrapolate_range(utc_offset_, now) -
                          relay.sample.utc_offset->add_drift(now - relay.sample.request_send_time));
}

void ViewerClock::add_frame(TimePoint now, ConnectionId session, const FrameId& frame_id,
                            const CaptureBound& bound) {
  const ReceivedFrame frame{frame_id, bound.earliest_capture_time, now};
  if (const auto relay = relay_clocks_.find(session); relay != relay_clocks_.end())
    encoder_offsets_.add_bound(now, frame_id.stream_id, session, bound,
                               compute_relay_offset(now, relay->second));
  if (session == source_) source_frame_ = frame;
  while (frames_.size() == max_frame_count ||
         (!frames_.empty() && now - frames_.front().arrival_time > max_frame_age)) {
    frames_.erase(frames_.begin());
  }
  frames_.push_back(frame);
}

std::optional<Duration> ViewerClock::compute_error(TimePoint now,
                                                   const ReceivedFrame& frame) const {
  const auto offset = encoder_offsets_.find_max_offset(now, frame.frame_id.stream_id);
  if (!offset) return std::nullopt;
  const TimePoint earliest_time = frame.earliest_capture_time - *offset;
  return std::max(get_local_time(frame.frame_id.capture_time) - earliest_time, 0us);
}

Duration ViewerClock::predict_error(TimePoint now) const {
  return estimator_.get_error_bound(now) +
         std::max(get_relay_error(source_), min_predicted_rig_clock_lead);
}

void ViewerClock::select_source(ConnectionId session) {
  if (session == source_) return;
  const auto entry = relay_clocks_.find(session);
  if (entry == relay_clocks_.end()) return;
  source_ = session;
  source_expiry_time_ = TimePoint::min();
  estimator_.change_source(entry->second.sample_time, entry->second.sample);
}

}  // namespace voxcast
