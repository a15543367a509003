#include "delivery/sender/frame_rate_limiter.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace voxcast {
namespace {

// max_delay is the limit for a certain display, so a frame slightly beyond it may be displayed.
constexpr double min_start_ratio = 1.15;
// A stall of the link, or a queue of detail, is over sooner.
constexpr Duration min_late_duration = 1s;
// Lower limit of max_delay: a shorter queue is not the reason that frames are late.
constexpr Duration min_late_delay = 120ms;
constexpr double late_frame_fraction = 0.25;

// The queue is another flow's unless delay_ratio_ falls by min_drain_step in each drain_timeout.
constexpr double min_drain_step = 0.03;
constexpr Duration drain_timeout = 1s;
constexpr double drain_frame_fraction = 0.55;

// Across this range of delay_ratio_, the limit falls from 1 to the half of the frames that P5
// requires. It ends after regulation_timeout outside the range.
constexpr double min_regulated_ratio = 0.1, max_regulated_ratio = 0.8;
constexpr double min_regulated_fraction = 0.5;
constexpr Duration regulation_timeout = 4s;
// Without a queue, the rate with detail grows by a factor of e in this time. The usual increase of
// all viewers on the link would make frames late again before feedback shows the queue.
constexpr Duration detail_rise_time = 3s;

// If a stream recently received this multiple of the share that its base layers need, too few
// viewers are on its link for their base layers to fill it.
constexpr double max_peak_share_ratio = 4;
constexpr Duration share_smoothing_time = 1s, peak_share_decay_time = 20s;

constexpr Duration feedback_timeout = 700ms;

}  // namespace

void FrameRateLimiter::update_limit(TimePoint now, Duration standing_delay, Duration max_delay) {
  delay_ratio_ = to_seconds(standing_delay) / to_seconds(std::max(max_delay, min_late_delay));
  feedback_age_ = {};
  late_start_time_ =
      delay_ratio_ > min_start_ratio ? std::optional(late_start_time_.value_or(now)) : std::nullopt;
  const bool may_start = peak_share_ <= max_peak_share_ratio * peak_base_share_;
  const bool stays_late =
      may_start && late_start_time_ && now >= *late_start_time_ + min_late_duration;
  const bool is_empty = delay_ratio_ <= min_regulated_ratio;
  if (!is_empty) queue_time_ = now;
  empty_duration_ = now - queue_time_;
  if (now >= end_time_) state_ = State::Inactive;
  if (state_ == State::Draining && is_empty) {
    state_ = State::Regulating;
    end_time_ = now + regulation_timeout;
  } else if (stays_late ||
             (state_ == State::Draining && delay_ratio_ <= min_delay_ratio_ - min_drain_step)) {
    state_ = State::Draining;
    min_delay_ratio_ = delay_ratio_;
    end_time_ = now + drain_timeout;
  } else if (state_ == State::Regulating && !is_empty && delay_ratio_ < max_regulated_ratio) {
    end_time_ = now + regulation_timeout;
  }
}

void FrameRateLimiter::count_frame(Duration frame_interval, double received_share,
                                   double base_share) {
  const auto get_decay = [&](Duration time) {
    return std::exp(-to_seconds(frame_interval) / to_seconds(time));
  };
  mean_share_ = std::lerp(received_share, mean_share_, get_decay(share_smoothing_time));
  peak_share_ = std::max(mean_share_, peak_share_ * get_decay(peak_share_decay_time));
  peak_base_share_ = std::max(base_share, peak_base_share_ * get_decay(peak_share_decay_time));
  feedback_age_ += frame_interval;
  if (feedback_age_ > feedback_timeout) state_ = State::Inactive;
}

double FrameRateLimiter::get_max_rate_factor() const {
  if (state_ == State::Inactive) return std::numeric_limits<double>::infinity();
  return std::exp(to_seconds(empty_duration_) / to_seconds(detail_rise_time));
}

double FrameRateLimiter::get_max_fraction() const {
  if (state_ == State::Inactive) return 1;
  if (delay_ratio_ > 1) return late_frame_fraction;
  if (state_ == State::Draining) return drain_frame_fraction;
  const double position =
      (delay_ratio_ - min_regulated_ratio) / (max_regulated_ratio - min_regulated_ratio);
  return std::lerp(1.0, min_regulated_fraction, std::clamp(position, 0.0, 1.0));
}

}  // namespace voxcast
