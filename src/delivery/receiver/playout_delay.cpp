#include "delivery/receiver/playout_delay.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

// journal/playout-margin.md has the effect of each number.
constexpr int frames_per_period = 15;
constexpr std::size_t ignored_frame_count = 5;
// The target rates of misses, as fractions of the periods. A frame that is a little late is only
// displayed a refresh later. Beyond max_playout_lateness, it freezes the picture or loses detail.
constexpr double late_frame_rate = 0.9;
constexpr double missed_frame_rate = 0.03;
// Among more periods, the highest peak is ignored. A cold start would otherwise set the margin for
// 17 s.
constexpr std::size_t min_outlier_period_count = 10;
// The rare peaks of a jittery link are this many times its median one. Their own quantile needs
// half a minute of samples, and the frames that miss their deadline meanwhile.
constexpr int peak_tail_factor = 3;
constexpr Duration max_predicted_peak = 110ms;
// A later frame follows an interruption, such as a suspension, which no margin would have covered.
// It is ignored, with the late frames behind it.
constexpr Duration max_covered_lateness = 190ms;
// Even before the first loss there is time for one repair: a round trip, and this much.
constexpr Duration repair_overhead = 10ms;
// A higher delay hardly gives repairs more time, since max_frame_age ends their wait, and a single
// missing frame would leave its predecessor on display beyond that age.
constexpr Duration max_delay_with_margin = 270ms;
// With this margin, a move to a path that is 80 ms longer does not freeze the picture.
constexpr Duration min_margin = 15ms;
// A relay's frequent short stalls predict its rare long ones. Less jitter is the encoder's.
constexpr Duration max_quiet_relay_jitter = 10ms;
constexpr int stall_margin_factor = 6;
constexpr Duration max_stall_margin = 60ms;

// Steps per frame. Audio follows the small step by resampling, inaudibly. The large ones apply to
// errors that would cost frames or add noticeable delay, and change the frame rate by at most 6%.
constexpr Duration small_step = 150us;
constexpr Duration large_increase = 2ms;
constexpr Duration large_increase_error = 10ms;
constexpr Duration large_decrease = 1ms;
constexpr Duration large_decrease_error = 25ms;
constexpr Duration max_startup_step = 8ms;
constexpr std::size_t startup_period_count = 3;
// Frames that are late for longer show a longer path, not jitter.
constexpr Duration max_late_duration = 90ms;

}  // namespace

void PlayoutDelay::add_base_arrival(TimePoint now, Duration age) {
  age += display_lead_;
  if (!delay_) delay_ = age;
  if (age <= *delay_) return late_since_.reset();
  // Late frames are displayed on arrival, so this step is invisible, and it restores the audio.
  if (!late_since_) late_since_ = now;
  if (now - *late_since_ >= max_late_duration) delay_ = age;
}

void PlayoutDelay::add_frame(Duration ready_age, Duration round_trip_time, Duration max_delay) {
  add_ready_age(ready_age);
  const Duration delay = delay_.value_or(ready_age);
  const Duration error = std::min(compute_target(round_trip_time), max_delay) - delay;
  const Duration max_increase = error > large_increase_error ? large_increase : small_step;
  const Duration max_decrease = -error > large_decrease_error ? large_decrease : small_step;
  delay_ = delay + (peak_latenesses_.size() < startup_period_count
                        ? std::clamp(error, -max_startup_step, max_startup_step)
                        : std::clamp(error, -max_decrease, max_increase));
}

void PlayoutDelay::add_ready_age(Duration ready_age) {
  ready_ages_.add_sample(ready_age);
  // A stream starts with a stored frame, which is late for no lasting reason.
  if (ready_ages_.size() <= ignored_frame_count) return;
  const Duration lateness = ready_age - ready_ages_.get_quantile(0.5);
  is_interrupted_ = lateness > (is_interrupted_ ? max_playout_lateness : max_covered_lateness);
  if (is_interrupted_) return;
  period_max_age_ = std::max(period_max_age_, ready_age);
  if (++period_frame_count_ < frames_per_period) return;
  peak_latenesses_.add_sample(period_max_age_ - ready_ages_.get_quantile(0.5));
  period_max_age_ = Duration::min();
  period_frame_count_ = 0;
}

Duration PlayoutDelay::compute_target(Duration round_trip_time) const {
  const Duration median_age = ready_ages_.get_quantile(0.5) + display_lead_;
  const std::size_t period_count = peak_latenesses_.size();
  const double outlier_rate = period_count > min_outlier_period_count ? 1.0 / period_count : 0;
  const Duration covered_lateness =
      std::max({peak_latenesses_.get_quantile(1 - missed_frame_rate - outlier_rate),
                std::min(peak_tail_factor * peak_latenesses_.get_quantile(0.5), max_predicted_peak),
                round_trip_time + repair_overhead});
  const Duration stall_margin =
      stall_margin_factor * std::clamp(relay_jitter_ - max_quiet_relay_jitter, 0us,
                                       max_stall_margin / stall_margin_factor);
  const Duration margin = std::max({peak_latenesses_.get_quantile(1 - late_frame_rate),
                                    covered_lateness - max_playout_lateness, stall_margin});
  const Duration max_margin = std::max(max_delay_with_margin - median_age, min_margin);
  return std::max(median_age + std::clamp(margin, min_margin, max_margin), min_delay_);
}

}  // namespace voxcast
