#pragma once

#include "protocol/offset_range.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

// Estimates the cluster timebase from round trips. A remote reading was taken between the request
// and the response, which bounds the clock offset whatever the delay in each direction. The
// estimator intersects those intervals, widening them by the worst drift as they age, so a queue
// on the link cannot move the estimate.
class ClockEstimator {
 public:
  // Ignores a sample whose request_send_time is after now. A sample that contradicts the earlier
  // ones replaces them, since the timebase may step forward; only then is the result false.
  bool add_sample(TimePoint now, const ClockSample& sample);
  // Like add_sample(), for an estimator of a remote monotonic clock.
  bool add_monotonic_sample(TimePoint now, TimePoint request_send_time, TimePoint remote_time) {
    return add_sample(now, {request_send_time, ClusterTime(remote_time.time_since_epoch())});
  }
  // Like add_sample(), for the first sample of another remote clock. It may be older than the rest.
  void change_source(TimePoint sample_time, const ClockSample& sample);

  bool has_estimate() const { return has_estimate_; }

  // The following require has_estimate(). The estimate may decrease when a sample is added.
  ClusterTime get_cluster_time(TimePoint now) const;
  // The remote clock differs from get_cluster_time(now) by at most this much: about half of the
  // shortest recent round trip. It excludes ClockSample::error_bound.
  Duration get_error_bound(TimePoint now) const;
  // The remote clock minus the local one is at most this.
  Duration get_max_offset(TimePoint now) const { return max_offset_ + get_max_drift(now); }
  OffsetRange get_offset_range(TimePoint now) const {
    return {min_offset_ - get_max_drift(now), get_max_offset(now)};
  }
  // The inverse of get_cluster_time().
  TimePoint get_local_time(ClusterTime time) const;

 private:
  Duration get_offset() const { return min_offset_ + (max_offset_ - min_offset_) / 2; }
  Duration get_max_drift(TimePoint now) const { return compute_max_drift(now - sample_time_); }

  bool has_estimate_ = false;
  TimePoint sample_time_;  // When the offset bounds were exact.
  TimePoint newest_request_time_;
  Duration min_offset_{};
  Duration max_offset_{};
};

}  // namespace voxcast
