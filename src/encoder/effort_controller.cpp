#include "encoder/effort_controller.h"

#include <algorithm>

#include "encoder/capture_encoder.h"

namespace voxcast {
namespace {

struct EffortLevel {
  int layer_limit;
  // The delay, in frame intervals, above which the level is too high. Fusion and encoding overlap,
  // so frames need not queue below 2. It is larger where the next level costs viewers more.
  double max_delay_frame_count;
  std::uint16_t max_frame_rate_hz = unlimited_frame_rate_hz;
};

// Only level 0 has delta forms. journal/encoder-overload.md has the cost of each level.
constexpr EffortLevel effort_levels[] = {
    {.layer_limit = max_layer_count, .max_delay_frame_count = 1.5},
    {.layer_limit = max_layer_count, .max_delay_frame_count = 2},
    {.layer_limit = 8, .max_delay_frame_count = 2.25},
    {.layer_limit = 6, .max_delay_frame_count = 2.75},
    {.layer_limit = max_unfused_layer_count, .max_delay_frame_count = 1.5},
    {.layer_limit = 1, .max_delay_frame_count = 1.5},
    // P5 is checked at 15 frames a second, and P3 at 5.5.
    {.layer_limit = 1, .max_delay_frame_count = 1.5, .max_frame_rate_hz = 18},
    {.layer_limit = 1, .max_delay_frame_count = 1.5, .max_frame_rate_hz = 10}};
constexpr int unfused_level = 4, subsampled_level = 5, max_level = std::size(effort_levels) - 1;

// At subsampled_level, receiving the images is most of the cost, so the rigs send fewer samples.
// Base quality needs about five for each point of the base layer.
constexpr double min_samples_per_base_point = 10;
// As in TCP's slow start, each timely frame raises the limit, until it covers the frames.
constexpr double sample_count_growth = 1.25;
constexpr std::uint32_t max_limited_sample_count = 1'000'000;
// Lets the sample count grow within a few frames when an empty stage fills.
constexpr std::uint32_t min_base_point_count = 400;

// At a high frame rate, a busy machine delays even a cheap frame by several frame intervals.
constexpr Duration max_scheduling_jitter = 50ms;
// Skipping frames is worse than any delay that leaves them time to reach the viewers.
constexpr Duration max_delay_before_skipping = 100ms;
constexpr Duration max_overload_duration = 300ms;
// A delay that exceeds the level's limit by this much and is not falling would soon reach
// max_frame_age.
constexpr Duration severe_excess_delay = 50ms;
constexpr Duration max_severe_overload_duration = 100ms;

// Spare capacity cannot be measured, so the controller probes the next higher effort.
constexpr Duration probe_interval = 160ms;
// A longer socket delay with the fewest samples shows that no capacity is spare. Since network
// jitter looks the same, it postpones a probe by at most failed_probe_backoff.
constexpr Duration max_idle_socket_delay = 10ms;
constexpr Duration probe_duration = 500ms;
constexpr Duration max_probe_overload_duration = 30ms;
constexpr Duration failed_probe_backoff = 2s;
// Viewers see each failed probe as a change of detail, so a repeated one multiplies the backoff.
constexpr int backoff_factor = 4;
constexpr Duration max_backoff = 32s;
// A CPU quota's burst allowance can hide an overload for this long.
constexpr Duration max_probe_failure_delay = 5s;
// The backoff ends early if the base layer's points or the delay shrink to this fraction, as after
// a scene cut or the end of a CPU limit.
constexpr double smaller_load_fraction = 0.7;

}  // namespace

EffortController::EffortController(double frame_rate_hz)
    : frame_rate_hz_(frame_rate_hz), samples_per_base_point_(min_samples_per_base_point) {}

ImageLimits EffortController::get_image_limits() const {
  const std::uint32_t point_count = std::max(base_point_count_, min_base_point_count);
  ImageLimits limits{.max_frame_rate_hz = effort_levels[level_].max_frame_rate_hz,
                     .fallback_sample_count =
                         static_cast<std::uint32_t>(min_samples_per_base_point * point_count)};
  if (level_ >= subsampled_level)
    limits.max_sample_count = static_cast<std::uint32_t>(samples_per_base_point_ * point_count);
  return limits;
}

FrameParameters EffortController::start_frame(TimePoint now, const CapturedFrame& frame,
                                              int requested_layer_count, Duration socket_delay) {
  std::erase_if(start_times_,
                [&](const auto& entry) { return now - entry.second > max_frame_age; });
  // A probe may cost several times the capacity, so it pauses while a frame is delayed.
  const bool is_probe_suspended =
      now < probe_end_time_ && get_pipeline_delay(now) > get_max_delay();
  const int level = std::min(level_ + is_probe_suspended, max_level);
  EffortLevel effort = effort_levels[level];
  // Whatever the level, detail would only lengthen a severe backlog.
  if (frame.is_subsampled || is_severe(socket_delay + get_pipeline_delay(now)))
    effort.layer_limit = 1;
  start_times_[frame.capture_time] = now;
  requested_layer_count_ = requested_layer_count;
  is_input_subsampled_ = frame.is_subsampled;
  return {frame.capture_time, std::min(requested_layer_count, effort.layer_limit), level > 0};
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
  // An unfinished frame is evidence only if it is a probe or follows a recent delay.
  if (now < probe_end_time_ || now < last_delay_time_ + max_overload_duration)
    delay = std::max(delay, get_pipeline_delay(now));
  if (delay > get_max_delay()) record_delay(now, delay);
}

void EffortController::record_delay(TimePoint now, Duration delay) {
  const Duration elapsed = now - std::exchange(last_record_time_, now);
  const bool was_delayed = std::exchange(last_delay_, delay) > get_max_delay();
  if (delay > get_max_delay()) last_delay_time_ = now;
  mean_delay_ +=
      (delay - mean_delay_) * std::min(elapsed, probe_interval).count() / probe_interval.count();
  if (delay <= get_max_delay()) {
    overload_duration_ -= std::clamp(elapsed, 0us, overload_duration_);
  } else if (was_delayed) {
    // A stall counts as one delayed frame.
    overload_duration_ += std::min(elapsed, get_max_delay());
  }

  if (has_fewest_samples() && socket_delay_ > max_idle_socket_delay)
    next_probe_time_ = std::min(now + probe_interval, change_time_ + failed_probe_backoff);

  if (is_overloaded(now, delay)) {
    lower_effort(now, delay);
  } else if (delay <= get_max_delay() && overload_duration_ == 0us && now >= next_probe_time_ &&
             level_ > get_min_level(now)) {
    raise_effort(now);
  }
  if (overload_duration_ == 0us) initial_delay_ = delay;
}

// Returns the level at which an overload with this delay is expected to end.
int EffortController::choose_lower_level(Duration delay, bool is_probing) const {
  // Frames are skipped only if the fewest samples are still too many.
  if (level_ >= subsampled_level) return std::min(level_ + has_fewest_samples(), max_level);
  const int step_count =
      static_cast<int>(std::min<std::int64_t>(delay / get_max_delay(), max_level));
  if (socket_delay_ <= std::max(get_max_delay(), max_scheduling_jitter)) {
    // The pipeline is the bottleneck. A failed probe returns to the previous level.
    // Fusion ends only after the cheapest level with it has failed.
    return std::max(level_ + 1, is_probing ? 0 : std::min(level_ + step_count, unfused_level - 1));
  }
  // Reading the images is the bottleneck. A standby gains nothing before unfused_level.
  const bool is_fusing = requested_layer_count_ > max_unfused_layer_count;
  return std::min((is_fusing ? level_ : unfused_level) + step_count, subsampled_level);
}

void EffortController::lower_effort(TimePoint now, Duration delay) {
  const bool is_probing = now < probe_end_time_;
  level_ = choose_lower_level(delay, is_probing);
  samples_per_base_point_ = min_samples_per_base_point;
  const bool follows_raise =
      now < std::exchange(raise_time_, TimePoint::min()) + max_probe_failure_delay;
  if (is_probing || (follows_raise && level_ < unfused_level)) {
    const bool is_repeated = now < backoff_.end_time + max_probe_failure_delay;
    const Duration duration = is_repeated
                                  ? std::min(backoff_factor * backoff_.duration, max_backoff)
                                  : failed_probe_backoff;
    backoff_ = {level_, base_point_count_, now + duration, duration,
                is_repeated ? mean_delay_before_raise_ : 0us};
  }
  // A level that fails during a backoff is not retried either. Beyond unfused_level, a further step
  // only drains the probe's backlog.
  if (level_ <= unfused_level) backoff_.level = level_;
  // A long stay without fusion would be worse than the probes.
  if (backoff_.level >= unfused_level)
    backoff_.end_time = std::min(backoff_.end_time, now + failed_probe_backoff);
  next_probe_time_ = now + probe_interval;
  probe_end_time_ = change_time_ = now;
  // The frames in the pipeline say nothing about the new level.
  start_times_.clear();
  overload_duration_ = {};
}

void EffortController::raise_effort(TimePoint now) {
  change_time_ = now;
  probe_end_time_ = now + probe_duration;
  if (level_ == subsampled_level && is_input_subsampled_ &&
      get_image_limits().max_sample_count < max_limited_sample_count) {
    samples_per_base_point_ *= sample_count_growth;
  } else {
    --level_;
    if (now >= std::exchange(raise_time_, now) + max_probe_failure_delay)
      mean_delay_before_raise_ = mean_delay_;
    samples_per_base_point_ = min_samples_per_base_point;
    next_probe_time_ = now + probe_interval;
  }
}

int EffortController::get_min_level(TimePoint now) const {
  const bool is_load_smaller =
      base_point_count_ < smaller_load_fraction * backoff_.base_point_count ||
      mean_delay_ < smaller_load_fraction * backoff_.steady_delay;
  return now < backoff_.end_time && !is_load_smaller ? backoff_.level : 0;
}

bool EffortController::has_fewest_samples() const {
  return level_ >= subsampled_level && samples_per_base_point_ == min_samples_per_base_point;
}

Duration EffortController::get_max_delay() const {
  const Duration delay = from_seconds(effort_levels[level_].max_delay_frame_count / frame_rate_hz_);
  if (has_fewest_samples()) return std::max(delay, max_delay_before_skipping);
  return level_ >= unfused_level ? std::max(delay, max_scheduling_jitter) : delay;
}

// Returns the age of the oldest frame in the pipeline.
Duration EffortController::get_pipeline_delay(TimePoint now) const {
  return start_times_.empty() ? 0us : now - start_times_.begin()->second;
}

bool EffortController::is_severe(Duration delay) const {
  return delay > get_max_delay() + severe_excess_delay;
}

bool EffortController::is_overloaded(TimePoint now, Duration delay) const {
  const bool is_urgent = is_severe(delay) && delay >= initial_delay_;
  if (now < probe_end_time_) return is_urgent || overload_duration_ >= max_probe_overload_duration;
  return overload_duration_ >= (is_urgent ? max_severe_overload_duration : max_overload_duration);
}

}  // namespace voxcast
