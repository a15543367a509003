#pragma once

#include <optional>

#include "client/viewer_clock.h"
#include "core/time.h"
#include "delivery/frame_interval_estimator.h"

namespace voxcast {

// How much later than average a frame or an answer may arrive, until the jitter is known to be
// lower. It leaves a failover within 250 ms.
inline constexpr Duration max_jitter_margin = 55ms;

// Learns the mean age, jitter and interval of the frames from one relay, and says when the next
// frame is overdue.
class FreshnessMonitor {
 public:
  // Starts the wait for a first frame: after an admission, a stage switch or an announced pause.
  void restart(TimePoint now, Duration timeout = max_frame_age);
  // Takes each new base layer. One that is too old to be displayed counts as missing.
  void add_frame(TimePoint now, ClusterTime capture_time, const ViewerClock& clock);

  // Takes the relay's SessionStatus::frame_jitter.
  void set_relay_jitter(Duration jitter) { relay_jitter_ = jitter; }

  // Returns how long the relay's own stalls may delay a frame or an answer.
  Duration get_stall_margin() const;
  // Returns when the next frame counts as missing.
  TimePoint get_overdue_time() const { return overdue_time_; }
  Duration get_jitter_margin() const { return jitter_margin_; }
  Duration get_frame_interval() const { return frame_interval_.get_interval(); }

 private:
  TimePoint overdue_time_ = no_timeout;
  std::optional<Duration> smoothed_age_;
  Duration jitter_margin_ = max_jitter_margin;
  Duration relay_jitter_{};
  FrameIntervalEstimator frame_interval_;
};

}  // namespace voxcast
