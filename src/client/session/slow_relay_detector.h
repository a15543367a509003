#pragma once

#include "client/session/session_pool.h"
#include "core/random.h"

namespace voxcast {

// Marks a session as slow once its relay has kept reporting a higher SessionStatus::delivery_age
// than another of the same region. The time that this takes differs among viewers, so that they
// leave over several seconds and see the load of those that left before them.
class SlowRelayDetector {
 public:
  explicit SlowRelayDetector(Random random);

  // Sets RelaySession::is_slow.
  void update_sessions(TimePoint now, SessionPool& pool);

 private:
  Duration min_slow_duration_;
  TimePoint next_update_time_ = TimePoint::min();
  // Each slow primary doubles the duration for the next, so a viewer does not follow a loss that
  // the audience's own links cause from relay to relay.
  int backoff_factor_ = 1;
  TimePoint backoff_end_time_ = TimePoint::min();
};

}  // namespace voxcast
