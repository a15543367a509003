#pragma once

#include <functional>
#include <map>
#include <vector>

#include "core/display_timing.h"
#include "delivery/receiver/received_media.h"
#include "protocol/capture_clock.h"

namespace voxcast {

// A viewer's estimate of the cluster timebase, and the error that its display deadlines allow for.
//
// The estimate only schedules playout. It follows the relay that supplies the media, since another
// may have another time. The error of a frame is how much earlier than estimated its capture can
// have been, by its own CaptureBound. A round trip cannot show which direction was slow, so that
// contains the whole delay of the viewer's requests. If relays state their UTC offsets, it contains
// only the delay to the nearest of them, even after a failover to a distant one.
class ViewerClock {
 public:
  void add_sample(TimePoint now, ConnectionId session, const ClockSample& sample);
  // Call before media of session is used. It becomes the source if it is_primary, or if the source
  // has stopped sending media.
  void record_media(TimePoint now, ConnectionId session, bool is_primary,
                    const ReceivedMedia& media);
  // Makes session the source, unless the source is sending media.
  void select_idle_source(TimePoint now, ConnectionId session);
  void handle_stage_switch() { source_expiry_time_ = TimePoint::min(); }
  // Keeps the source, even if it is closed.
  void remove_sessions_if(const std::function<bool(ConnectionId)>& is_closed);

  bool has_estimate() const { return estimator_.has_estimate(); }
  // Returns the last ClockSample::error_bound of session, or zero.
  Duration get_relay_error(ConnectionId session) const;
  // Returns how much of the delay of the requests to session the UTC offsets exclude from the
  // error.
  Duration get_excluded_request_delay(ConnectionId session) const;
  // The following require has_estimate(). See ClockEstimator.
  ClusterTime get_cluster_time(TimePoint now) const { return estimator_.get_cluster_time(now); }
  TimePoint get_local_time(ClusterTime time) const { return estimator_.get_local_time(time); }
  // Returns max_frame_age if nothing proves the frame's age.
  Duration get_frame_error(TimePoint now, const FrameId& frame_id) const;
  // Predicts that of the next frames, from the source's last one.
  Duration get_error_bound(TimePoint now) const;
  // True if a frame that arrives at this age may miss its deadline.
  bool is_too_old(TimePoint now, Duration age) const {
    return age > get_max_ready_age(get_error_bound(now));
  }

 private:
  struct RelayClock {
    ClockSample sample{.request_send_time = TimePoint::min()};  // The newest.
    TimePoint sample_time;
    ClockEstimator monotonic_clock;
  };
  struct ReceivedFrame {
    FrameId frame_id;
    TimePoint earliest_capture_time;  // As in CaptureBound.
    TimePoint arrival_time;
  };

  void add_utc_offset(TimePoint now, const RelayClock& relay);
  OffsetRange compute_relay_offset(TimePoint now, const RelayClock& relay) const;
  void add_frame(TimePoint now, ConnectionId session, const FrameId& frame_id,
                 const CaptureBound& bound);
  std::optional<Duration> compute_error(TimePoint now, const ReceivedFrame& frame) const;
  Duration predict_error(TimePoint now) const;
  void select_source(ConnectionId session);

  std::map<ConnectionId, RelayClock> relay_clocks_;
  ConnectionId source_ = 0;
  TimePoint source_expiry_time_ = TimePoint::min();  // Advances with media of the stage.
  ClockEstimator estimator_;                         // Of the current and earlier sources.
  EncoderOffsetTable encoder_offsets_;
  std::optional<OffsetSample> utc_offset_;  // The viewer's own, from the samples of all relays.
  std::vector<ReceivedFrame> frames_;       // By arrival, within max_frame_age of the last.
  std::optional<ReceivedFrame> source_frame_;
};

}  // namespace voxcast
