#include "relay/viewers/fan_out.h"

#include <utility>

namespace voxcast {
namespace {

// About 1 ms of work at full detail. Between batches, the driver reads its clock and its input, so
// a new base layer does not wait behind the detail of every viewer.
constexpr std::size_t streams_per_batch = 16;

}  // namespace

void FanOut::add_layer(TimePoint now, ClusterTime cluster_now, const ShardLayer& layer) {
  Stage& stage = schedule_pass(now, layer.stage_id);
  stage.store.add_layer(now, cluster_now, layer.layer);
  stage.has_new_base_layer |= layer.layer->layer_index == 0;
}

void FanOut::add_audio(TimePoint now, ClusterTime cluster_now, const ShardAudio& audio) {
  schedule_pass(now, audio.stage_id).store.add_audio(now, cluster_now, audio.packet);
}

std::optional<ClusterTime> FanOut::get_newest_capture_time(TimePoint now, StageId stage_id) const {
  const auto stage = stages_.find(stage_id);
  if (stage == stages_.end()) return std::nullopt;
  const RingBuffer<StoredFrame>& frames = stage->second.store.get_frames();
  std::optional<ClusterTime> newest_time;
  for (auto index = frames.get_begin_index(); index < frames.get_end_index(); ++index) {
    const StoredFrame& frame = frames[index];
    if (!frame.layers[0] || now - frame.local_capture_time > max_frame_age) continue;
    newest_time = std::max(newest_time, std::optional(frame.frame_id.capture_time));
  }
  return newest_time;
}

MediaSender& FanOut::start_stream(ConnectionId connection, StageId stage_id,
                                  const MediaSenderOptions& options) {
  Stage& stage = stages_[stage_id];
  Stream& stream = streams_[connection];
  if (stream.sender) {
    detach_stream(stream);
    stream.sender->switch_stage(stage.store, options.channel);
  } else {
    stream.connection = connection;
    stream.sender = make_media_sender(transport_, connection, stage.store, options);
  }
  stream.stage_id = stage_id;
  stage.streams.push_back(&stream);
  return *stream.sender;
}

void FanOut::stop_stream(ConnectionId connection) {
  if (Stream* stream = find_stream(connection)) detach_stream(*stream);
  streams_.erase(connection);
}

void FanOut::send_pending(TimePoint now, ConnectionId connection) {
  if (Stream* stream = find_stream(connection)) send_media(now, *stream);
}

void FanOut::handle_feedback(TimePoint now, ConnectionId connection, ByteSpan message) {
  Stream* stream = find_stream(connection);
  if (stream != nullptr && stream->sender->handle_feedback(now, message)) schedule_sender(*stream);
}

void FanOut::handle_timeout(TimePoint now) {
  send_new_media(now);
  send_paced_media(now);
}

TimePoint FanOut::get_next_timeout() const {
  return std::min(new_media_time_, timers_.empty() ? no_timeout : timers_.top().first);
}

FanOut::Stage& FanOut::schedule_pass(TimePoint now, StageId stage_id) {
  Stage& stage = stages_[stage_id];
  if (!stage.streams.empty()) {
    stage.unserved_stream_count = stage.streams.size();
    new_media_time_ = std::min(new_media_time_, now);
  }
  return stage;
}

void FanOut::detach_stream(Stream& stream) {
  Stage& stage = stages_.at(stream.stage_id);
  std::erase(stage.streams, &stream);
  // The indices have moved, so an unfinished pass visits every stream again.
  if (stage.unserved_stream_count > 0) stage.unserved_stream_count = stage.streams.size();
}

FanOut::Stream* FanOut::find_stream(ConnectionId connection) {
  const auto match = streams_.find(connection);
  return match == streams_.end() ? nullptr : &match->second;
}

void FanOut::send_new_media(TimePoint now) {
  for (auto& [stage_id, stage] : stages_) {
    if (!std::exchange(stage.has_new_base_layer, false)) continue;
    for (Stream* stream : stage.streams) stream->sender->send_base_layers(now);
  }
  bool has_unserved_streams = false;
  for (auto& [stage_id, stage] : stages_) {
    const std::size_t batch_size = std::min(stage.unserved_stream_count, streams_per_batch);
    for (std::size_t index = 0; index < batch_size; ++index) {
      stage.next_stream_index %= stage.streams.size();
      send_media(now, *stage.streams[stage.next_stream_index++]);
    }
    stage.unserved_stream_count -= batch_size;
    // Each frame starts with the same viewer, so that no viewer sees the pass's length as jitter.
    if (stage.unserved_stream_count == 0) stage.next_stream_index = 0;
    has_unserved_streams |= stage.unserved_stream_count > 0;
  }
  if (!has_unserved_streams) new_media_time_ = no_timeout;
}

void FanOut::send_paced_media(TimePoint now) {
  for (std::size_t index = 0;
       index < streams_per_batch && !timers_.empty() && timers_.top().first <= now; ++index) {
    const auto [time, connection] = timers_.top();
    timers_.pop();
    Stream* stream = find_stream(connection);
    if (stream == nullptr || stream->timer_time != time) continue;
    stream->timer_time = no_timeout;
    send_media(now, *stream);
  }
}

void FanOut::send_media(TimePoint now, Stream& stream) {
  stream.sender->send_pending(now);
  schedule_sender(stream);
}

// A timer that is already pending and earlier stays: waking a sender early is harmless.
void FanOut::schedule_sender(Stream& stream) {
  const TimePoint timeout = stream.sender->get_next_timeout();
  if (timeout >= stream.timer_time) return;
  stream.timer_time = timeout;
  timers_.emplace(timeout, stream.connection);
}

}  // namespace voxcast
