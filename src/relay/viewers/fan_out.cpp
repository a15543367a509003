#include "relay/viewers/fan_out.h"

#include <utility>

namespace voxcast {
namespace {

// About 1 ms of work at full detail. Between batches, the driver reads its clock and its input, so
// a new base layer does not wait behind the detail of every viewer.
constexpr std::size_t streams_per_batch = 16;
// The same for base layers. One pass over 2,000 streams takes most of a frame interval, and would
// leave no time for the requests and handshakes of a failover.
constexpr std::size_t base_layers_per_batch = 48;
// New frames keep extending the pass of a saturated thread, so other work then alternates with it.
constexpr Duration max_exclusive_pass_duration = 40ms;
constexpr Duration max_pacing_duration = 30ms;

}  // namespace

void FanOut::add_layer(TimePoint now, ClusterTime cluster_now, const ShardLayer& layer) {
  Stage& stage = stages_[layer.stage_id];
  const std::uint64_t completion_count = stage.store.get_tile_completion_count();
  if (!stage.store.add_layer(now, cluster_now, layer.layer)) return;
  if (stage.store.get_tile_completion_count() != completion_count)
    stage.schedule_streams(now, all_tiles_layer_count);
  if (layer.layer->tile_id != 0) return;
  const LayerArrival& arrival = stage.store.get_layer_arrivals().back();
  const StoredFrame& frame = stage.store.get_frames()[arrival.frame_index];
  if (arrival.layer_index == 0) {
    // A stage whose clock is ahead must not hide the progress of the others.
    last_capture_time_ =
        std::max(last_capture_time_, std::min(frame.frame_id.capture_time, cluster_now));
    stage.pacing_duration =
        is_paced_ ? std::min(stage.store.get_frame_interval(), max_pacing_duration) : 0us;
    stage.schedule_base_layer(now);
  }
  const bool is_complete = frame.prefix_layer_count >= layer.layer->layer_count;
  stage.schedule_streams(now, is_complete ? max_layer_count : frame.prefix_layer_count);
}

void FanOut::add_audio(TimePoint now, ClusterTime cluster_now, const ShardAudio& audio) {
  Stage& stage = stages_[audio.stage_id];
  if (stage.store.add_audio(now, cluster_now, audio.packet))
    stage.schedule_streams(now + max_viewer_audio_wait);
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

Duration FanOut::get_arrival_age(TimePoint now, StageId stage_id) const {
  const auto stage = stages_.find(stage_id);
  if (stage == stages_.end() || stage->second.store.get_frames().empty()) return {};
  const StoredFrame& frame = stage->second.store.get_frames().back();
  if (now - frame.local_capture_time > max_backbone_age) return {};
  return std::max(frame.arrival_time - frame.local_capture_time, 0us);
}

MediaSender& FanOut::start_stream(ConnectionId connection, StageId stage_id,
                                  const MediaSenderOptions& options) {
  Stage& stage = stages_[stage_id];
  std::unique_ptr<MediaSender> sender = remove_stream(connection);
  if (sender) {
    sender->switch_stage(stage.store, options.channel);
  } else {
    sender = make_media_sender(transport_, connection, stage.store, options);
  }
  locations_[connection] = {&stage, stage.streams.size()};
  stage.streams.push_back({.connection = connection, .sender = std::move(sender)});
  return *stage.streams.back().sender;
}

void FanOut::stop_stream(ConnectionId connection) { remove_stream(connection); }

void FanOut::shuffle_streams(Random& random) {
  for (auto& [stage_id, stage] : stages_) {
    random.shuffle_range(stage.streams);
    for (std::size_t index = 0; index < stage.streams.size(); ++index) {
      locations_.at(stage.streams[index].connection).index = index;
    }
  }
}

void FanOut::send_pending(TimePoint now, ConnectionId connection) {
  const auto location = locations_.find(connection);
  if (location == locations_.end()) return;
  const auto [stage, index] = location->second;
  stage->streams[index].sender->send_pending(now);
  stage->reschedule_stream(stage->streams[index]);
}

void FanOut::handle_feedback(TimePoint now, ConnectionId connection, ByteSpan message) {
  const auto location = locations_.find(connection);
  if (location == locations_.end()) return;
  const auto [stage, index] = location->second;
  stage->streams[index].sender->prefetch_state();
  stage->streams[index].sender->prefetch_queues();
  if (stage->streams[index].sender->handle_feedback(now, message))
    stage->reschedule_stream(stage->streams[index]);
}

void FanOut::handle_timeout(TimePoint now) {
  bool has_base_layers = false;
  for (auto& [stage_id, stage] : stages_) {
    if (stage.base_pass_remaining_count == 0) continue;
    stage.send_base_layers(now, transport_);
    has_base_layers |= stage.base_pass_remaining_count > 0 &&
                       now - stage.base_pass_time < max_exclusive_pass_duration;
  }
  if (has_base_layers) return;
  for (auto& [stage_id, stage] : stages_) {
    if (now >= stage.timeout) stage.serve_due_streams(now, transport_);
  }
}

TimePoint FanOut::get_next_timeout() const {
  TimePoint timeout = no_timeout;
  for (const auto& [stage_id, stage] : stages_) {
    timeout = std::min(timeout, stage.timeout);
    if (stage.base_pass_remaining_count > 0) timeout = std::min(timeout, stage.base_pass_time);
  }
  return timeout;
}

std::unique_ptr<MediaSender> FanOut::remove_stream(ConnectionId connection) {
  const auto location = locations_.find(connection);
  if (location == locations_.end()) return nullptr;
  const auto [stage, index] = location->second;
  std::swap(stage->streams[index], stage->streams.back());
  locations_.at(stage->streams[index].connection).index = index;
  locations_.erase(location);
  std::unique_ptr<MediaSender> sender = std::move(stage->streams.back().sender);
  stage->streams.pop_back();
  return sender;
}

// Runs, at time at the latest, each sender that awaits at most layer_count layers.
void FanOut::Stage::schedule_streams(TimePoint time, int layer_count) {
  for (Stream& stream : streams) {
    if (stream.awaited_layer_count <= layer_count) schedule_stream(stream, time);
  }
}

void FanOut::Stage::schedule_base_layer(TimePoint now) {
  if (base_pass_remaining_count == 0) base_pass_time = now;
  if (pacing_duration == 0us) base_pass_remaining_count = streams.size();
  for (Stream& stream : streams) schedule_stream(stream, now + stream.base_layer_wait);
}

void FanOut::Stage::schedule_stream(Stream& stream, TimePoint time) {
  // Whole milliseconds limit the wakeups.
  const Duration delay = std::chrono::floor<std::chrono::milliseconds>(
      pacing_duration * (&stream - streams.data()) / std::ssize(streams));
  stream.timeout = std::min(stream.timeout, time + delay);
  timeout = std::min(timeout, stream.timeout);
}

// Call after the stream's sender has sent what is pending.
void FanOut::Stage::reschedule_stream(Stream& stream) {
  stream.timeout = stream.sender->get_next_timeout();
  stream.awaited_layer_count = stream.sender->get_awaited_layer_count();
  stream.base_layer_wait = stream.sender->get_base_layer_wait();
  timeout = std::min(timeout, stream.timeout);
}

// Call before serving the stream at index. Each of the next ones takes a further step of loading
// its sender into the cache meanwhile, so that none waits for memory.
void FanOut::Stage::prefetch_streams(std::size_t index, Transport& transport, auto is_due) {
  const auto find_due_stream = [&](std::size_t due_index) {
    return due_index < streams.size() && is_due(streams[due_index]) ? &streams[due_index] : nullptr;
  };
  if (std::exchange(prefetched_index, index + 1) != index) streams[index].sender->prefetch_state();
  if (const Stream* stream = find_due_stream(index + 3)) __builtin_prefetch(stream->sender.get());
  if (const Stream* stream = find_due_stream(index + 2)) stream->sender->prefetch_state();
  if (const Stream* stream = find_due_stream(index + 1)) {
    stream->sender->prefetch_queues();
    transport.prefetch_connection(stream->connection);
  }
}

void FanOut::Stage::send_base_layers(TimePoint now, Transport& transport) {
  const auto is_due = [](const Stream& stream) { return stream.base_layer_wait == 0us; };
  // No detail can then delay a base layer, and a second visit would find the cache cold.
  const bool lacks_detail = store.get_frames().back().prefix_layer_count <= 1;
  std::size_t served_count = 0;
  for (; base_pass_remaining_count > 0 && base_pass_index < streams.size() &&
         served_count < base_layers_per_batch;
       --base_pass_remaining_count) {
    const std::size_t index = base_pass_index++;
    Stream& stream = streams[index];
    if (!is_due(stream)) continue;
    ++served_count;
    prefetch_streams(index, transport, is_due);
    if (lacks_detail && stream.awaited_layer_count > max_layer_count) {
      stream.sender->send_pending(now);
      reschedule_stream(stream);
    } else {
      stream.sender->send_base_layers(now);
    }
  }
  if (streams.empty()) base_pass_remaining_count = 0;
  if (base_pass_remaining_count == 0 || base_pass_index >= streams.size()) base_pass_index = 0;
}

void FanOut::Stage::serve_due_streams(TimePoint now, Transport& transport) {
  timeout = no_timeout;
  std::size_t served_count = 0;
  for (std::size_t count = 0; count < streams.size(); ++count, ++next_stream_index) {
    if (next_stream_index >= streams.size()) next_stream_index = 0;
    Stream& stream = streams[next_stream_index];
    if (stream.timeout <= now) {
      if (served_count++ == streams_per_batch) {
        timeout = stream.timeout;
        return;
      }
      prefetch_streams(next_stream_index, transport,
                       [now](const Stream& other) { return other.timeout <= now; });
      stream.sender->send_pending(now);
      reschedule_stream(stream);
    }
    timeout = std::min(timeout, stream.timeout);
  }
  // Each frame starts with the same viewer, so that no viewer sees the pass's length as jitter.
  next_stream_index = 0;
}

}  // namespace voxcast
