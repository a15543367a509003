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
  // These three may destroy connection.
  void handle_denial(TimePoint now, RelayConnection& connection, const AccessDenial& denial);
  void handle_response(TimePoint now, RelayConnection& connection, const JoinResponse& response);
  void handle_closed(TimePoint now, RelayConnection& connection, const Error& reason);

  const StageName& get_stage() const { return stage_; }
  // Describes the latest refusal or failed handshake.
  const std::string& get_last_error() const { return last_error_; }
  // Returns the refusal that get_last_error() describes.
  std::optional<JoinResult> get_last_refusal() const { return last_refusal_; }
  const std::string& get_resume_token() const { return resume_token_; }

 private:
  void handle_admission(TimePoint now, const RelayConnection& connection,
                        const JoinResponse& response);
  void handle_refusal(TimePoint now, RelayConnection& connection, const JoinResponse& response,
                      bool was_active);
  bool try_correct_request(TimePoint now, JoinResult result);
  void continue_join_attempt(TimePoint now, RelayConnection& connection,
                             const JoinResponse& response);
  void set_last_refusal(std::optional<JoinResult> result);
  void stop_joining(TimePoint now, JoinResult cause);
  void check_request_size(TimePoint now);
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
  std::optional<JoinResult> last_refusal_;
};

}  // namespace voxcast
