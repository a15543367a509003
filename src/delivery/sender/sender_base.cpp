#include "delivery/sender/sender_base.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

// Bounds the memory that a WebSocket peer which stops reading can hold.
constexpr std::size_t max_socket_queue_size = 256 << 10;

// Among the frames with a base layer, returns the first to arrive of those captured from min_time
// on, or else the newest. Returns the end index if there is none.
std::uint64_t find_first_frame(const RingBuffer<StoredFrame>& frames, ClusterTime min_time) {
  std::uint64_t newest_index = frames.get_end_index();
  for (auto index = frames.get_begin_index(); index < frames.get_end_index(); ++index) {
    if (!frames[index].layers[0]) continue;
    const ClusterTime capture_time = frames[index].frame_id.capture_time;
    if (capture_time >= min_time) return index;
    if (!frames.contains(newest_index) || capture_time > frames[newest_index].frame_id.capture_time)
      newest_index = index;
  }
  return newest_index;
}

}  // namespace

SenderBase::SenderBase(Transport& transport, ConnectionId connection, const FrameStore& store,
                       const MediaSenderOptions& options)
    : store_(&store),
      options_(options),
      transmitter_(transport, connection, options.transport_kind, store, options.channel),
      transport_(&transport),
      connection_(connection) {}

bool SenderBase::prepare_to_send(TimePoint now) {
  if (options_.earliest_capture_time == ClusterTime::max()) return false;
  if (needs_restart_) restart_stream();
  process_abandoned_layers();
  const RingBuffer<StoredAudio>& audio = store_->get_audio();
  audio_index_ = std::max(audio_index_, audio.get_begin_index());
  while (audio.contains(audio_index_) &&
         now - audio[audio_index_].local_capture_time > get_max_age())
    ++audio_index_;
  return true;
}

void SenderBase::send_base_layers(TimePoint now) {
  if (!prepare_to_send(now)) return;
  queue_base_layers(now);
  transmitter_.send_urgent_packets(now, get_pacing());
}

void SenderBase::send_pending(TimePoint now) {
  next_timeout_ = no_timeout;
  if (!prepare_to_send(now)) return;
  const TimePoint frame_timeout = queue_frames(now);
  const TimePoint audio_timeout = queue_overdue_audio(now);
  next_timeout_ =
      std::min({frame_timeout, audio_timeout, transmitter_.send_due_packets(now, get_pacing())});
}

bool SenderBase::handle_feedback(TimePoint now, ByteSpan message) {
  if (!parse_media_feedback(message, feedback_) || !transmitter_.handle_feedback(now, feedback_))
    return false;
  process_abandoned_layers();
  apply_feedback(now, feedback_);
  send_pending(now);
  return true;
}

void SenderBase::switch_stage(const FrameStore& store, MediaChannel channel) {
  store_ = &store;
  transmitter_.switch_channel(store, channel);
  needs_restart_ = true;
}

void SenderBase::set_earliest_capture_time(ClusterTime capture_time) {
  if (capture_time > options_.earliest_capture_time) transmitter_.drop_blocks_before(capture_time);
  options_.earliest_capture_time = capture_time;
  if (capture_time == ClusterTime::max()) needs_restart_ = true;
}

void SenderBase::set_layer_limit(int layer_limit) {
  if (layer_limit < options_.layer_limit) transmitter_.drop_unsent_layers(layer_limit);
  options_.layer_limit = layer_limit;
}

MediaSenderStatus SenderBase::get_status() const {
  const TransmitCounters& counters = transmitter_.get_counters();
  const LinkState& link = transmitter_.get_link();
  return {.sent_size = counters.sent_size,
          .parity_size = counters.parity_size,
          .delivered_size = counters.delivered_size,
          .sent_packet_count = counters.sent_packet_count,
          .repair_packet_count = counters.repair_packet_count,
          .reported_packet_count = counters.reported_packet_count,
          .lost_packet_count = counters.lost_packet_count,
          .sent_frame_count = sent_frame_count_,
          .layer_count = last_layer_count_,
          .capacity_mbps = to_megabits_per_second(link.capacity),
          .round_trip_time = link.min_round_trip_time,
          .queue_delay = link.standing_delay};
}

void SenderBase::queue_block(BlockContent content) {
  content.has_capture_bound = options_.sends_capture_bounds && content.layer_begin == 0;
  const StoredFrame& frame = store_->get_frames()[*content.frame_index];
  if (content.layer_begin == 0) ++sent_frame_count_;
  if (content.is_last) last_layer_count_ = content.layer_end;
  schedule_block(content, frame.frame_id.capture_time, frame.local_capture_time);
}

bool SenderBase::is_frame_sendable(TimePoint now, const StoredFrame& frame) const {
  return frame.frame_id.capture_time >= options_.earliest_capture_time &&
         now - frame.local_capture_time <= get_max_age() && !is_receiver_unresponsive();
}

