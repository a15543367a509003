#pragma once

#include "client/viewer_types.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

// Tracks a viewer's join attempts: how many relays one may try, when the next one starts, and what
// the application is told. It updates the admission fields of ViewerStatistics.
class AdmissionTracker {
 public:
  AdmissionTracker(const ViewerOptions& options, ViewerStatistics& statistics)
      : options_(options), statistics_(statistics) {}

  // Does nothing during an attempt.
  void start_attempt(TimePoint now);
  void handle_admission(TimePoint now);
  // Returns whether the attempt may go on to another relay.
  bool handle_refusal(JoinResult result);
  // A new viewer learns of a full relay at once, while it tries the next one.
  void handle_redirect(JoinResult result);
  // Enters state Full or Denied. The next attempt starts at retry_time or later.
  void fail_attempt(TimePoint now, JoinResult result, TimePoint retry_time);
  // Allows an attempt at once, as for another stage.
  void clear_refusal();

  TimePoint get_first_attempt_time() const { return first_attempt_time_; }
  TimePoint get_next_attempt_time() const { return next_attempt_time_; }
  // Returns Full or Denied while refusals keep the viewer out.
  std::optional<ViewerState> get_refusal_state() const { return refusal_state_; }

 private:
  const ViewerOptions& options_;
  ViewerStatistics& statistics_;
  std::optional<ViewerState> refusal_state_;
  TimePoint first_attempt_time_;
  TimePoint next_attempt_time_ = TimePoint::min();
  bool is_attempt_running_ = false;
  unsigned attempt_count_ = 0;
  int refusal_count_ = 0;  // In this attempt.
};

// Returns how long a relay gets no further request after its refusal.
Duration get_retry_delay(const JoinResponse& refusal);

}  // namespace voxcast
