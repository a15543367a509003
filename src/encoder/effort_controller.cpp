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
constexpr Duration max_overload_duration = 300ms;
// A delay that exceeds max_delay_ by this factor and is not falling would soon reach max_frame_age.
constexpr int severe_delay_factor = 2;
constexpr Duration max_severe_overload_duration = 100ms;

// Spare capacity cannot be measured, so the controller probes the next higher effort.
constexpr Duration probe_interval = 200ms;
constexpr Duration probe_duration = 500ms;
constexpr Duration max_probe_overload_duration = 30ms;
// After a failed probe, and after an overload so deep that a probe would soon delay frames again.
constexpr Duration probe_backoff = 2s;

}  // namespace

EffortController::EffortController(double frame_rate_hz)
    : max_delay_(from_seconds(max_delay_frame_count / frame_rate_hz)) {}

const EncodingEffort& EffortController::get_effort() const { return effort_levels[level_]; }

const EncodingEffort& EffortController::start_frame(TimePoint now, ClusterTime capture_time,
                                                    Duration socket_delay) {
  // A probe may cost several times the capacity, so it runs one frame at a time.
  const bool is_probe_suspended = now < probe_end_time_ && !arrival_times_.empty();
  std::erase_if(arrival_times_,
                [&](const auto& frame) { return now - frame.second > max_frame_age; });
  arrival_times_[capture_time] = now - socket_delay;
  return effort_levels[level_ + is_probe_suspended];
}

void EffortController::finish_frame(TimePoint now, ClusterTime capture_time) {
  const auto frame = arrival_times_.find(capture_time);
  if (frame == arrival_times_.end()) return;
  record_delay(now, now - frame->second);
  // The pipeline has dropped any earlier frames.
  arrival_times_.erase(arrival_times_.begin(), std::next(frame));
}

void EffortController::check_backlog(TimePoint now, Duration socket_delay) {
  const Duration pipeline_delay =
      arrival_times_.empty() ? 0us : now - arrival_times_.begin()->second;
  const Duration delay = std::max(socket_delay, pipeline_delay);
  if (delay > max_delay_) record_delay(now, delay);
}

void EffortController::record_delay(TimePoint now, Duration delay) {
  const Duration elapsed = now - std::exchange(last_record_time_, now);
  const bool was_delayed = std::exchange(last_delay_, delay) > max_delay_;
  if (delay <= max_delay_) {
    overload_duration_ -= std::clamp(elapsed, 0us, overload_duration_);
  } else if (was_delayed) {
    overload_duration_ += std::min(elapsed, max_delay_);  // A stall counts as one delayed frame.
  }

  if (is_overloaded(now, delay)) {
    level_ = static_cast<int>(std::min<std::int64_t>(level_ + delay / max_delay_, max_level));
    const bool backs_off = now < probe_end_time_ || get_effort().layer_limit == 1;
    next_probe_time_ =
        std::max(next_probe_time_, now + (backs_off ? probe_backoff : probe_interval));
    probe_end_time_ = now;
    overload_duration_ = {};
  } else if (level_ > 0 && delay <= max_delay_ && overload_duration_ == 0us &&
             now >= next_probe_time_) {
    --level_;
    probe_end_time_ = now + probe_duration;
    next_probe_time_ = now + probe_interval;
  }
  if (overload_duration_ == 0us) initial_delay_ = delay;
}

bool EffortController::is_overloaded(TimePoint now, Duration delay) const {
  const bool is_severe = delay > severe_delay_factor * max_delay_ && delay >= initial_delay_;
  if (now < probe_end_time_) return is_severe || overload_duration_ >= max_probe_overload_duration;
  return overload_duration_ >= (is_severe ? max_severe_overload_duration : max_overload_duration);
}

}  // namespace voxcast
