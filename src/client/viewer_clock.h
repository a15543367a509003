#pragma once

#include "core/display_timing.h"
#include "delivery/sample_window.h"
#include "protocol/clock_estimator.h"

namespace voxcast {

// A viewer's estimate of the cluster timebase, and the error that its display deadlines allow for.
//
// Round trips bound the error to half of the shortest one, which on a long path leaves no time in
// which to display a frame. Only in that case, and only as far as needed, the clock assumes that
// the two directions differ by at most max_path_asymmetry. It does so only after a PathProbe has
// shown that the delay is not a queue.
class ViewerClock {
 public:
  static constexpr Duration max_path_asymmetry = 100ms;

  // Takes the samples of every relay.
  void add_sample(TimePoint now, const ClockSample& sample);
  // Takes the result of a PathProbe.
  void set_path_round_trip_time(Duration duration) { path_round_trip_time_ = duration; }
  // Takes the age at which each base layer arrives, or would arrive if the relay sent it.
  void add_arrival_age(Duration age) { arrival_ages_.add_sample(age); }

  bool has_estimate() const { return estimator_.has_estimate(); }
  // The following require has_estimate(). See ClockEstimator.
  ClusterTime get_cluster_time(TimePoint now) const { return estimator_.get_cluster_time(now); }
  TimePoint get_local_time(ClusterTime time) const { return estimator_.get_local_time(time); }
  Duration get_error_bound(TimePoint now) const;
  // True if frames need a lower get_error_bound(), and a PathProbe with this result would give it.
  bool needs_path_probe(TimePoint now, Duration round_trip_time) const;
  // True if a frame that arrives at this age may miss its deadline.
  bool is_too_old(TimePoint now, Duration age) const {
    return age > get_max_ready_age(get_error_bound(now));
  }

 private:
  Duration compute_error_bound(TimePoint now, Duration path_round_trip_time) const;

  ClockEstimator estimator_;
  SampleWindow<Duration, 32> arrival_ages_;
  Duration path_round_trip_time_{};  // Zero until a probe has succeeded.
};

}  // namespace voxcast
