#include "harness/scenario/viewer/emulated_viewer.h"

#include "harness/scenario/link/emulated_link.h"
#include "harness/scenario/viewer/emulated_session.h"

namespace voxcast {
namespace {

constexpr std::size_t socket_buffer_size = 212'992;  // The default of Linux.
constexpr Duration join_retry_interval = 1ms;

}  // namespace

EmulatedViewer::EmulatedViewer(const Plan& plan, int viewer_index, ViewerOptions options,
                               ViewerEndpoint& endpoint, ViewerDecoder& decoder,
                               TimePoint time_zero)
    : plan_(plan),
      endpoint_(endpoint),
      decoder_(decoder),
      time_zero_(time_zero),
      options_(std::move(options)),
      record_{.viewer_index = viewer_index} {
  steps_ = list_viewer_steps(plan.viewers[viewer_index]);
  steps_.push_back({infinite_run_time, ViewerAction::Leave});
  std::ranges::reverse(steps_);
  next_step_time_ = steps_.back().time;
}

EmulatedViewer::~EmulatedViewer() = default;

ViewerRecord EmulatedViewer::finish(TimePoint now) {
  advance_to(now);
  leave_show(false);
  return std::move(record_);
}

void EmulatedViewer::handle_connected(TimePoint now, ConnectionId connection,
                                      const PeerInfo& peer) {
  advance_to(now);
  if (!session_) return;
  if (pause_count_ == 0) return session_->handle_connected(now_, connection, peer);
  deferred_inputs_.emplace_back([=, this] { session_->handle_connected(now_, connection, peer); });
}

void EmulatedViewer::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  advance_to(now);
  if (!session_) return;
  count_received_message(message.size());
  if (pause_count_ == 0) return session_->handle_message(now_, connection, message);
  if ((deferred_size_ += message.size()) > socket_buffer_size) return;
  deferred_inputs_.emplace_back([this, connection, copy = Bytes(message.begin(), message.end())] {
    session_->handle_message(now_, connection, copy);
  });
}

void EmulatedViewer::handle_closed(TimePoint now, ConnectionId connection, const Error& reason) {
  advance_to(now);
  if (!session_) return;
  if (pause_count_ == 0) return session_->handle_closed(now_, connection, reason);
  deferred_inputs_.emplace_back([=, this] { session_->handle_closed(now_, connection, reason); });
}

void EmulatedViewer::handle_refused(TimePoint now, ConnectionId connection, Duration retry_delay) {
  advance_to(now);
  if (!session_) return;
  const auto deliver = [=, this] { session_->handle_refused(now_, connection, retry_delay); };
  if (pause_count_ == 0) return deliver();
  deferred_inputs_.emplace_back(deliver);
}

void EmulatedViewer::handle_timeout(TimePoint now) {
  advance_to(now);
  if (session_ && pause_count_ == 0) session_->handle_timeout(now_);
}

TimePoint EmulatedViewer::get_next_timeout() const {
  const RunTime time = session_ && pause_count_ == 0
                           ? std::min(next_step_time_, session_->get_next_timeout())
                           : next_step_time_;
  return time == infinite_run_time ? no_timeout : time_zero_ + time;
}

void EmulatedViewer::advance_to(TimePoint now) {
  const RunTime time = std::max(now_, now - time_zero_);
  while (next_step_time_ <= time) {
    if (steps_.back().action == ViewerAction::Join && decoding_session_ &&
        decoding_session_->is_decoder_busy()) {
      next_step_time_ = time + join_retry_interval;
      break;
    }
    now_ = std::max(now_, next_step_time_);
    execute_step(steps_.back());
    steps_.pop_back();
    next_step_time_ = steps_.back().time;
  }
  now_ = time;
}

void EmulatedViewer::execute_step(const ViewerStep& step) {
  if (session_ && pause_count_ > 0) session_->resume_playback(now_);
  switch (step.action) {
    case ViewerAction::Join:
      return join_show();
    case ViewerAction::Leave:
    case ViewerAction::LeaveSilently:
      return leave_show(step.action == ViewerAction::LeaveSilently);
    case ViewerAction::Pause:
      if (++pause_count_ == 1 && session_) session_->handle_timeout(now_);
      return;
    case ViewerAction::Resume:
      if (--pause_count_ == 0) resume_session();
      return;
    case ViewerAction::SwitchStage:
      if (session_) session_->switch_stage(now_, step.stage_index);
      return;
    case ViewerAction::Seek:
      if (session_ && pause_count_ == 0) session_->seek_to(now_, step.position_fraction);
      return;
    case ViewerAction::ChangeAddress:
      return endpoint_.change_address();
  }
}

void EmulatedViewer::join_show() {
  const ViewerPlan& viewer = plan_.viewers[record_.viewer_index];
  options_.stage = plan_.stages[viewer.get_stage_index(now_)].name;
  options_.has_websocket_fallback = false;  // An emulated link carries only datagrams.
  options_.retry_interval = viewer.retry_interval;
  if (viewer.rewind) options_.start_position = {SeekOrigin::Live, *viewer.rewind};
  options_.seed = Random(viewer.seed).derive_stream(record_.sessions.size()).draw_bits();
  decoding_session_.reset();
  session_ = std::make_unique<EmulatedSession>(now_, plan_, options_, endpoint_, decoder_, record_);
}

void EmulatedViewer::leave_show(bool is_silent) {
  if (!session_) return;
  if (is_silent) endpoint_.discard_connections();
  session_->leave(now_);
  if (session_->is_decoder_busy()) decoding_session_ = std::move(session_);
  session_.reset();
  deferred_inputs_.clear();
}

void EmulatedViewer::resume_session() {
  deferred_size_ = 0;
  for (const auto& deliver_input : std::exchange(deferred_inputs_, {})) deliver_input();
}

void EmulatedViewer::count_received_message(std::size_t message_size) {
  add_received_size(record_.received_sizes, now_,
                    message_size + datagram_overhead_size + udp_ipv4_header_size);
}

}  // namespace voxcast
