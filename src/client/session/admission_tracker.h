#pragma once

#include "client/viewer_types.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

enum class RefusalAction : std::uint8_t {
  FollowRedirect,
  RepeatRequest,
  TryOtherRelays,
  EndAttempt
};

// Holds a viewer's stage and credentials, and tracks its join attempts: how many relays one may
// try, when the next one starts, and what the application is told. It updates the admission fields
// of ViewerStatistics.
class AdmissionTracker {
 public:
  AdmissionTracker(const ViewerOptions& options, ViewerStatistics& statistics);

  JoinRequest make_request(bool is_standby, bool requires_ticket) const;
  // Allows an attempt at once, unless the ticket is revoked or in use.
  void switch_stage(const StageName& stage);
  // Sets JoinRequest::is_time_shifted, and allows an attempt at once after a refusal as TooFar.
  void set_time_shifted(bool is_time_shifted);
  // Does nothing during an attempt.
  void start_attempt(TimePoint now);
  void handle_admission(TimePoint now, const JoinResponse& response);
  // Forgets the refusals of other relays during a stall that has ended.
  void handle_primary_frame();
  // Returns to the previous stage if result refuses a stage switch. Returns false otherwise.
  bool correct_request(JoinResult result);
  // Takes the refusal of a request for media, while no other relay sends any.
  RefusalAction handle_refusal(TimePoint now, const JoinResponse& response, bool has_redirect);
  // True if result denies the viewer unless another relay, whose membership, keys, clock or version
  // may differ, admits it.
  bool needs_confirmation(JoinResult result) const;
  // Takes such a refusal instead of handle_refusal(). Returns TryOtherRelays or EndAttempt.
  RefusalAction handle_unconfirmed_refusal(TimePoint now, const JoinResponse& response,
                                           bool has_other_relay);
  // Call at get_confirmation_deadline(). Ends the attempt unless has_live_primary.
  void handle_confirmation_timeout(TimePoint now, bool has_live_primary);
  // No attempt follows, so two devices do not take a seat from each other.
  void stop_attempts(JoinResult cause);
  // Reports the cluster as full to a viewer that it has neither admitted nor refused for another
  // cause.
  void handle_refused_handshake();
  void handle_connection_error(const Error& reason);

  const StageName& get_stage() const { return stage_; }
  // Describes the latest refusal or failed handshake.
  const std::string& get_last_error() const { return last_error_; }
  // Returns the refusal that get_last_error() describes.
  std::optional<JoinResult> get_last_refusal() const { return last_refusal_; }
  const std::string& get_resume_token() const { return resume_token_; }
  TimePoint get_first_attempt_time() const { return first_attempt_time_; }
  // no_timeout after stop_attempts().
  TimePoint get_next_attempt_time() const { return next_attempt_time_; }
  // no_timeout unless a refusal awaits the answers of other relays.
  TimePoint get_confirmation_deadline() const { return confirmation_deadline_; }
  // Returns Full, Denied or TooFar while refusals keep the viewer out.
  std::optional<ViewerState> get_refusal_state() const { return refusal_state_; }

 private:
  int get_max_refusal_count() const;
  void check_request_size();
  void set_last_refusal(std::optional<JoinResult> result);
  void fail_attempt(JoinResult result, TimePoint next_attempt_time);
  void clear_refusal();

  const ViewerOptions& options_;
  ViewerStatistics& statistics_;
  StageName stage_;
  StageName admitted_stage_;
  std::string resume_token_;
  std::string last_error_;
  std::optional<JoinResult> last_refusal_;
  std::optional<ViewerState> refusal_state_;
  TimePoint first_attempt_time_;
  TimePoint next_attempt_time_ = TimePoint::min();
  TimePoint confirmation_deadline_ = no_timeout;
  JoinResult unconfirmed_refusal_ = JoinResult::UnknownStage;
  bool is_attempt_running_ = false;
  bool is_time_shifted_ = false;
  unsigned attempt_count_ = 0;
  int refusal_count_ = 0;  // In this attempt.
};

// Outlasts a handshake within a region.
inline constexpr Duration search_step_interval = 250ms;
// After a refusal or a closed connection.
inline constexpr Duration min_retry_delay = 100ms;

// True if result holds for every relay and stage.
constexpr bool is_final_refusal(JoinResult result) {
  return result == JoinResult::TicketRevoked || result == JoinResult::TicketInUse;
}

// Returns how long a relay gets no further request after its refusal.
Duration get_retry_delay(const JoinResponse& refusal);

}  // namespace voxcast
