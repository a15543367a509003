#include "rig/rig_server.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "cluster/topology.h"
#include "core/random.h"
#include "rig/cue_messages.h"
#include "rig/rig_messages.h"

namespace voxcast {
namespace {

// A socket may hold this much, or one image if that is larger, before images are skipped.
constexpr std::size_t min_queue_limit = 64 * 1024;
// After a pause, audio older than this is skipped: it could not reach a viewer in time.
constexpr Duration max_audio_backlog = 10 * audio_packet_duration;
// A single failed read stays in the status this long, so that whoever polls it raises an alarm.
constexpr Duration source_error_duration = 10s;

}  // namespace

RigServer::RigServer(Transport& transport, RigServerOptions options)
    : transport_(transport),
      options_(std::move(options)),
      timebase_(transport, options_.node_name, options_.timebase) {
  if (options_.audio_source) audio_encoder_.emplace();
}

std::optional<ClusterTime> RigServer::publish_image(TimePoint now, TimePoint captured_at,
                                                    RigImage image) {
  return publish_corrected_image(now, captured_at,
                                 serialize_image(correct_image(std::move(image))));
}

std::optional<ClusterTime> RigServer::publish_camera_image(TimePoint now, TimePoint captured_at,
                                                           const RigImage& image) {
  return publish_corrected_image(now, captured_at,
                                 serialize_image(corrector_.correct_camera_image(now, image)));
}

std::optional<ClusterTime> RigServer::publish_serialized_image(TimePoint now, TimePoint captured_at,
                                                               ByteSpan image) {
  if (corrector_.get_correction().version == 0)
    return publish_corrected_image(now, captured_at, image);
  Result<RigImage> parsed = parse_rig_image(image);
  return parsed ? publish_image(now, captured_at, *std::move(parsed)) : std::nullopt;
}

std::optional<ClusterTime> RigServer::publish_corrected_image(TimePoint now, TimePoint captured_at,
                                                              ByteSpan image) {
  if (!timebase_.is_synchronized() || captured_at > now) return std::nullopt;
  const ClusterTime capture_time = timebase_.get_cluster_time(now) - (now - captured_at);
  if (capture_time <= last_image_time_) return std::nullopt;
  last_image_time_ = capture_time;
  send_image(now, capture_time, image);
  return capture_time;
}

void RigServer::publish_audio(const AudioPacket& packet) {
  ++status_.audio_packet_count;
  send_to_subscribers(make_rig_audio_header(packet), packet.payload);
}

Status RigServer::publish_cue(TimePoint now, const Cue& cue) {
  VOXCAST_RETURN_IF_ERROR(validate_cue(cue));
  if (!timebase_.is_synchronized())
    return make_error(ErrorCode::Unavailable, "the rig does not know the cluster time yet");
  const ClusterTime cluster_now = timebase_.get_cluster_time(now);
  cues_.remove_expired_cues(cluster_now - max_frame_age);
  if (cues_.find_entry(cue.id) != nullptr) return {};
  const Duration max_lag = std::max(cue.duration, min_cue_repetition_duration - max_frame_age);
  if (cue.capture_time > cluster_now + max_cue_lead || cue.capture_time < cluster_now - max_lag) {
    return make_error(
        ErrorCode::InvalidInput,
        fmt::format("the cue's capture time is {:+.3f} s from now; expected from {:+g} to {:+g} s",
                    to_seconds(cue.capture_time - cluster_now), -to_seconds(max_lag),
                    to_seconds(max_cue_lead)));
  }
  if (!cues_.add_cue(cue)) {
    return make_error(
        ErrorCode::Conflict,
        fmt::format(
            "the rig holds {} cues, which is the limit; repeat this one once some have ended",
            CueSet::max_cue_count));
  }
  const Bytes message = make_rig_cue_message(cue);
  for (const auto& [connection, subscriber] : subscribers_)
    transport_.send_bytes(connection, message);
  return {};
}

void RigServer::set_membership(TimePoint now, const Membership& membership) {
  timebase_.set_membership(now, membership);
  const NodeRecord* node = find_node(membership, options_.node_name);
  if (node == nullptr) return;
  const StageRecord* stage = find_stage(membership, node->stage);
  if (stage == nullptr) return;
  frame_rate_hz_ = stage->frame_rate_hz;
  corrector_.set_volume(stage->volume_m);
}

// While the clock slews back, images that may still be displayed have the higher offset.
std::optional<Duration> RigServer::get_capture_offset(TimePoint now) const {
  const std::optional<TimebaseClock>& clock = timebase_.get_clock();
  if (!clock) return std::nullopt;
  return std::max(clock->get_offset(now), clock->get_offset(now - max_frame_age));
}

void RigServer::start_drain(TimePoint /*now*/) {
  is_draining_ = true;
  for (const auto& [connection, subscriber] : subscribers_) transport_.close_connection(connection);
  subscribers_.clear();
}

RigServerStatus RigServer::get_status() const {
  RigServerStatus status = status_;
  status.is_synchronized = timebase_.is_synchronized();
  status.subscriber_count = subscribers_.size();
  return status;
}

void RigServer::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  if (timebase_.handle_connected(now, connection, peer)) return;
  if (peer.role == Role::Viewer) {
    transport_.close_connection(connection);
  } else if (peer.role == Role::Encoder && peer.kind == TransportKind::WebSocket) {
    encoder_connections_.try_emplace(connection);
  }
}

