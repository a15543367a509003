#include "client/session/freshness_monitor.h"

#include <algorithm>

namespace voxcast {
namespace {

// Exceeds the 99th percentile of a broadband link's jitter.
constexpr Duration min_jitter_margin = 25ms;
// The margin holds the peak lateness, and decays with a time constant of this many frames.
constexpr int jitter_decay_divisor = 256;
// The mean age follows slowly, so that a relay's growing delay is detected before it is absorbed.
constexpr int age_smoothing_divisor = 32;
// Stalls are heavy-tailed. A move cannot shorten one, and costs the viewer its detail.
constexpr int stall_margin_factor = 6;
constexpr Duration max_stall_margin = 140ms;

}  // namespace

Duration FreshnessMonitor::get_stall_margin() const {
  return stall_margin_factor *
         std::clamp(relay_jitter_, 0us, max_stall_margin / stall_margin_factor);
}

void FreshnessMonitor::restart(TimePoint now, Duration timeout) {
  smoothed_age_.reset();
  overdue_time_ = now + timeout;
}

void FreshnessMonitor::add_frame(TimePoint now, ClusterTime capture_time,
                                 const ViewerClock& clock) {
  const TimePoint local_capture_time = clock.get_local_time(capture_time);
  const Duration age = std::min(now - local_capture_time, max_frame_age);
  if (!smoothed_age_) smoothed_age_ = age;
  *smoothed_age_ += (age - *smoothed_age_) / age_smoothing_divisor;
  jitter_margin_ = std::max(jitter_margin_ - jitter_margin_ / jitter_decay_divisor,
                            std::clamp(age - *smoothed_age_, min_jitter_margin, max_jitter_margin));
  frame_interval_.add_frame(capture_time);
  if (clock.is_too_old(now, age)) {
    overdue_time_ = std::min(overdue_time_, now + get_frame_interval() + jitter_margin_);
    return;
  }
  const Duration overdue_age =
      std::min(*smoothed_age_ + jitter_margin_, max_frame_age - clock.get_error_bound(now));
  overdue_time_ = local_capture_time + get_frame_interval() +
                  std::max(overdue_age, *smoothed_age_ + get_stall_margin());
}

}  // namespace voxcast
