#include "delivery/receiver/playout_delay.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

// Steps per frame. Audio follows the small step by resampling, inaudibly. The large ones apply to
// errors that would cost frames or add noticeable delay, and change the frame rate by at most 6%.
constexpr Duration small_step = 150us;
constexpr Duration large_increase = 2ms;
constexpr Duration large_increase_error = 10ms;
constexpr Duration large_decrease = 1ms;
constexpr Duration large_decrease_error = 25ms;
constexpr Duration max_startup_step = 8ms;
constexpr std::size_t startup_frame_count = 45;
// Frames that are late for longer show a longer path, not jitter.
constexpr Duration max_late_duration = 90ms;

// Beyond one round trip: the loss of a frame's last packet shows only when the next frame starts to
// arrive. On a busy link the repair also waits behind frames, for a multiple of the part of their
// transfer time that exceeds free_transfer_ms.
constexpr double repair_overhead_ms = 35;
constexpr double repair_wait_factor = 3;
constexpr double free_transfer_ms = 12;
// Each run of incomplete frames adds a margin, which decays in about a minute.
constexpr double extra_margin_step_ms = 15;
constexpr double max_extra_margin_ms = 120;
constexpr double extra_margin_decay_ms = 0.01;
constexpr int miss_separation_frame_count = 15;
// Jitter is heavy-tailed: its peaks are about this multiple of its 75th percentile.
constexpr double jitter_peak_factor = 8;
// Jitter delays repairs too, so it sets a margin from the start, and the delay need not drift
// upward with each missed deadline. It is measured between frames, since a heavier scene raises all
// ages.
constexpr double free_age_change_ms = 3;
constexpr double jitter_margin_factor = 20;
// Waiting for detail may add this much to the age at which the base layer can arrive.
constexpr double max_detail_wait_ms = 180;

}  // namespace

void PlayoutDelay::add_base_arrival(TimePoint now, Duration age) {
  base_ages_ms_.add_sample(static_cast<float>(to_milliseconds(age)));
  base_age_changes_ms_.add_sample(
      static_cast<float>(to_milliseconds(abs(age - std::exchange(last_base_age_, age)))));
  age += display_lead_;
  if (!delay_) delay_ = age;
  if (age <= *delay_) return late_since_.reset();
  // Late frames are displayed on arrival, so this step is invisible, and it restores the audio.
  if (!late_since_) late_since_ = now;
  if (now - *late_since_ >= max_late_duration) delay_ = age;
}

void PlayoutDelay::add_missed_deadline() {
  if (std::exchange(frames_since_miss_, 0) == miss_separation_frame_count) {
    extra_margin_ms_ = std::min(extra_margin_ms_ + extra_margin_step_ms, max_extra_margin_ms);
  }
}

void PlayoutDelay::add_frame(Duration ready_age, Duration transfer_time, Duration round_trip_time,
                             Duration max_delay) {
  ready_ages_ms_.add_sample(static_cast<float>(to_milliseconds(ready_age)));
  transfer_times_ms_.add_sample(static_cast<float>(to_milliseconds(transfer_time)));
  frames_since_miss_ = std::min(frames_since_miss_ + 1, miss_separation_frame_count);
  extra_margin_ms_ = std::max(extra_margin_ms_ - extra_margin_decay_ms, 0.0);
  const Duration delay = delay_.value_or(ready_age);
  const Duration target = std::max(compute_target(round_trip_time) + display_lead_, min_delay_);
  const Duration error = std::min(target, max_delay) - delay;
  const Duration max_increase = error > large_increase_error ? large_increase : small_step;
  const Duration max_decrease = -error > large_decrease_error ? large_decrease : small_step;
  delay_ = delay + (ready_ages_ms_.size() < startup_frame_count
                        ? std::clamp(error, -max_startup_step, max_startup_step)
                        : std::clamp(error, -max_decrease, max_increase));
}

Duration PlayoutDelay::compute_target(Duration round_trip_time) const {
  const double lateness_ms = to_milliseconds(max_playout_lateness);
  const double min_age_ms = base_ages_ms_.get_quantile(0.05);
  const double jitter_peak_ms =
      jitter_peak_factor * (base_ages_ms_.get_quantile(0.75) - min_age_ms);
  const double jitter_margin_ms =
      jitter_margin_factor * (base_age_changes_ms_.get_quantile(0.5) - free_age_change_ms);
  const double repair_ms =
      to_milliseconds(round_trip_time) + repair_overhead_ms +
      repair_wait_factor * std::max(transfer_times_ms_.get_quantile(0.5) - free_transfer_ms, 0.0) +
      std::clamp(jitter_margin_ms, extra_margin_ms_, max_extra_margin_ms);
  const double target_ms =
      std::max(ready_ages_ms_.get_quantile(0.75) + repair_ms, min_age_ms + jitter_peak_ms) -
      lateness_ms;
  return from_milliseconds(std::max<double>(std::min(target_ms, min_age_ms + max_detail_wait_ms),
                                            base_ages_ms_.get_quantile(0.75) + lateness_ms));
}

}  // namespace voxcast