void RigServer::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (const auto request = parse_message<CaptureClockRequest>(message)) {
    if (!encoder_connections_.contains(connection)) return;
    const CaptureClockResponse response{request->sequence_number, now, get_capture_offset(now),
                                        timebase_.get_time_service().find_utc_offset(now)};
    encoder_connections_[connection].record_response(response);
    send_control_message(transport_, connection, response);
  } else if (get_message_type(message) != MessageType::RigSubscribe) {
    timebase_.handle_message(now, connection, message);
  } else if (encoder_connections_.contains(connection) && !is_draining_) {
    const std::optional<RigSubscribeMessage> request = parse_rig_subscribe_message(message);
    if (!request) return;
    if (!subscribers_.contains(connection)) {
      next_heartbeat_time_ = now;
      for (const CueSet::Entry& entry : cues_.get_entries())
        transport_.send_bytes(connection, make_rig_cue_message(entry.cue));
    }
    subscribers_[connection] = {*request, now, request->crops};
    corrector_.adopt_correction(request->proposed_correction);
  }
}

void RigServer::handle_closed(TimePoint now, ConnectionId connection, const Error& /*reason*/) {
  timebase_.handle_closed(now, connection);
  encoder_connections_.erase(connection);
  subscribers_.erase(connection);
}

void RigServer::handle_timeout(TimePoint now) {
  timebase_.handle_timeout(now);
  if (timebase_.is_synchronized()) read_sources(now);
  if (now >= next_heartbeat_time_) {
    send_to_subscribers(make_rig_heartbeat_message({now, false, corrector_.get_correction()}), {});
    next_heartbeat_time_ = subscribers_.empty() ? no_timeout : now + max_rig_heartbeat_interval;
  }
}

TimePoint RigServer::get_next_timeout() const {
  return std::min({timebase_.get_next_timeout(), next_read_time_, next_heartbeat_time_});
}

void RigServer::read_sources(TimePoint now) {
  const ClusterTime cluster_time = timebase_.get_cluster_time(now);
  next_read_time_ = no_timeout;
  if (cluster_time > source_error_time_ + source_error_duration) status_.source_error.clear();
  const auto schedule_read = [&](ClusterTime time) {
    next_read_time_ = std::min(next_read_time_, now + std::max(time - cluster_time, 1us));
  };
  if (options_.audio_source) schedule_read(read_audio_source(cluster_time));
  if (options_.image_source) schedule_read(read_image_source(now, cluster_time));
}

// Frame times are multiples of the frame interval, so all rigs capture at the same instants.
ClusterTime RigServer::read_image_source(TimePoint now, ClusterTime cluster_time) {
  const double interval_us = 1e6 / frame_rate_hz_;
  const double frame_index = std::floor(cluster_time.time_since_epoch().count() / interval_us);
  const auto get_frame_time = [&](double index) {
    return ClusterTime(Duration(std::llround(std::ceil(index * interval_us))));
  };
  if (const ClusterTime capture_time = get_frame_time(frame_index);
      capture_time > last_image_time_) {
    constexpr Duration image_poll_interval = 2ms;
    const Result<bool> is_ready =
        options_.image_source->prefetch_images(capture_time, from_seconds(1 / frame_rate_hz_));
    if (!is_ready) record_source_error(capture_time, is_ready.error());
    if (!is_ready || !*is_ready)
      return std::min(cluster_time + image_poll_interval, get_frame_time(frame_index + 1));
    last_image_time_ = capture_time;
    auto image = options_.image_source->read_image(capture_time);
    if (!image) record_source_error(capture_time, image.error());
    for (const Cue& cue : options_.image_source->take_cues()) std::ignore = publish_cue(now, cue);
    if (image) send_image(now, capture_time, serialize_image(correct_image(*std::move(image))));
  }
  return get_frame_time(frame_index + 1);
}

ClusterTime RigServer::read_audio_source(ClusterTime cluster_time) {
  const ClusterTime end_time =
      cluster_time - cluster_time.time_since_epoch() % audio_packet_duration;
  ClusterTime capture_time =
      std::max(next_audio_time_.value_or(end_time), end_time - max_audio_backlog);
  const auto source_id = static_cast<std::uint32_t>(
      Random(options_.seed).derive_stream(options_.node_name).draw_bits());
  for (; capture_time < end_time; capture_time += audio_packet_duration) {
    AudioBlock block;
    const bool has_signal = options_.audio_source->read_block(capture_time, block);
    if (const Status status = options_.audio_source->get_read_status(); !status)
      record_source_error(capture_time, status.error());
    if (const auto timestamp = audio_delay_line_.shift_block(capture_time, block, has_signal))
      publish_audio({source_id, *timestamp, audio_encoder_->encode_block(block)});
  }
  next_audio_time_ = end_time;
  return end_time + audio_packet_duration;
}

