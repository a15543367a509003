#pragma once

#include <optional>

#include "core/audio_packet.h"
#include "protocol/message_type.h"

// The messages between a rig and an encoder, over WebSocket. Numbers are little-endian.
//
//   RigSubscribe  encoder to rig; uint32 max_sample_count of an image. A repeat replaces the limit
//   RigHeartbeat  int64 send time in microseconds, on the rig's monotonic clock. It precedes each
//                 image, and also shows that a rig whose camera delivers nothing is reachable
//   RigImage      int64 capture time in microseconds, serialized image
//   RigAudio      int64 capture time in microseconds, uint32 source_id, Opus packet
//
// Earlier releases send the first two without their field, and ignore it.
namespace voxcast {

inline constexpr Duration rig_heartbeat_interval = 200ms;
inline constexpr std::uint32_t unlimited_sample_count = UINT32_MAX;

struct RigImageMessage {
  ClusterTime capture_time;
  ByteSpan serialized_image;  // Points into the message.
};

Bytes make_rig_subscribe_message(std::uint32_t max_sample_count);
Bytes make_rig_heartbeat_message(TimePoint send_time);
// The serialized image follows the result.
Bytes make_rig_image_header(ClusterTime capture_time);
// The payload follows the result.
Bytes make_rig_audio_header(const AudioPacket& packet);

// Returns max_sample_count.
std::uint32_t parse_rig_subscribe_message(ByteSpan message);
// Returns the send time.
std::optional<TimePoint> parse_rig_heartbeat_message(ByteSpan message);
std::optional<RigImageMessage> parse_rig_image_message(ByteSpan message);
std::optional<AudioPacket> parse_rig_audio_message(ByteSpan message);

}  // namespace voxcast
