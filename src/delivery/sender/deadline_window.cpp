#include "delivery/sender/deadline_window.h"

#include <cmath>

namespace voxcast {
namespace {

constexpr Duration max_short_delay = 100ms;
constexpr Duration share_smoothing_time = 2s;
// A stream whose share is a larger multiple of its base layer's rate drains its own queue.
constexpr double max_share_factor = 2.5;

constexpr Duration deadline_margin = 60ms;
// Feedback on a sparse stream is half a second old at the target, so faster changes oscillate.
constexpr Duration decrease_time = 1s, increase_time = 3s;
// The windows that skip frames approach each other with this time constant.
constexpr Duration fairness_time = 12s;
// Of the frames, at the target. A window that shrank further while a full buffer drains would then
// break P5 for seconds.
constexpr double min_frame_fraction = 0.5;
// The window ends when it allows this multiple of the budget.
constexpr double max_unused_factor = 2;

// Beyond max_frame_age no frame is displayed, so the limit falls by a factor of e for each
// late_decay_delay. Some frames remain, since a stream without audio needs them for feedback.
constexpr Duration late_decay_delay = 200ms;
constexpr double min_late_fraction = 0.05;

}  // namespace

void DeadlineWindow::update_limit(const LinkState& link, Duration frame_interval,
                                  Duration max_delay, double base_size, double budget_size) {
  const Duration delay = link.standing_delay;
  const double capacity = std::min(link.sustainable_rate, max_measurable_capacity);
  if (delay < max_short_delay) {
    unqueued_share_ = std::lerp(unqueued_share_, std::min(link.receive_rate / capacity, 1.0),
                                to_seconds(frame_interval) / to_seconds(share_smoothing_time));
  }
  const Duration target_delay = std::max(max_delay - deadline_margin, max_short_delay);
  const double target_seconds = to_seconds(target_delay + link.min_round_trip_time);
  const double seconds = to_seconds(std::max<Duration>(delay + link.min_round_trip_time, 1ms));
  const double base_window = base_size * target_seconds;
  if (unqueued_share_ * capacity > max_share_factor * to_wire_rate(base_size, frame_interval)) {
    window_.reset();
  } else if (delay > target_delay) {
    window_ = std::min(window_.value_or(base_window), base_window);
  }
  size_limit_ = std::numeric_limits<double>::infinity();
  if (!window_) return;

  const double error = target_seconds / seconds - 1;
  const double weight =
      to_seconds(frame_interval) / to_seconds(error > 0 ? increase_time : decrease_time);
  const double fairness_step = std::max(base_window - *window_, 0.0) * to_seconds(frame_interval) /
                               to_seconds(fairness_time);
  window_ =
      std::max(*window_ * (1 + weight * error) + fairness_step, min_frame_fraction * base_window);
  size_limit_ = *window_ / seconds;
  if (size_limit_ > max_unused_factor * std::max(budget_size, base_size)) window_.reset();
  if (delay > max_frame_age) {
    const double decay =
        std::exp(-to_seconds(delay - max_frame_age) / to_seconds(late_decay_delay));
    size_limit_ = std::max(decay * size_limit_, min_late_fraction * base_size);
  }
}

}  // namespace voxcast
