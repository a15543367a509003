#pragma once

#include "client/session/admission_tracker.h"
#include "client/session/relay_search.h"
#include "client/session/standby_manager.h"
#include "delivery/playout_buffer.h"

namespace voxcast {

enum class SessionRole : std::uint8_t { Active, Standby };

// Sends a viewer's JoinRequests, with its stage and credentials, and acts on admissions, redirects
// and refusals.
class JoinRequester {
 public:
  JoinRequester(RelayPool& pool, StallDetector& stall, RelaySearch& search,
                StandbyManager& standbys, AdmissionTracker& admission, const ViewerOptions& options,
                const PlayoutBuffer& playout, ViewerStatistics& statistics);

  void send_request(TimePoint now, RelayConnection& connection, SessionRole role);
  void switch_stage(TimePoint now, const StageName& stage);
  // These two may destroy connection.
  void handle_response(TimePoint now, RelayConnection& connection, const JoinResponse& response);
  void handle_closed(TimePoint now, RelayConnection& connection, const Error& reason);

  const StageName& get_stage() const { return stage_; }
  // Describes the latest refusal or failed handshake.
  const std::string& get_last_error() const { return last_error_; }

 private:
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

  RelayPool& pool_;
  StallDetector& stall_;
  RelaySearch& search_;
  StandbyManager& standbys_;
  AdmissionTracker& admission_;
  const ViewerOptions& options_;
  const PlayoutBuffer& playout_;
  ViewerStatistics& statistics_;
  StageName stage_;
  StageName admitted_stage_;
  std::string resume_token_;
  std::string last_error_;
};

}  // namespace voxcast
