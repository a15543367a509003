#include "rig/rig_messages.h"

#include <algorithm>

#include "core/byte_reader.h"
#include "core/byte_writer.h"

namespace voxcast {
namespace {

// Keeps differences between timestamps from overflowing.
constexpr std::int64_t max_timestamp_us = std::int64_t{1} << 61;

Bytes make_timed_header(MessageType type, auto time) {
  Bytes header = {static_cast<std::uint8_t>(type)};
  ByteWriter(header).write<std::int64_t>(time.time_since_epoch().count());
  return header;
}

Duration read_timestamp(ByteReader& reader) {
  const auto timestamp_us = reader.read<std::int64_t>();
  if (timestamp_us >= max_timestamp_us || timestamp_us <= -max_timestamp_us) reader.set_failed();
  return Duration(timestamp_us);
}

Duration read_timed_header(ByteReader& reader) {
  reader.read<std::uint8_t>();
  return read_timestamp(reader);
}

}  // namespace

Bytes make_rig_subscribe_message(const RigSubscribeMessage& fields) {
  Bytes message = {static_cast<std::uint8_t>(MessageType::RigSubscribe)};
  ByteWriter writer(message);
  writer.write<std::uint32_t>(fields.max_sample_count);
  writer.write<std::uint16_t>(fields.max_frame_rate_hz);
  writer.write<std::int64_t>(fields.frame_time.time_since_epoch().count());
  writer.write<std::uint32_t>(fields.fallback_sample_count);
  writer.write<std::int64_t>(fields.lease_duration.count());
  write_correction(writer, fields.proposed_correction);
  for (const auto& [start_time, area] : fields.crops) {
    writer.write<std::int64_t>(start_time.time_since_epoch().count());
    for (const float edge_m : {area.min_m[0], area.min_m[1], area.max_m[0], area.max_m[1]})
      writer.write<float>(edge_m);
  }
  return message;
}

Bytes make_rig_heartbeat_message(const RigHeartbeat& heartbeat) {
  Bytes message = make_timed_header(MessageType::RigHeartbeat, heartbeat.send_time);
  message.push_back(heartbeat.precedes_subsampled_image);
  ByteWriter writer(message);
  write_correction(writer, heartbeat.correction);
  if (heartbeat.crop_time)
    writer.write<std::int64_t>(heartbeat.crop_time->time_since_epoch().count());
  return message;
}

Bytes make_rig_image_header(ClusterTime capture_time) {
  return make_timed_header(MessageType::RigImage, capture_time);
}

Bytes make_rig_audio_header(const AudioPacket& packet) {
  Bytes header = make_timed_header(MessageType::RigAudio, packet.capture_time);
  ByteWriter(header).write<std::uint32_t>(packet.source_id);
  return header;
}

std::optional<RigSubscribeMessage> parse_rig_subscribe_message(ByteSpan message) {
  ByteReader reader(message);
  reader.read<std::uint8_t>();
  const auto max_sample_count = reader.read<std::uint32_t>();
  const auto max_frame_rate_hz = reader.read<std::uint16_t>();
  const ClusterTime frame_time(read_timestamp(reader));
  const auto fallback_sample_count = reader.read<std::uint32_t>();
  const Duration lease_duration = read_timestamp(reader);
  const RigCorrection correction = read_correction(reader);
  std::vector<ImageCrop> crops;
  while (!reader.has_failed() && reader.get_remaining_size() > 0 &&
         crops.size() < max_image_crop_count) {
    auto& [start_time, area] = crops.emplace_back();
    start_time = ClusterTime(read_timestamp(reader));
    for (float* edge_m : {&area.min_m[0], &area.min_m[1], &area.max_m[0], &area.max_m[1]})
      *edge_m = reader.read<float>();
  }
  if (!reader.is_complete() || !std::ranges::is_sorted(crops, {}, &ImageCrop::start_time))
    return std::nullopt;
  return RigSubscribeMessage{
      {max_sample_count, max_frame_rate_hz, frame_time, fallback_sample_count, lease_duration},
      correction,
      std::move(crops)};
}

std::optional<RigHeartbeat> parse_rig_heartbeat_message(ByteSpan message) {
  ByteReader reader(message);
  const TimePoint send_time(read_timed_header(reader));
  RigHeartbeat heartbeat{send_time, reader.read<std::uint8_t>() != 0, read_correction(reader)};
  if (reader.get_remaining_size() > 0) heartbeat.crop_time = ClusterTime(read_timestamp(reader));
  if (reader.has_failed()) return std::nullopt;
  return heartbeat;
}

std::optional<RigImageMessage> parse_rig_image_message(ByteSpan message) {
  ByteReader reader(message);
  const ClusterTime capture_time(read_timed_header(reader));
  if (reader.has_failed()) return std::nullopt;
  return RigImageMessage{capture_time, reader.read_bytes(reader.get_remaining_size())};
}

std::optional<AudioPacket> parse_rig_audio_message(ByteSpan message) {
  ByteReader reader(message);
  const ClusterTime capture_time(read_timed_header(reader));
  const auto source_id = reader.read<std::uint32_t>();
  const ByteSpan payload = reader.read_bytes(reader.get_remaining_size());
  if (payload.empty() || payload.size() > max_audio_payload_size) return std::nullopt;
  return AudioPacket{source_id, capture_time, Bytes(payload.begin(), payload.end())};
}

}  // namespace voxcast
