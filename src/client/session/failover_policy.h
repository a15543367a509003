#pragma once

#include "client/session/freshness_monitor.h"
#include "client/session/handover_policy.h"
#include "client/session/load_policy.h"
#include "client/session/relay_search.h"

namespace voxcast {

enum class TrialOutcome : std::uint8_t { Undecided, Won, Lost };

// Decides which relay a viewer takes media from. A change is a trial: a standby becomes a candidate
// and sends media beside the primary until one of them proves fresher, so a wrong guess loses no
// frame. Without a primary, the first candidate that is admitted wins.
//
// Late frames alone start no trial, since the access link may be the cause. All relays share that
// link's queue, so once a standby answers a ping, whatever the primary had sent by then has
// arrived or is lost. A frame counts against the primary only if it was overdue at the time when
// the pong would have arrived through an empty queue.
class FailoverPolicy {
 public:
  FailoverPolicy(const RelayPool& pool, const ViewerOptions& options);

  // Starts the wait for a first frame from the primary.
  void restart(TimePoint now);
  void add_primary_frame(TimePoint now, ClusterTime capture_time, const ClockEstimator& clock);
  // Starts or ends a stall: an interval in which a frame from the primary is overdue. Call before
  // the queries below whenever there is a primary.
  void update_state(TimePoint now);
  // The viewer has resumed from a suspension into a stall, which then counts from now.
  void handle_resume(TimePoint now) { stall_start_time_ = resume_time_ = now; }

  std::optional<TimePoint> get_stall_start_time() const { return stall_start_time_; }
  bool is_stalled() const { return stall_start_time_.has_value(); }
  // True unless the primary is stalled for lack of frames of its own. Requires a primary.
  bool is_primary_sending() const {
    return !is_stalled() || has_newer_frames(*pool_.get_primary());
  }
  // Returns a session that should be activated now, or null.
  RelayConnection* select_candidate(TimePoint now) const;
  TrialOutcome evaluate_trial(TimePoint now, const RelayConnection& candidate) const;
  // True if a candidate is expected to be admitted, or to deliver a frame, in a moment.
  bool has_pending_trial(TimePoint now) const;
  // True if the next answer from connection could end a freeze.
  bool should_probe(TimePoint now, const RelayConnection& connection) const;
  // Returns nothing if the current sessions may suffice. Requires a primary.
  std::optional<SearchRate> select_search_rate(TimePoint now) const;
  // Returns when the next stall starts unless a frame arrives; no_timeout during a stall.
  TimePoint get_next_timeout() const {
    return stall_start_time_ ? no_timeout : monitor_.get_overdue_time();
  }

 private:
  void end_stall();
  bool is_primary_lost(TimePoint now) const;
  bool is_eligible(TimePoint now, const RelayConnection& standby) const;
  bool is_equally_overloaded(TimePoint now, const RelayConnection& standby) const;
  bool is_failover_target(TimePoint now, const RelayConnection& standby) const;
  bool is_trial_pending(TimePoint now, const RelayConnection& connection) const;
  bool has_newer_frames(const RelayConnection& connection) const;
  bool is_untried_since_resume(const RelayConnection& standby) const;

  std::optional<TimePoint> stall_start_time_;
  FreshnessMonitor monitor_;
  const RelayPool& pool_;
  std::optional<TimePoint> resume_time_;  // Set until the stall ends.
  bool is_silence_announced_ = false;

  HandoverPolicy handover_;
  LoadPolicy load_;

  Duration search_delay_{};        // From the silence of the primary to an urgent search.
  bool was_primary_lost_ = false;  // In this stall.
};

}  // namespace voxcast
