#pragma once

#include "client/session/admission_tracker.h"
#include "client/session/failover_policy.h"
#include "client/session/standby_manager.h"
#include "delivery/playout_buffer.h"

namespace voxcast {

// Gets a viewer admitted and keeps it subscribed. It sends the requests that give each session the
// role that FailoverPolicy chooses for it, and handles the responses.
class RelaySelector {
 public:
  // Updates the admission and failover counters of statistics.
  RelaySelector(Transport& transport, const ViewerOptions& options, const PlayoutBuffer& playout,
                ViewerStatistics& statistics);

  // These three may destroy connection.
  void handle_response(TimePoint now, RelayConnection& connection, const JoinResponse& response);
  void handle_closed(TimePoint now, RelayConnection& connection, const Error& reason);
  // Call after each new base layer of a connection.
  void handle_frame(TimePoint now, const RelayConnection& connection, const ClockEstimator& clock);
  void switch_stage(TimePoint now, const StageName& stage);
  void stop();

  // Call after each control message or change of a connection, and at get_next_timeout().
  void update_sessions(TimePoint now);
  TimePoint get_next_timeout() const;

  // May be null.
  RelayConnection* get_primary() const { return pool_.get_primary(); }
  RelayPool& get_pool() { return pool_; }
  const RelayPool& get_pool() const { return pool_; }
  const StageName& get_stage() const { return stage_; }
  // Returns Full or Denied while refusals keep the viewer out.
  std::optional<ViewerState> get_refusal_state() const { return admission_.get_refusal_state(); }
  // Describes the latest refusal or failed handshake.
  const std::string& get_last_error() const { return last_error_; }

 private:
  enum class SessionRole : std::uint8_t { Active, Standby };

  void handle_admission(TimePoint now, const RelayConnection& connection,
                        const JoinResponse& response);
  void handle_refusal(TimePoint now, RelayConnection& connection, const JoinResponse& response,
                      bool was_active);
  bool try_correct_request(TimePoint now, JoinResult result);
  void continue_join_attempt(TimePoint now, RelayConnection& connection,
                             const JoinResponse& response);
  void request_stage(TimePoint now, const StageName& stage);
  std::optional<ResumePoint> get_resume_point(TimePoint now,
                                              const RelayConnection& connection) const;
  void send_request(TimePoint now, RelayConnection& connection, SessionRole role);

  void detect_stall(TimePoint now);
  void assign_roles(TimePoint now);
  void promote_candidate(TimePoint now, RelayConnection& candidate);
  TimePoint update_connections(TimePoint now);
  TimePoint send_due_messages(TimePoint now);

  TimePoint next_update_time_ = no_timeout;
  RelayPool pool_;
  FailoverPolicy policy_;
  RelaySearch search_;
  StandbyManager standbys_;
  AdmissionTracker admission_;
  const ViewerOptions& options_;
  const PlayoutBuffer& playout_;
  ViewerStatistics& statistics_;
  StageName stage_;
  StageName admitted_stage_;
  std::string resume_token_;
  std::string last_error_;
  bool is_stopped_ = false;
};

}  // namespace voxcast
