#pragma once

#include "client/session/freshness_monitor.h"
#include "client/session/load_policy.h"

namespace voxcast {

// Watches the primary's frames and status, and says when it has stalled and when it is probably
// lost. A silence that the primary announced is no stall, unless another relay has media.
class StallDetector {
 public:
  StallDetector(const RelayPool& pool, const LoadPolicy& load) : pool_(pool), load_(load) {}

  // Starts the wait for a first frame from the primary.
  void restart(TimePoint now);
  void add_primary_frame(TimePoint now, ClusterTime capture_time, const ViewerClock& clock);
  // Starts or ends a stall: an interval in which a frame from the primary is overdue. Requires a
  // primary.
  void update_state(TimePoint now);
  // The viewer has resumed from a suspension into a stall, which then counts from now.
  void handle_resume(TimePoint now) { stall_start_time_ = resume_time_ = now; }

  std::optional<TimePoint> get_stall_start_time() const { return stall_start_time_; }
  bool is_stalled() const { return stall_start_time_.has_value(); }
  // True unless the primary is stalled for lack of frames of its own. Requires a primary.
  bool is_primary_sending() const {
    return !is_stalled() || has_newer_frames(*pool_.get_primary());
  }
  // True if the primary is silent or cut off. Requires a primary.
  bool is_primary_lost(TimePoint now) const;
  // True if the primary's frames arrive too late to be displayed, and a nearer relay's might not.
  bool is_primary_too_distant() const {
    return pool_.get_primary()->is_last_frame_too_old() &&
           pool_.get_primary()->get_min_round_trip_time() > distant_round_trip_time;
  }
  // True if connection's relay reports frames that the primary has not delivered.
  bool has_newer_frames(const RelayConnection& connection) const;
  // Returns nothing unless a suspension preceded the current stall.
  std::optional<TimePoint> get_resume_time() const { return resume_time_; }
  TimePoint get_overdue_time() const { return monitor_.get_overdue_time(); }
  Duration get_frame_interval() const { return monitor_.get_frame_interval(); }
  // Returns when the next stall starts unless a frame arrives; no_timeout during a stall.
  TimePoint get_next_timeout() const {
    return stall_start_time_ ? no_timeout : monitor_.get_overdue_time();
  }

 private:
  void end_stall();

  std::optional<TimePoint> stall_start_time_;
  FreshnessMonitor monitor_;
  const RelayPool& pool_;
  const LoadPolicy& load_;
  std::optional<TimePoint> resume_time_;
  bool is_silence_announced_ = false;
  Duration search_delay_{};        // From the silence of the primary to an urgent search.
  bool was_primary_lost_ = false;  // In this stall.
};

}  // namespace voxcast
