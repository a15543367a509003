#pragma once

#include "client/session/relay_pool.h"

namespace voxcast {

// Decides when a viewer leaves a primary whose frames are fresh: for a drain, a lower load, a
// nearer region or UDP. FailoverPolicy runs the trial. Every method requires a primary.
class HandoverPolicy {
 public:
  HandoverPolicy(const RelayPool& pool, const ViewerOptions& options);

  // Call before the queries below.
  void update_state(TimePoint now);

  bool should_start_trial(TimePoint now, const RelayConnection& standby) const;
  // A candidate loses its trial once this is false.
  bool is_improvement(const RelayConnection& session) const;
  // Returns how long an admitted candidate sends beside the primary before it wins.
  Duration get_trial_duration() const;

 private:
  bool is_urgent(const RelayConnection& standby) const;
  bool is_target(TimePoint now, const RelayConnection& standby) const;

  const RelayPool& pool_;
  Duration handover_delay_;
  std::optional<TimePoint> handover_time_;  // Set while a standby is better than the primary.
};

}  // namespace voxcast
