#include "encoder/effort_controller.h"

#include <algorithm>

#include "encoder/capture_encoder.h"

namespace voxcast {
namespace {

// journal/encoder-overload.md has the cost of each level.
constexpr EncodingEffort effort_levels[] = {
    {},
    {.key_only = true},
    {.layer_limit = 10, .key_only = true},
    {.layer_limit = max_unfused_layer_count, .key_only = true},
    // Receiving the images is now most of the cost, so the rigs send fewer samples.
    {.layer_limit = 1, .key_only = true, .max_sample_count = 48'000},
    {.layer_limit = 1, .key_only = true, .max_sample_count = 12'000}};
constexpr int max_level = std::size(effort_levels) - 1;

// Fusion and encoding overlap, so frames do not queue until the delay exceeds one frame interval.
constexpr double max_delay_frame_count = 1.5;
// A delay of this many times max_delay_ skips a level.
constexpr int severe_delay_factor = 3;
constexpr Duration max_overload_duration = 200ms;

// Spare capacity cannot be measured, so the controller probes the next higher effort. A probe fails
// after two or three delayed frames, before viewers miss any.
constexpr Duration probe_interval = 200ms;
constexpr Duration probe_duration = 500ms;
constexpr Duration max_probe_overload_duration = 75ms;
constexpr Duration failed_probe_backoff = 1500ms;

}  // namespace

EffortController::EffortController(double frame_rate_hz)
    : max_delay_(from_seconds(max_delay_frame_count / frame_rate_hz)) {}

const EncodingEffort& EffortController::get_effort() const { return effort_levels[level_]; }

void EffortController::record_frame_start(TimePoint now, ClusterTime capture_time,
                                          Duration socket_delay) {
  // A frame that the pipeline drops or fails to encode never ends.
  constexpr std::size_t max_pending_frame_count = 64;
  if (arrival_times_.size() == max_pending_frame_count) arrival_times_.erase(arrival_times_.begin());
  arrival_times_[capture_time] = now - socket_delay;
}

void EffortController::record_frame_end(TimePoint now, ClusterTime capture_time) {
  if (const auto frame = arrival_times_.extract(capture_time))
    record_delay(now, now - frame.mapped());
}

void EffortController::record_socket_delay(TimePoint now, Duration socket_delay) {
  if (socket_delay > max_delay_) record_delay(now, socket_delay);
}

void EffortController::record_delay(TimePoint now, Duration delay) {
  // The limit makes a stall of any length count as one delayed frame.
  const Duration elapsed = std::min(now - last_record_time_.value_or(now), max_delay_);
  last_record_time_ = now;
  overload_duration_ = std::max(overload_duration_ + (delay > max_delay_ ? elapsed : -elapsed), 0us);

  const bool is_probing = now < probe_end_time_;
  if (overload_duration_ >= (is_probing ? max_probe_overload_duration : max_overload_duration)) {
    const bool skips_level = !is_probing && delay > severe_delay_factor * max_delay_;
    level_ = std::min(level_ + 1 + skips_level, max_level);
    overload_duration_ = {};
    probe_end_time_ = now;
    next_probe_time_ =
        std::max(next_probe_time_, now + (is_probing ? failed_probe_backoff : probe_interval));
  } else if (level_ > 0 && delay <= max_delay_ && overload_duration_ == 0us &&
             now >= next_probe_time_) {
    --level_;
    probe_end_time_ = now + probe_duration;
    next_probe_time_ = now + probe_interval;
  }
}

}  // namespace voxcast
