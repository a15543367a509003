#include "client/session/freshness_monitor.h"

#include <algorithm>

#include "client/display_gate.h"

namespace voxcast {
namespace {

// Lets a relay subscribe to a stage that it did not carry.
constexpr Duration first_frame_timeout = 400ms;
// Exceeds the 99th percentile of a broadband link's jitter.
constexpr Duration min_jitter_margin = 25ms;
// The margin holds the peak lateness, and decays with a time constant of this many frames.
constexpr int jitter_decay_divisor = 256;
// The usual age rises slowly, so that a relay which falls behind does not become the norm.
constexpr int age_rise_divisor = 64;
constexpr int age_fall_divisor = 8;

}  // namespace

bool is_too_old_to_display(TimePoint now, ClusterTime capture_time, const ViewerClock& clock) {
  return clock.is_too_old(now, clock.get_cluster_time(now) - capture_time);
}

void FreshnessMonitor::restart(TimePoint now) {
  usual_age_.reset();
  overdue_time_ = now + first_frame_timeout;
}

void FreshnessMonitor::add_frame(TimePoint now, ClusterTime capture_time,
                                 const ViewerClock& clock) {
  const TimePoint local_capture_time = clock.get_local_time(capture_time);
  const Duration age = std::min(now - local_capture_time, max_frame_age);
  if (!usual_age_) usual_age_ = age;
  *usual_age_ += (age - *usual_age_) / (age > *usual_age_ ? age_rise_divisor : age_fall_divisor);
  jitter_margin_ = std::max(jitter_margin_ - jitter_margin_ / jitter_decay_divisor,
                            std::clamp(age - *usual_age_, min_jitter_margin, max_jitter_margin));
  frame_interval_.add_frame(capture_time);
  if (is_too_old_to_display(now, capture_time, clock)) {
    overdue_time_ = std::min(overdue_time_, now + get_frame_interval() + jitter_margin_);
    return;
  }
  const Duration overdue_age =
      std::min(*usual_age_ + jitter_margin_, max_frame_age - clock.get_error_bound(now));
  overdue_time_ = local_capture_time + get_frame_interval() + overdue_age;
}

}  // namespace voxcast