bool SenderBase::is_receiver_unresponsive() const {
  return options_.transport_kind == TransportKind::WebSocket &&
         transport_->get_queued_size(connection_) > max_socket_queue_size;
}

Duration SenderBase::get_max_age() const {
  if (options_.mode == SenderMode::Backbone) return max_backbone_age;
  return max_frame_age -
         std::min(transmitter_.get_link().min_round_trip_time, max_frame_age / 2) / 2;
}

void SenderBase::restart_stream() {
  needs_restart_ = false;
  const std::optional<ResumePoint> resume_point = options_.resume_point;
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  first_frame_index_ = find_first_frame(
      frames, resume_point ? resume_point->first_capture_time : ClusterTime::max());

  const RingBuffer<StoredAudio>& audio = store_->get_audio();
  audio_index_ = audio.get_end_index();
  while (frames.contains(first_frame_index_) && audio.contains(audio_index_ - 1) &&
         audio[audio_index_ - 1].packet.capture_time >=
             frames[first_frame_index_].frame_id.capture_time)
    --audio_index_;

  const RingBuffer<LayerArrival>& arrivals = store_->get_layer_arrivals();
  arrival_index_ = arrivals.get_begin_index();
  while (arrivals.contains(arrival_index_) &&
         arrivals[arrival_index_].frame_index != first_frame_index_)
    ++arrival_index_;
  reset_frames(resume_point ? resume_point->layer_count : 0);
  options_.resume_point.reset();
}

const LayerArrival* SenderBase::poll_layer_arrival() {
  const RingBuffer<LayerArrival>& arrivals = store_->get_layer_arrivals();
  arrival_index_ = std::max(arrival_index_, arrivals.get_begin_index());
  while (arrival_index_ < arrivals.get_end_index()) {
    const LayerArrival& arrival = arrivals[arrival_index_++];
    if (arrival.frame_index >= first_frame_index_ &&
        store_->get_frames().contains(arrival.frame_index))
      return &arrival;
  }
  return nullptr;
}

void SenderBase::process_abandoned_layers() {
  for (const AbandonedLayer& layer : transmitter_.get_abandoned_layers())
    handle_abandoned_layer(layer);
  transmitter_.get_abandoned_layers().clear();
}

TimePoint SenderBase::queue_overdue_audio(TimePoint now) {
  const RingBuffer<StoredAudio>& audio = store_->get_audio();
  const Duration max_wait = get_max_audio_wait();
  while (audio.contains(audio_index_)) {
    const StoredAudio& oldest = audio[audio_index_];
    if (now < oldest.arrival_time + max_wait) return oldest.arrival_time + max_wait;
    if (is_receiver_unresponsive()) {
      ++audio_index_;
    } else {
      schedule_block({}, ClusterTime::max(), oldest.local_capture_time);
    }
  }
  return no_timeout;
}

// Returns the oldest capture time that it added.
ClusterTime SenderBase::add_pending_audio(BlockContent& content) {
  const RingBuffer<StoredAudio>& audio = store_->get_audio();
  ClusterTime oldest_time = ClusterTime::max();
  for (; audio.contains(audio_index_) && content.audio_count < max_block_audio_count;
       ++audio_index_) {
    const ClusterTime capture_time = audio[audio_index_].packet.capture_time;
    if (capture_time >= options_.earliest_capture_time) {
      if (content.audio_count++ == 0) content.first_audio_index = audio_index_;
      oldest_time = std::min(oldest_time, capture_time);
    } else if (content.audio_count > 0) {
      break;  // A block has consecutive packets.
    }
  }
  const auto repeated_audio_count =
      static_cast<std::size_t>(store_->get_frame_interval() / audio_packet_duration + 1);
  const std::size_t max_count =
      std::min(content.audio_count + repeated_audio_count, max_block_audio_count);
  while (repeats_audio_ && content.audio_count > 0 && content.audio_count < max_count &&
         audio.contains(content.first_audio_index - 1)) {
    const ClusterTime capture_time = audio[content.first_audio_index - 1].packet.capture_time;
    if (capture_time < options_.earliest_capture_time) break;
    --content.first_audio_index;
    ++content.audio_count;
    oldest_time = std::min(oldest_time, capture_time);
  }
  return oldest_time;
}

void SenderBase::schedule_block(BlockContent content, ClusterTime capture_time,
                                TimePoint local_capture_time) {
  if (content.is_urgent()) capture_time = std::min(capture_time, add_pending_audio(content));
  if (!content.frame_index && content.audio_count == 0) return;
  transmitter_.add_block(
      content, {.capture_time = capture_time,
                .expiry_time = local_capture_time + get_max_age(),
                .repair_deadline = local_capture_time + get_repair_age(content.is_urgent())});
}

}  // namespace voxcast
