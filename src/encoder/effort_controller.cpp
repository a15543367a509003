#include "encoder/effort_controller.h"

#include <algorithm>

#include "encoder/capture_encoder.h"

namespace voxcast {
namespace {

struct EffortLevel {
  int layer_limit = max_layer_count;
  bool key_only = false;
};

// journal/encoder-overload.md has the cost of each level.
constexpr EffortLevel effort_levels[] = {{},
                                         {.key_only = true},
                                         {.layer_limit = 10, .key_only = true},
                                         {.layer_limit = max_unfused_layer_count, .key_only = true},
                                         {.layer_limit = 1, .key_only = true}};
constexpr int unfused_level = 3, max_level = std::size(effort_levels) - 1;

// At max_level, receiving the images is most of the cost, so the rigs send fewer samples. Base
// quality needs about five for each point of the base layer.
constexpr double min_samples_per_base_point = 10;
// As in TCP's slow start, each timely frame raises the limit, until it covers the largest frame.
constexpr double sample_count_growth = 1.25;
constexpr std::uint32_t max_limited_sample_count = 1'000'000;
// Lets the sample count grow within a few frames when an empty stage fills.
constexpr std::uint32_t min_base_point_count = 400;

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
constexpr Duration failed_probe_backoff = 2s;

}  // namespace

EffortController::EffortController(double frame_rate_hz)
    : max_delay_(from_seconds(max_delay_frame_count / frame_rate_hz)) {}

std::uint32_t EffortController::get_max_sample_count() const {
  if (level_ < max_level) return unlimited_sample_count;
  return static_cast<std::uint32_t>(samples_per_base_point_ *
                                    std::max(base_point_count_, min_base_point_count));
}

FrameParameters EffortController::start_frame(TimePoint now, FrameParameters requested) {
  // A probe may cost several times the capacity, so it runs one frame at a time.
  const bool is_probe_suspended = now < probe_end_time_ && !start_times_.empty();
  std::erase_if(start_times_,
                [&](const auto& frame) { return now - frame.second > max_frame_age; });
  start_times_[requested.capture_time] = now;
  requested_layer_count_ = requested.layer_limit;
  const EffortLevel& effort = effort_levels[std::min(level_ + is_probe_suspended, max_level)];
  return {requested.capture_time, std::min(requested.layer_limit, effort.layer_limit),
          effort.key_only};
}

void EffortController::record_layer(TimePoint now, const EncodedLayer& layer,
                                    Duration socket_delay) {
  socket_delay_ = socket_delay;
  if (layer.layer_index == 0) base_point_count_ = layer.slices[0].point_count;
  const auto frame = start_times_.find(layer.frame_id.capture_time);
  if (frame == start_times_.end() || layer.layer_index + 1 < layer.layer_count) return;
  const Duration delay = socket_delay + (now - frame->second);
  // The pipeline has dropped any earlier frames.
  start_times_.erase(start_times_.begin(), std::next(frame));
  record_delay(now, delay);
}

void EffortController::check_backlog(TimePoint now, Duration socket_delay) {
  Duration delay = socket_delay_ = socket_delay;
  // An unfinished frame is evidence only if it is a probe or follows a delay.
  if (!start_times_.empty() && (now < probe_end_time_ || last_delay_ > max_delay_))
    delay = std::max(delay, now - start_times_.begin()->second);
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
    lower_effort(now, delay);
  } else if (level_ > 0 && delay <= max_delay_ && overload_duration_ == 0us &&
             now >= next_probe_time_) {
    raise_effort(now);
  }
  if (overload_duration_ == 0us) initial_delay_ = delay;
}

void EffortController::lower_effort(TimePoint now, Duration delay) {
  const int step_count = static_cast<int>(std::min<std::int64_t>(delay / max_delay_, max_level));
  const bool is_probing = now < probe_end_time_;
  if (socket_delay_ <= max_delay_) {
    // The pipeline is the bottleneck. A failed probe returns to the previous level.
    level_ = std::max(level_ + 1, is_probing ? 0 : std::min(level_ + step_count, unfused_level));
  } else {
    // Reading the images is the bottleneck. A standby gains nothing before unfused_level.
    const bool is_fusing = requested_layer_count_ > max_unfused_layer_count;
    level_ = (is_fusing ? level_ : std::max(level_, unfused_level)) + step_count;
  }
  level_ = std::min(level_, max_level);
  samples_per_base_point_ = min_samples_per_base_point;
  next_probe_time_ =
      std::max(next_probe_time_, now + (is_probing ? failed_probe_backoff : probe_interval));
  probe_end_time_ = now;
  // The frames in the pipeline say nothing about the new level.
  start_times_.clear();
  overload_duration_ = {};
}

void EffortController::raise_effort(TimePoint now) {
  probe_end_time_ = now + probe_duration;
  if (get_max_sample_count() < max_limited_sample_count) {
    samples_per_base_point_ *= sample_count_growth;
  } else {
    --level_;
    next_probe_time_ = now + probe_interval;
  }
}

bool EffortController::is_overloaded(TimePoint now, Duration delay) const {
  const bool is_severe = delay > severe_delay_factor * max_delay_ && delay >= initial_delay_;
  if (now < probe_end_time_) return is_severe || overload_duration_ >= max_probe_overload_duration;
  return overload_duration_ >= (is_severe ? max_severe_overload_duration : max_overload_duration);
}

}  // namespace voxcast
