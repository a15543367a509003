#pragma once

#include <functional>
#include <memory>

#include "client/viewer_types.h"
#include "harness/scenario/plan/plan.h"
#include "harness/scenario/record/run_record.h"
#include "harness/scenario/viewer/viewer_environment.h"
#include "harness/scenario/viewer/viewer_steps.h"

namespace voxcast {

class EmulatedSession;

// One viewer of a plan, on either engine: joins, leaves, sleeps, switches stage and changes address
// when its ViewerPlan says so, and records what it displays. The engine drives it as the handler
// of endpoint. A time earlier than that of the previous call counts as that time.
class EmulatedViewer : public ConnectionHandler {
 public:
  // options has the relay addresses, the ticket and the payload mode; the plan supplies the rest.
  // time_zero is run time 0 on the caller's clock.
  EmulatedViewer(const Plan& plan, int viewer_index, ViewerOptions options,
                 ViewerEndpoint& endpoint, ViewerDecoder& decoder, TimePoint time_zero);
  ~EmulatedViewer() override;

  // Leaves, and returns the record. Call it once, last.
  ViewerRecord finish(TimePoint now);
  const ViewerRecord& get_record() const { return record_; }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_refused(TimePoint now, ConnectionId connection, Duration retry_delay) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  void advance_to(TimePoint now);
  void execute_step(const ViewerStep& step);
  void join_show();
  void leave_show(bool is_silent);
  void resume_session();
  void count_received_message(std::size_t message_size);

  const Plan& plan_;
  ViewerEndpoint& endpoint_;
  ViewerDecoder& decoder_;
  TimePoint time_zero_;
  RunTime now_ = -infinite_run_time;
  RunTime next_step_time_;
  std::unique_ptr<EmulatedSession> session_;
  int pause_count_ = 0;
  std::vector<ViewerStep> steps_;                       // The next one is last.
  std::unique_ptr<EmulatedSession> decoding_session_;   // Has left, but its last decode still runs.
  std::vector<std::function<void()>> deferred_inputs_;  // Arrived during a pause.
  std::size_t deferred_size_ = 0;
  ViewerOptions options_;
  ViewerRecord record_;
};

}  // namespace voxcast
