#include "encoder/effort_controller.h"

#include <algorithm>
#include <utility>

#include "encoder/capture_encoder.h"

namespace voxcast {
namespace {

struct EffortLevel {
  // It is higher where the next level costs more: a layer of the archive, fusion, or whole frames.
  Duration max_delay = 50ms;
  int layer_limit = 1;
  int omitted_layer_count = 0;               // From the top of the ladder.
  std::uint32_t samples_per_base_point = 0;  // 0: the rigs send whole images.
  std::uint16_t max_frame_rate_hz = unlimited_frame_rate_hz;
};

// Only level 0 has delta forms. journal/encoder-overload.md has the cost of each level.
constexpr EffortLevel effort_levels[] = {
    {.layer_limit = max_layer_count},
    {.max_delay = 100ms, .layer_limit = max_layer_count},
    {.max_delay = 100ms, .layer_limit = max_layer_count, .omitted_layer_count = 2},
    {.max_delay = 130ms, .layer_limit = 6},
    {.max_delay = 80ms, .layer_limit = max_unfused_layer_count},
    // Receiving the images is now most of the cost. The levels between whole images and the fewest
    // samples keep the backlog of a failed probe small. Base quality needs about five samples.
    {},
    {.samples_per_base_point = 320},
    {.samples_per_base_point = 160},
    {.samples_per_base_point = 80},
    {.samples_per_base_point = 40},
    {.samples_per_base_point = 20},
    {.max_delay = 100ms, .samples_per_base_point = 10},
    // P5 is checked at 15 frames a second, and P3 at 5.5.
    {.max_delay = 100ms, .samples_per_base_point = 10, .max_frame_rate_hz = 18},
    {.max_delay = 100ms, .samples_per_base_point = 10, .max_frame_rate_hz = 10}};
constexpr int last_complete_level = 1, last_fused_level = max_common_effort_level - 1,
              base_only_level = 5, tiled_base_level = 10, fewest_samples_level = 11,
              max_level = std::size(effort_levels) - 1;
// Lets the sample count grow within a few frames when an empty stage fills.
constexpr std::uint32_t min_base_point_count = 400;

constexpr Duration max_overload_duration = 120ms;
// For how long frames may start while no layer finishes, and the most that one frame counts.
constexpr Duration layer_timeout = 500ms;
constexpr Duration max_counted_frame_interval = 50ms;
// The effort falls by one more level for each of these beyond the limit.
constexpr Duration excess_delay_per_level = 50ms;
constexpr Duration max_backlog_for_top_layers = 90ms;
// Behind a longer backlog, fine layers would be too late for viewers and only lengthen it.
constexpr Duration max_backlog_for_fine_layers = 180ms;

// Spare capacity cannot be measured, so the effort rises after this long without a delay.
constexpr Duration probe_interval = 130ms;
// A longer socket delay with the fewest samples shows that no capacity is spare. Since network
// jitter looks the same, it postpones a probe by at most the longest backoff.
constexpr Duration max_idle_socket_delay = 10ms;
// For this long after a backoff, one delayed frame fails the level again, before viewers miss
// layers.
constexpr Duration retry_duration = 300ms;
constexpr Duration min_backoff = 500ms;
constexpr int backoff_factor = 3;
// Viewers may see a failed probe, but a long stay without fusion is worse.
constexpr Duration get_max_backoff(int level) { return level < last_fused_level ? 32s : 2s; }
// The backoff grows if a level fails again this soon. A CPU quota's burst allowance can hide an
// overload for seconds.
constexpr Duration max_probe_failure_delay = 5s;
// A backoff ends once the delay has shrunk to this fraction, as after a scene cut.
constexpr double smaller_load_fraction = 0.6;
constexpr int mean_delay_frame_count = 8;

}  // namespace

EffortController::EffortController() : backoffs_(max_level + 1) {}

void EffortController::restrict_to_base_layer() {
  min_level_ = tiled_base_level;
  restore_effort();
}

void EffortController::set_min_level(int level) {
  const int previous_level = std::exchange(min_level_, std::min(level, max_common_effort_level));
  if (min_level_ < previous_level && level_ == previous_level) return restore_effort();
  level_ = std::max(level_, min_level_);
}

void EffortController::restore_effort() {
  level_ = min_level_;
  backoffs_.assign(max_level + 1, {});
  pending_frames_.clear();
  overload_duration_ = layer_wait_ = {};
  retry_end_time_ = TimePoint::min();
}

bool EffortController::omits_layers() const { return level_ > last_complete_level; }

ImageLimits EffortController::get_image_limits() const {
  const std::uint32_t point_count = std::max(base_point_count_, min_base_point_count);
  const EffortLevel& effort = effort_levels[level_];
  return {.max_sample_count = effort.samples_per_base_point == 0
                                  ? unlimited_sample_count
                                  : effort.samples_per_base_point * point_count,
          .max_frame_rate_hz = effort.max_frame_rate_hz,
          .fallback_sample_count = effort_levels[max_level].samples_per_base_point * point_count,
          .is_voluntary = is_restricted() && !is_overloaded()};
}

void EffortController::check_frame_size(TimePoint now, const CapturedFrame& frame,
                                        std::size_t max_sample_count) {
  if (frame.is_subsampled) return;
  std::size_t sample_count = 0;
  for (const RigImage& image : frame.images) sample_count += image.depths.size();
  const bool was_too_large = std::exchange(is_frame_too_large_, sample_count > max_sample_count);
  if (!is_frame_too_large_ || was_too_large || level_ > last_fused_level) return;
  level_ = last_fused_level + 1;
  const Duration backoff = get_max_backoff(last_fused_level);
  backoffs_[last_fused_level] = {backoff, now + backoff};
}

FrameParameters EffortController::start_frame(TimePoint now, const CapturedFrame& frame,
                                              int requested_layer_count, Duration socket_delay) {
  std::erase_if(pending_frames_, [&](const auto& entry) {
    const bool has_expired = now - entry.second.start_time > max_frame_age;
    if (has_expired) expired_capture_time_ = entry.first;
    return has_expired;
  });
  check_layer_timeout(now);
  const bool is_base_only =
      frame.is_subsampled || socket_delay + get_pipeline_delay(now) > max_backlog_for_fine_layers;
  const EffortLevel& effort = effort_levels[is_base_only ? max_level : level_];
  int layer_limit = std::min(requested_layer_count, effort.layer_limit);
  if (effort.omitted_layer_count > 0)
    layer_limit = std::clamp(full_layer_count_ - effort.omitted_layer_count, 1, layer_limit);
  pending_frames_[frame.capture_time] = {now, layer_limit > 1};
  requested_layer_count_ = requested_layer_count;
  return {frame.capture_time, layer_limit, is_restricted() ? is_overloaded() : level_ > 0};
}

int EffortController::reduce_delayed_frame(TimePoint now, Duration socket_delay,
                                           FrameParameters& parameters) const {
  if (parameters.layer_limit == 1 ||
      socket_delay + get_pipeline_delay(now) <= max_backlog_for_top_layers)
    return level_;
  parameters.layer_limit =
      std::min(parameters.layer_limit, effort_levels[last_fused_level].layer_limit);
  parameters.key_only = true;
  return level_ == 0 ? 0 : std::max(level_, last_fused_level);
}

void EffortController::record_layer(TimePoint now, const EncodedLayer& layer,
                                    Duration socket_delay) {
  if (layer.layer_index == 0) base_point_count_ = layer.slices[0].point_count;
  layer_wait_ = {};
  full_layer_count_ = layer.full_layer_count;
  const ClusterTime capture_time = layer.frame_id.capture_time;
  if (layer.layer_index == 0) check_base_layer_expiry(now, capture_time);
  if (layer.layer_index + 1 < layer.layer_count || !pending_frames_.contains(capture_time)) return;
  const Duration pipeline_delay = get_pipeline_delay(now);
  // Each step of the pipeline keeps the order of its frames, so it has dropped any earlier ones.
  std::erase_if(pending_frames_, [&](const auto& entry) {
    return entry.first == capture_time ||
           (entry.first < capture_time && (layer.layer_count > 1 || !entry.second.has_fine_layers));
  });
  record_delay(now, socket_delay, pipeline_delay);
}

void EffortController::check_backlog(TimePoint now, Duration socket_delay) {
  // An unfinished frame is evidence only after a delayed one.
  const Duration max_delay = effort_levels[level_].max_delay;
  const Duration pipeline_delay = last_delay_ > max_delay ? get_pipeline_delay(now) : 0us;
  if (socket_delay + pipeline_delay >= std::max(max_delay, last_delay_))
    record_delay(now, socket_delay, pipeline_delay);
}

// An expired frame has no delay sample. A stall expires a few, which then finish together. If base
// layers keep expiring, no level with whole images can help.
void EffortController::check_base_layer_expiry(TimePoint now, ClusterTime capture_time) {
  if (capture_time > expired_capture_time_) return expiry_start_time_.reset();
  if (!expiry_start_time_) expiry_start_time_ = now;
  if (now - *expiry_start_time_ < max_overload_duration || level_ >= fewest_samples_level) return;
  lower_effort(now, 0us, max_frame_age);
  level_ = fewest_samples_level;
}

// If one base layer takes a second, waiting for two to finish would exceed the 2 s of P3. A stall
// of the process starts no frames meanwhile, so it counts as one interval.
void EffortController::check_layer_timeout(TimePoint now) {
  const TimePoint previous_time = std::exchange(last_start_time_, now);
  layer_wait_ += now - std::max(previous_time, now - max_counted_frame_interval);
  if (layer_wait_ < layer_timeout || level_ >= fewest_samples_level) return;
  lower_effort(now, 0us, max_frame_age);
  level_ = fewest_samples_level;
}

Duration EffortController::get_pipeline_delay(TimePoint now) const {
  return pending_frames_.empty() ? 0us : now - pending_frames_.begin()->second.start_time;
}

void EffortController::record_delay(TimePoint now, Duration socket_delay, Duration pipeline_delay) {
  const Duration delay = socket_delay + pipeline_delay;
  const Duration max_delay = effort_levels[level_].max_delay;
  // A stall of the process counts as one delayed frame.
  const Duration elapsed = std::min(now - std::exchange(last_record_time_, now), max_delay);
  mean_delay_ += (delay - mean_delay_) / mean_delay_frame_count;
  if (delay <= max_delay) {
    overload_duration_ = std::max(overload_duration_ - elapsed, 0us);
  } else if (last_delay_ > max_delay && delay >= last_delay_) {
    // The limit of level 0 is close to the latency of a large frame without any queue.
    const Duration excess_delay =
        level_ == 0 ? std::min(delay - max_delay, excess_delay_per_level) : excess_delay_per_level;
    overload_duration_ += elapsed * excess_delay.count() / excess_delay_per_level.count();
  }
  if (delay > std::min(max_delay, effort_levels[std::max(level_ - 1, 0)].max_delay))
    next_raise_time_ = now + probe_interval;
  if (level_ >= fewest_samples_level && socket_delay > max_idle_socket_delay &&
      now < failure_time_ + get_max_backoff(level_))
    next_raise_time_ = now + probe_interval;
  last_delay_ = delay;

  if (overload_duration_ >= max_overload_duration || (delay > max_delay && now < retry_end_time_)) {
    lower_effort(now, socket_delay, delay);
  } else if (level_ > min_level_ && now >= next_raise_time_) {
    try_raise_effort(now);
  }
}

// Fusion ends only after the cheapest level with it has failed, and frames are skipped only if the
// fewest samples are still too many.
int EffortController::choose_lower_level(Duration socket_delay, Duration delay) const {
  const bool is_fusing =
      level_ <= last_fused_level && requested_layer_count_ > max_unfused_layer_count;
  if (is_fusing && level_ < last_fused_level) {
    const std::int64_t step_count =
        1 + (delay - effort_levels[level_].max_delay) / excess_delay_per_level;
    return static_cast<int>(std::min<std::int64_t>(level_ + step_count, last_fused_level));
  }
  if (is_fusing && socket_delay <= effort_levels[level_ + 1].max_delay) return level_ + 1;
  return std::clamp(level_ + 1, fewest_samples_level, max_level);
}

void EffortController::lower_effort(TimePoint now, Duration socket_delay, Duration delay) {
  Backoff& backoff = backoffs_[level_];
  backoff.duration = has_failed_recently(now)
                         ? std::min(backoff_factor * backoff.duration, get_max_backoff(level_))
                         : min_backoff;
  backoff.end_time = now + backoff.duration;
  level_ = now < retry_end_time_ && level_ < base_only_level
               ? level_ + 1
               : choose_lower_level(socket_delay, delay);
  overload_duration_ = {};
  failure_time_ = retry_end_time_ = now;
  pending_frames_.clear();  // They say nothing about the new level.
}

void EffortController::try_raise_effort(TimePoint now) {
  Backoff& backoff = backoffs_[level_ - 1];
  if (now < backoff.end_time && mean_delay_ >= smaller_load_fraction * backoff.prior_delay) return;
  backoff.end_time = std::min(backoff.end_time, now);
  backoff.prior_delay = mean_delay_;
  --level_;
  next_raise_time_ = now + probe_interval;
  // More samples than the encoder can read would soon freeze the picture.
  if (level_ >= base_only_level) retry_end_time_ = now + retry_duration;
  if (has_failed_recently(now)) next_raise_time_ = retry_end_time_ = now + retry_duration;
}

bool EffortController::has_failed_recently(TimePoint now) const {
  return now < backoffs_[level_].end_time + max_probe_failure_delay;
}

}  // namespace voxcast
