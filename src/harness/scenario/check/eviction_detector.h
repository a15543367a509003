#pragma once

#include <optional>
#include <set>

#include "harness/scenario/run_time.h"
#include "transport/transport.h"

namespace voxcast {

// Finds evictions in what one viewer receives, independently of the client. A viewer is evicted if,
// after its admission, a relay refuses it or closes the connection that carries its media, and no
// relay serves or admits it within max_readmission_delay. A relay without frames serves the viewer
// by answering a ping on the connection that last carried media, if that is still admitted.
class EvictionDetector {
 public:
  static constexpr Duration max_readmission_delay = 2s;

  void handle_message(RunTime now, ConnectionId connection, ByteSpan message);
  void handle_closed(RunTime now, ConnectionId connection);
  // Inputs at now were queued during a viewer_pause, in which a session may rightly expire.
  void handle_resume(RunTime now);
  std::optional<RunTime> get_eviction_time(RunTime now) const;

 private:
  void record_rejection(RunTime now);

  bool is_admitted_ = false;
  std::set<ConnectionId> admitted_connections_;  // Their last JoinResponse was Admitted.
  ConnectionId media_connection_ = 0;
  RunTime media_time_ = -infinite_run_time;
  RunTime resume_time_ = -infinite_run_time;
  std::optional<RunTime> rejection_time_;
  std::optional<RunTime> eviction_time_;
};

}  // namespace voxcast
