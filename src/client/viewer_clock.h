#pragma once

#include <functional>
#include <map>

#include "core/display_timing.h"
#include "protocol/clock_estimator.h"

namespace voxcast {

// A viewer's estimate of the cluster timebase, and the error that its display deadlines allow for.
//
// The error is a strict bound on how far the clocks of the stage's rigs are ahead of the estimate.
// A round trip cannot show which direction was slow, so the bound contains the whole delay of the
// viewer's requests. Only the relay that supplies the media counts: another may have another time.
class ViewerClock {
 public:
  void add_sample(TimePoint now, ConnectionId session, const ClockSample& sample);
  // Takes a new ClockSample::error_bound.
  void set_relay_error(ConnectionId session, Duration error_bound);
  // Call before media of session is used. It becomes the source if it is_primary, or if the source
  // has stopped sending media.
  void record_media(TimePoint now, ConnectionId session, bool is_primary);
  // Makes session the source, unless the source is sending media.
  void select_idle_source(TimePoint now, ConnectionId session);
  // Another stage has other rigs.
  void handle_stage_switch() { source_expiry_time_ = TimePoint::min(); }
  // Keeps the source, even if it is closed.
  void remove_sessions_if(const std::function<bool(ConnectionId)>& is_closed);

  bool has_estimate() const { return estimator_.has_estimate(); }
  // Returns the last ClockSample::error_bound of session, or zero.
  Duration get_relay_error(ConnectionId session) const;
  // The following require has_estimate(). See ClockEstimator.
  ClusterTime get_cluster_time(TimePoint now) const { return estimator_.get_cluster_time(now); }
  TimePoint get_local_time(ClusterTime time) const { return estimator_.get_local_time(time); }
  Duration get_error_bound(TimePoint now) const;
  // True if a frame that arrives at this age may miss its deadline.
  bool is_too_old(TimePoint now, Duration age) const {
    return age > get_max_ready_age(get_error_bound(now));
  }

 private:
  struct RelayClock {
    ClockSample sample;  // The newest.
    TimePoint sample_time;
    Duration max_capture_offset{};  // The rigs' clocks minus the viewer's, at sample_time.

    Duration get_max_capture_offset(TimePoint now) const;
    void set_error(Duration error_bound);
  };

  void select_source(ConnectionId session);

  std::map<ConnectionId, RelayClock> relay_clocks_;
  ConnectionId source_ = 0;
  TimePoint source_expiry_time_ = TimePoint::min();  // Advances with media of the stage.
  ClockEstimator estimator_;                         // Of the current and earlier sources.
};

}  // namespace voxcast
