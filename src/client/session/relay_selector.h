#pragma once

#include "client/session/failover_policy.h"
#include "client/session/join_requester.h"

namespace voxcast {

// Gets a viewer admitted and keeps it subscribed. Each update_sessions() runs these steps in order:
//   1. StallDetector notices that the primary's frames have stopped.
//   2. FailoverPolicy gives each session a role, and JoinRequester asks its relay for it.
//   3. StandbyManager replaces failed standbys, and RelaySearch tries more relays if none helps.
//   4. Each RelayConnection sends its due pings and retries.
class RelaySelector {
 public:
  // Updates the admission and failover counters of statistics.
  RelaySelector(Transport& transport, const ViewerOptions& options, const PlayoutBuffer& playout,
                ViewerStatistics& statistics);

  // Call after each new base layer of a connection. It may destroy connection.
  void handle_frame(TimePoint now, const RelayConnection& connection, const ViewerClock& clock);
  // Call after each control message or change of a connection, and at get_next_timeout().
  void update_sessions(TimePoint now);
  TimePoint get_next_timeout() const;
  void stop();

  // May be null.
  RelayConnection* get_primary() const { return pool_.get_primary(); }
  RelayPool& get_pool() { return pool_; }
  const RelayPool& get_pool() const { return pool_; }
  JoinRequester& get_requester() { return requester_; }
  const JoinRequester& get_requester() const { return requester_; }
  // Returns Full or Denied while refusals keep the viewer out.
  std::optional<ViewerState> get_refusal_state() const { return admission_.get_refusal_state(); }

 private:
  void detect_stall(TimePoint now);
  void assign_roles(TimePoint now);
  void promote_candidate(TimePoint now, RelayConnection& candidate);
  TimePoint update_connections(TimePoint now);
  TimePoint send_due_messages(TimePoint now);

  TimePoint next_update_time_ = no_timeout;
  RelayPool pool_;
  LoadPolicy load_;
  StallDetector stall_;
  HandoverPolicy handover_;
  FailoverPolicy policy_;
  RelaySearch search_;
  StandbyManager standbys_;
  AdmissionTracker admission_;
  JoinRequester requester_;
  ViewerStatistics& statistics_;
  bool is_stopped_ = false;
};

}  // namespace voxcast
