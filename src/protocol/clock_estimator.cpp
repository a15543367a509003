#include "protocol/clock_estimator.h"

#include <algorithm>

namespace voxcast {

bool ClockEstimator::add_sample(TimePoint now, const ClockSample& sample) {
  if (sample.request_send_time > now) return true;
  const Duration remote_time = sample.cluster_time.time_since_epoch();
  Duration min_offset = remote_time - now.time_since_epoch();
  Duration max_offset = remote_time - sample.request_send_time.time_since_epoch();
  const bool is_reordered = has_estimate_ && sample.request_send_time < newest_request_time_;

  bool is_consistent = true;
  if (has_estimate_) {
    const Duration drift = get_max_drift(now);
    const Duration common_min = std::max(min_offset, min_offset_ - drift);
    const Duration common_max = std::min(max_offset, max_offset_ + drift);
    if (common_min <= common_max) {
      min_offset = common_min;
      max_offset = common_max;
    } else if (is_reordered) {
      return true;  // Taken before a step that a newer sample has already shown.
    } else {
      is_consistent = false;
    }
  }
  has_estimate_ = true;
  sample_time_ = now;
  if (!is_reordered) newest_request_time_ = sample.request_send_time;
  min_offset_ = min_offset;
  max_offset_ = max_offset;
  return is_consistent;
}

void ClockEstimator::change_source(TimePoint sample_time, const ClockSample& sample) {
  newest_request_time_ = sample.request_send_time;
  add_sample(sample_time, sample);
}

ClusterTime ClockEstimator::get_cluster_time(TimePoint now) const {
  return ClusterTime(now.time_since_epoch() + get_offset());
}

Duration ClockEstimator::get_error_bound(TimePoint now) const {
  return max_offset_ - get_offset() + get_max_drift(now);
}

TimePoint ClockEstimator::get_local_time(ClusterTime time) const {
  return TimePoint(time.time_since_epoch() - get_offset());
}

}  // namespace voxcast
