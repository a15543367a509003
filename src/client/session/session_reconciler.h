#pragma once

#include "client/session/admission_tracker.h"
#include "client/session/connection_planner.h"
#include "delivery/playout_buffer.h"

namespace voxcast {

// Gets a viewer admitted, and keeps its best-ranked session the primary. A session that outranks
// the primary first runs as a trial beside it, so a wrong guess loses no frame.
class SessionReconciler {
 public:
  // Updates the admission and failover counters of statistics.
  SessionReconciler(Transport& transport, const ViewerOptions& options, const ViewerClock& clock,
                    const PlayoutBuffer& playout, ViewerStatistics& statistics);

  // Call after each control message or change of a connection, and at get_next_timeout().
  void reconcile_sessions(TimePoint now);
  TimePoint get_next_timeout() const;
  void switch_stage(TimePoint now, const StageName& stage);
  void set_time_shifted(TimePoint now, bool is_time_shifted);
  void close_sessions();

  // These may destroy session. handle_frame() takes each new base layer.
  void handle_frame(TimePoint now, const RelaySession& session);
  void handle_response(TimePoint now, RelaySession& session, const JoinResponse& response);
  void handle_denial(TimePoint now, RelaySession& session, const AccessDenial& denial);
  void handle_closed(TimePoint now, RelaySession& session, const Error& reason);
  void handle_refused_handshake(TimePoint now, RelaySession& session, Duration retry_delay);

  void handle_connected(TimePoint now, RelaySession& session) {
    planner_.handle_connected(now, session);
  }
  void handle_hints(TimePoint now, const SourceHints& hints) { planner_.handle_hints(now, hints); }

  SessionPool& get_pool() { return pool_; }
  const SessionPool& get_pool() const { return pool_; }
  // May be null.
  RelaySession* get_primary() const { return pool_.get_primary(); }
  const AdmissionTracker& get_admission() const { return admission_; }

 private:
  void update_claims(TimePoint now);
  bool has_trial_won(TimePoint now, const RelaySession& trial) const;
  bool has_trial_lost(TimePoint now, const RelaySession& trial) const;
  RelaySession* select_new_trial(TimePoint now) const;
  bool is_link_saturated(TimePoint now) const;
  void promote_trial(TimePoint now, RelaySession& trial);
  void demote_primary(TimePoint now, RelaySession& primary, const RelaySession& successor);
  void request_state(TimePoint now, RelaySession& session, SessionState state);
  void repeat_requests(TimePoint now);
  void handle_refusal(TimePoint now, RelaySession& session, const JoinResponse& response);
  void confirm_refusal(TimePoint now, RelaySession& session, const JoinResponse& response);
  bool has_live_session(TimePoint now, SessionState state) const;

  TimePoint next_update_time_ = no_timeout;
  SessionPool pool_;
  SessionRanker ranker_;
  ConnectionPlanner planner_;
  AdmissionTracker admission_;
  const ViewerOptions& options_;
  const ViewerClock& clock_;
  const PlayoutBuffer& playout_;
  ViewerStatistics& statistics_;
  bool is_refused_as_too_far_ = false;  // By the last answer to a request for media.
  bool is_closed_ = false;
};

}  // namespace voxcast