void RigServer::record_source_error(ClusterTime capture_time, const Error& error) {
  status_.source_error = error.message;
  source_error_time_ = capture_time;
}

RigImage RigServer::correct_image(RigImage image) const {
  apply_correction(corrector_.get_correction(), image);
  return image;
}

ByteSpan RigServer::serialize_image(const RigImage& image) {
  status_.sample_count = image.depths.size();
  image_buffer_.clear();
  serialize_rig_image(image, image_buffer_);
  return image_buffer_;
}

void RigServer::send_image(TimePoint now, ClusterTime capture_time, ByteSpan image) {
  ++status_.image_count;
  image_queue_limit_ = std::max(min_queue_limit, image.size());
  std::optional<RigImage> parsed_image;
  const auto parse_image = [&]() -> const RigImage& {
    if (!parsed_image) {
      Result<RigImage> result = parse_rig_image(image);
      parsed_image = result ? *std::move(result) : RigImage();
    }
    return *parsed_image;
  };
  const auto send_part = [&](ConnectionId connection, const RigImage& part,
                             std::optional<ClusterTime> crop_time) {
    const std::uint32_t max_sample_count = subscribers_[connection].get_max_sample_count(now);
    const bool is_subsampled = part.depths.size() > max_sample_count;
    part_buffer_.clear();
    if (is_subsampled)
      serialize_rig_image(subsample_rig_image(part, max_sample_count), part_buffer_);
    if (!is_subsampled) serialize_rig_image(part, part_buffer_);
    const std::size_t queue_limit =
        crop_time ? std::max(min_queue_limit, part_buffer_.size()) : image_queue_limit_;
    if (admit_message(connection, part_buffer_.size(), queue_limit))
      send_image_message(now, connection, capture_time, part_buffer_, is_subsampled, crop_time);
  };

  std::vector<std::pair<ConnectionId, ClusterTime>> crop_times;
  std::vector<FloorArea> areas;
  for (const auto& [connection, subscriber] : subscribers_) {
    if (is_frame_skipped(subscriber.limits, frame_rate_hz_, capture_time)) continue;
    const std::uint32_t max_sample_count = subscriber.get_max_sample_count(now);
    if (!subscriber.crops.empty()) {
      const ImageCrop& crop = select_crop(subscriber.crops, capture_time);
      crop_times.emplace_back(connection, crop.start_time);
      areas.push_back(crop.area);
      continue;
    }
    // A sample takes several bytes, so a small image needs no parsing.
    if (image.size() > max_sample_count && parse_image().depths.size() > max_sample_count) {
      send_part(connection, parse_image(), std::nullopt);
    } else if (admit_message(connection, image.size(), image_queue_limit_)) {
      send_image_message(now, connection, capture_time, image, false, std::nullopt);
    }
  }
  if (!areas.empty()) {
    const std::span<const RigImage> parts = cropper_.crop_image(parse_image(), areas);
    for (std::size_t index = 0; index < parts.size(); ++index)
      send_part(crop_times[index].first, parts[index], crop_times[index].second);
  }
  if (!subscribers_.empty()) next_heartbeat_time_ = now + max_rig_heartbeat_interval;
}

void RigServer::send_image_message(TimePoint now, ConnectionId connection, ClusterTime capture_time,
                                   ByteSpan image, bool is_subsampled,
                                   std::optional<ClusterTime> crop_time) {
  if (const auto update = encoder_connections_[connection].update_offset(get_capture_offset(now)))
    send_control_message(transport_, connection, *update);
  transport_.send_bytes(
      connection,
      make_rig_heartbeat_message({now, is_subsampled, corrector_.get_correction(), crop_time}));
  const Bytes header = make_rig_image_header(capture_time);
  transport_.send_message(connection, std::array<ByteSpan, 2>{header, image});
}

void RigServer::send_to_subscribers(ByteSpan header, ByteSpan body) {
  const std::array parts = {header, body};
  // Images alone can fill a socket to twice their limit, which must not cost any audio.
  const std::size_t queue_limit = 2 * image_queue_limit_ + min_queue_limit;
  for (const auto& [connection, subscriber] : subscribers_) {
    if (get_message_type(header) == MessageType::RigAudio && !subscriber.crops.empty()) continue;
    if (admit_message(connection, body.size(), queue_limit))
      transport_.send_message(connection, parts);
  }
}

bool RigServer::admit_message(ConnectionId connection, std::size_t body_size,
                              std::size_t queue_limit) {
  if (transport_.get_queued_size(connection) <= queue_limit) return true;
  status_.skipped_message_count += body_size > 0;
  return false;
}

}  // namespace voxcast
