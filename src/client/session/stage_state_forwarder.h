#pragma once

#include <map>
#include <optional>

#include "client/session/session_pool.h"

namespace voxcast {

// Passes a stage's signed state between the viewer's relays while they report different states, so
// that a relay that is partitioned from the other nodes learns of a hold. The relays decide which
// version is the later one.
class StageStateForwarder {
 public:
  StageStateForwarder(Transport& transport, const SessionPool& pool)
      : transport_(transport), pool_(pool) {}

  // Call after each SessionStatus of source.
  void request_proof(TimePoint now, const RelaySession& source);
  void forward_proof(const RelaySession& source, const StageProof& proof);
  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const { return timeout_; }

 private:
  Transport& transport_;
  const SessionPool& pool_;
  std::map<ConnectionId, TimePoint> recent_request_times_;
  std::optional<TimePoint> first_request_time_;  // Set while the states differ.
  TimePoint timeout_ = no_timeout;
};

}  // namespace voxcast
