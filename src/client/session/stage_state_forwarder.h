#pragma once

#include <map>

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

 private:
  Transport& transport_;
  const SessionPool& pool_;
  std::map<ConnectionId, TimePoint> recent_request_times_;
};

}  // namespace voxcast
