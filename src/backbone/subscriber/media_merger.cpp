#include "backbone/subscriber/media_merger.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "delivery/frame_store.h"

namespace voxcast {
namespace {

// A copy from the active path's own stream displaces nothing unless that path is changing stream,
// so it waits only for the usual difference between two paths.
constexpr Duration same_stream_hold_duration = 10ms;
// A frame that the active path skipped is filled in from another stream once a repair is unlikely.
constexpr Duration other_stream_hold_duration = 200ms;
// The subscriber rejects anything older than max_backbone_age, so no duplicate outlives its record.
constexpr Duration record_lifetime = max_backbone_age + 100ms;
// The tolerated lag follows the peaks of the actual one. Each increase is a gap between two frames.
constexpr Duration max_tolerated_lag = 100ms, max_lag_increase = 30ms, lag_decrease = 100us;
// The tolerated silence follows the peaks of those that ended by themselves. Stalls are
// heavy-tailed.
constexpr int silence_factor = 3;
constexpr Duration silence_decrease = 20us;

}  // namespace

Duration MediaMerger::add_layer(TimePoint now, const SharedLayer& layer, bool is_active_path) {
  auto& [capture_time, frame] = *find_or_add_frame(now, layer->frame_id.capture_time);
  if (is_active_path && capture_time > newest_active_id_.capture_time) {
    newest_active_id_ = {layer->frame_id.stream_id, capture_time};
  }
  const Duration lag = now - frame.arrival_time;
  if (is_active_path && layer->layer_index == 0 && lag <= max_tolerated_lag) {
    tolerated_lag_ += std::clamp(2 * lag - tolerated_lag_, -lag_decrease, max_lag_increase);
    tolerated_lag_ = std::clamp(tolerated_lag_, overdue_delay, max_tolerated_lag);
  }
  if (frame.chosen_id) {
    release_layer(now, frame, layer);
  } else {
    // Fine layers wait for their base: if that is never repaired, another stream can fill in.
    frame.held_layers.push_back(layer);
    if (is_active_path && layer->layer_index == 0) choose_stream(now, frame, layer->frame_id);
  }
  update_timeout();
  return lag;
}

void MediaMerger::add_audio(TimePoint now, const AudioPacket& packet) {
  if (!released_audio_.emplace(packet.capture_time, packet.source_id).second) return;
  released_audio_.erase(released_audio_.begin(),
                        released_audio_.lower_bound({packet.capture_time - record_lifetime, 0}));
  callbacks_.handle_audio(now, packet);
}

std::optional<int> MediaMerger::count_prefix_layers(const FrameId& frame_id) const {
  const auto match = frames_.lower_bound(frame_id.capture_time - capture_time_tolerance_);
  if (match == frames_.end() || match->first > frame_id.capture_time + capture_time_tolerance_)
    return std::nullopt;
  const Frame& frame = match->second;
  if (frame.chosen_id ? frame.chosen_id != frame_id
                      : frame_id.stream_id != newest_active_id_.stream_id) {
    return std::nullopt;
  }
  std::bitset<max_layer_count> has_layer = frame.is_released;
  for (const SharedLayer& layer : frame.held_layers) {
    if (layer->frame_id == frame_id) has_layer[layer->layer_index] = true;
  }
  return std::countr_one(has_layer.to_ulong());
}

bool MediaMerger::is_active_path_overdue(TimePoint now) const { return now >= get_overdue_time(); }

void MediaMerger::tolerate_lag_until(TimePoint end_time) {
  if (tolerance_end_time_ > end_time - max_tolerated_lag) {
    const Duration silence = end_time - tolerance_end_time_ - audio_packet_duration;
    tolerated_silence_ =
        std::clamp(std::max(silence_factor * silence, tolerated_silence_ - silence_decrease), 0us,
                   max_tolerated_lag);
  }
  tolerance_end_time_ = end_time;
  update_timeout();
}

void MediaMerger::release_overdue_frames(TimePoint now) {
  while (is_active_path_overdue(now)) release_first_missing_frame(now);
}

void MediaMerger::handle_path_change(TimePoint now) {
  tolerance_end_time_ = TimePoint::min();
  while (get_overdue_time() != no_timeout) release_first_missing_frame(now);
}

void MediaMerger::release_first_missing_frame(TimePoint now) {
  auto& [capture_time, frame] = *frames_.upper_bound(newest_active_id_.capture_time);
  if (const auto held_id = find_held_base(frame)) choose_stream(now, frame, *held_id);
  if (frame.chosen_id) newest_active_id_.stream_id = frame.chosen_id->stream_id;
  newest_active_id_.capture_time = capture_time;
  update_timeout();
}

void MediaMerger::handle_timeout(TimePoint now) {
  for (auto& [capture_time, frame] : frames_) {
    if (now >= get_release_time(frame)) choose_stream(now, frame, *find_held_base(frame));
  }
  update_timeout();
}

MediaMerger::FrameMap::iterator MediaMerger::find_or_add_frame(TimePoint now,
                                                               ClusterTime capture_time) {
  const auto match = frames_.lower_bound(capture_time - capture_time_tolerance_);
  if (match != frames_.end() && match->first <= capture_time + capture_time_tolerance_)
    return match;
  frames_.erase(frames_.begin(), frames_.lower_bound(capture_time - record_lifetime));
  return frames_.emplace(capture_time, Frame{.arrival_time = now}).first;
}

// Prefers the active path's stream.
std::optional<FrameId> MediaMerger::find_held_base(const Frame& frame) const {
  std::optional<FrameId> best_id;
  for (const SharedLayer& layer : frame.held_layers) {
    if (layer->layer_index != 0) continue;
    if (!best_id || layer->frame_id.stream_id == newest_active_id_.stream_id) {
      best_id = layer->frame_id;
    }
  }
  return best_id;
}

TimePoint MediaMerger::get_release_time(const Frame& frame) const {
  const std::optional<FrameId> held_id = find_held_base(frame);
  if (!held_id) return no_timeout;
  const bool is_same_stream = held_id->stream_id == newest_active_id_.stream_id;
  return frame.arrival_time +
         (is_same_stream ? same_stream_hold_duration : other_stream_hold_duration);
}

TimePoint MediaMerger::get_overdue_time() const {
  const auto missing = frames_.upper_bound(newest_active_id_.capture_time);
  if (missing == frames_.end()) return no_timeout;
  const TimePoint arrival_time = missing->second.arrival_time;
  return std::clamp(tolerance_end_time_ + tolerated_silence_, arrival_time + overdue_delay,
                    arrival_time + tolerated_lag_);
}

void MediaMerger::choose_stream(TimePoint now, Frame& frame, FrameId frame_id) {
  frame.chosen_id = frame_id;
  std::vector<SharedLayer> layers = std::exchange(frame.held_layers, {});
  std::ranges::sort(layers, {}, &EncodedLayer::layer_index);
  for (const SharedLayer& layer : layers) release_layer(now, frame, layer);
}

void MediaMerger::release_layer(TimePoint now, Frame& frame, const SharedLayer& layer) {
  if (layer->frame_id != frame.chosen_id || frame.is_released[layer->layer_index]) return;
  frame.is_released[layer->layer_index] = true;
  callbacks_.handle_layer(now, layer);
}

void MediaMerger::update_timeout() {
  next_timeout_ = get_overdue_time();
  for (const auto& [capture_time, frame] : frames_) {
    next_timeout_ = std::min(next_timeout_, get_release_time(frame));
  }
}

}  // namespace voxcast
