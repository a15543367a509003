#include "rig/rig_messages.h"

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

Duration read_timed_header(ByteReader& reader) {
  reader.read<std::uint8_t>();
  const auto timestamp_us = reader.read<std::int64_t>();
  if (timestamp_us >= max_timestamp_us || timestamp_us <= -max_timestamp_us) reader.set_failed();
  return Duration(timestamp_us);
}

}  // namespace

Bytes make_rig_subscribe_message(std::uint32_t max_sample_count) {
  Bytes message = {static_cast<std::uint8_t>(MessageType::RigSubscribe)};
  ByteWriter(message).write<std::uint32_t>(max_sample_count);
  return message;
}

Bytes make_rig_heartbeat_message(TimePoint send_time) {
  return make_timed_header(MessageType::RigHeartbeat, send_time);
}

Bytes make_rig_image_header(ClusterTime capture_time) {
  return make_timed_header(MessageType::RigImage, capture_time);
}

Bytes make_rig_audio_header(const AudioPacket& packet) {
  Bytes header = make_timed_header(MessageType::RigAudio, packet.capture_time);
  ByteWriter(header).write<std::uint32_t>(packet.source_id);
  return header;
}

std::uint32_t parse_rig_subscribe_message(ByteSpan message) {
  ByteReader reader(message);
  reader.read<std::uint8_t>();
  const auto max_sample_count = reader.read<std::uint32_t>();
  return reader.has_failed() ? unlimited_sample_count : max_sample_count;
}

std::optional<TimePoint> parse_rig_heartbeat_message(ByteSpan message) {
  ByteReader reader(message);
  const TimePoint send_time(read_timed_header(reader));
  if (reader.has_failed()) return std::nullopt;
  return send_time;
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
