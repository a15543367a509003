#include "encoder/backlog_encoder.h"

#include "rig/rig_messages.h"

namespace voxcast {
namespace {

// From the first offer. By then the other rigs have made theirs, and the live show has recovered.
constexpr Duration start_delay = 2s;
// The session then ends, and the next offer starts another at the first unreleased second.
constexpr Duration step_timeout = 5s;
// The pause after each frame, as a multiple of the time that it took.
constexpr int pause_factor = 1, overloaded_pause_factor = 9;
// FrameMatcher completes a frame within this many frame intervals.
constexpr int max_match_interval_count = 3;

ClusterTime get_second_start(ClusterTime time) {
  return std::chrono::floor<std::chrono::seconds>(time);
}

}  // namespace

BacklogEncoder::BacklogEncoder(Transport& transport, StageRecord stage,
                               StagePipelineFactory make_pipeline, SecondCallback handle_second)
    : transport_(transport),
      stage_(std::move(stage)),
      frame_interval_(from_seconds(1 / stage_.frame_rate_hz)),
      make_pipeline_(std::move(make_pipeline)),
      handle_second_(std::move(handle_second)) {}

void BacklogEncoder::handle_message(TimePoint now, ConnectionId connection,
                                    const NodeName& rig_name, ByteSpan message) {
  if (const auto status = parse_message<RigBacklogStatus>(message))
    return handle_status(now, connection, *status);
  if (!session_ || !session_->awaited_connections.contains(connection)) return;
  const auto is_requested = [&](ClusterTime time) {
    return session_->request.start_time <= time && time < session_->request.end_time;
  };
  const ByteSpan capture = message.subspan(1);
  if (get_message_type(capture) == MessageType::RigAudio) {
    const auto packet = parse_rig_audio_message(capture);
    if (packet && is_requested(packet->capture_time))
      session_->media.emplace(packet->capture_time, *packet);
    return;
  }
  const auto fields = parse_rig_image_message(capture);
  if (!fields || !is_requested(fields->capture_time)) return;
  // The matcher's clock is the capture time.
  const TimePoint match_time(session_->request.start_time.time_since_epoch());
  if (auto image = parse_rig_image(fields->serialized_image))
    session_->matcher.add_image(match_time, rig_name, fields->capture_time, *std::move(image));
}

void BacklogEncoder::handle_status(TimePoint now, ConnectionId connection,
                                   const RigBacklogStatus& status) {
  if (!status.end_time) {
    if (!session_)
      session_.emplace(
          Session{{stage_.frame_rate_hz, frame_interval_}, ClusterTime::max(), now + start_delay});
    session_->connections.insert(connection);
    if (session_->request.end_time != ClusterTime()) return;
  } else if (!session_ || status.end_time != session_->request.end_time ||
             session_->awaited_connections.erase(connection) == 0) {
    return;
  }
  Session& session = *session_;
  session.next_time = std::min(session.next_time, status.next_time.value_or(ClusterTime::max()));
  if (session.step != Step::Fetch || !session.awaited_connections.empty()) return;
  // This node has recorded the rest live, although a rig may have been cut off.
  if (session.next_time >= first_live_time_) session.next_time = ClusterTime::max();
  while (auto frame = session.matcher.poll_frame(TimePoint(session.next_time.time_since_epoch())))
    session.frames.push_back(*std::move(frame));
  session.step = Step::Pause;
  session.timeout = now;
}

bool BacklogEncoder::handle_layer(TimePoint now, const SharedLayer& layer) {
  const ClusterTime time = layer->frame_id.capture_time;
  if (session_ && session_->step == Step::Encode && time == session_->submitted_capture_time) {
    session_->media.emplace(time, layer);
    if (layer->layer_index + 1 == layer->layer_count) {
      session_->step = Step::Pause;
      session_->timeout = now + (now - session_->submit_time) *
                                    (is_overloaded_ ? overloaded_pause_factor : pause_factor);
    }
    return true;
  }
  if (time > last_live_time_ + max_frame_age + frame_interval_) first_live_time_ = time;
  last_live_time_ = std::max(last_live_time_, time);
  return false;
}

void BacklogEncoder::handle_timeout(TimePoint now, bool is_overloaded) {
  is_overloaded_ = is_overloaded;
  if (now < get_next_timeout()) return;
  if (session_->step == Step::Fetch) return session_.reset();
  // A frame that the pipeline fails to encode is skipped.
  if (session_->frames.empty()) return request_captures(now);
  submit_frame(now);
}

void BacklogEncoder::submit_frame(TimePoint now) {
  Session& session = *session_;
  CapturedFrame frame = std::move(session.frames.front());
  session.frames.pop_front();
  if (!session.pipeline) session.pipeline = make_pipeline_(stage_);
  session.step = Step::Encode;
  session.submitted_capture_time = frame.capture_time;
  session.submit_time = now;
  session.timeout = now + step_timeout;
  session.pipeline->submit_frame(std::move(frame), {session.submitted_capture_time});
}

void BacklogEncoder::request_captures(TimePoint now) {
  Session& session = *session_;
  const bool is_finished = session.next_time >= first_live_time_;
  const ClusterTime release_time =
      is_finished
          ? std::max(last_live_time_, session.request.end_time)
          : get_second_start(session.next_time - max_match_interval_count * frame_interval_);
  while (!session.media.empty() && session.media.begin()->first < release_time) {
    const auto end = session.media.lower_bound(get_second_start(session.media.begin()->first) + 1s);
    std::vector<RecordedContent> media;
    while (session.media.begin() != end)
      media.push_back(std::move(session.media.extract(session.media.begin()).mapped()));
    handle_second_(now, std::move(media));
  }
  session.request = {release_time};
  if (!is_finished)
    session.request = {release_time, session.next_time, session.next_time + frame_interval_};
  for (const ConnectionId connection : session.connections)
    send_control_message(transport_, connection, session.request);
  if (is_finished) return session_.reset();
  session.awaited_connections = session.connections;
  session.next_time = ClusterTime::max();
  session.step = Step::Fetch;
  session.timeout = now + step_timeout;
}

}  // namespace voxcast
