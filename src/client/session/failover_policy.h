#pragma once

#include "client/session/handover_policy.h"
#include "client/session/stall_detector.h"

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
  FailoverPolicy(const RelayPool& pool, const StallDetector& stall, const LoadPolicy& load,
                 const HandoverPolicy& handover)
      : pool_(pool), stall_(stall), load_(load), handover_(handover) {}

  // Returns a session that should be activated now, or null.
  RelayConnection* select_candidate(TimePoint now) const;
  TrialOutcome evaluate_trial(TimePoint now, const RelayConnection& candidate) const;
  // True if a candidate is expected to be admitted, or to deliver a frame, in a moment.
  bool has_pending_trial(TimePoint now) const;
  // True if the next answer from connection could end a freeze.
  bool should_probe(TimePoint now, const RelayConnection& connection) const;

 private:
  bool is_eligible(TimePoint now, const RelayConnection& standby) const;
  bool is_equally_overloaded(TimePoint now, const RelayConnection& standby) const;
  bool is_failover_target(TimePoint now, const RelayConnection& standby) const;
  bool is_redundant(const RelayConnection& candidate) const;
  bool is_trial_pending(TimePoint now, const RelayConnection& connection) const;
  bool is_untried_since_resume(const RelayConnection& standby) const;

  const RelayPool& pool_;
  const StallDetector& stall_;
  const LoadPolicy& load_;
  const HandoverPolicy& handover_;
};

}  // namespace voxcast
