#pragma once

#include <optional>

#include "calibration/rig_correction.h"
#include "core/audio_packet.h"
#include "protocol/message_type.h"
#include "rig/image_cropping.h"
#include "rig/image_subsampling.h"

// The messages between a rig and an encoder, over WebSocket. Numbers are little-endian.
//
//   RigSubscribe  encoder to rig; the ImageLimits: uint32 max_sample_count, uint16
//                 max_frame_rate_hz, int64 frame_time in microseconds, uint32
//                 fallback_sample_count, int64 lease_duration in microseconds. A repeat replaces
//                 them. Then the RigCorrection that the encoder proposes. For a tile, each
//                 ImageCrop follows: int64 start_time in microseconds, and four floats
//   RigHeartbeat  int64 send time in microseconds, on the rig's monotonic clock; uint8 1 if the
//                 image that follows is subsampled; the rig's RigCorrection; if that image is
//                 cropped, the int64 start_time of its ImageCrop. It precedes each
//                 image, and also shows that a rig whose camera delivers nothing is reachable
//   RigImage      int64 capture time in microseconds, serialized image
//   RigAudio      int64 capture time in microseconds, uint32 source_id, Opus packet
//   RigCue        see cue_messages.h
namespace voxcast {

inline constexpr Duration max_rig_heartbeat_interval = 50ms;

struct RigHeartbeat {
  TimePoint send_time;
  bool precedes_subsampled_image = false;
  RigCorrection correction;
  std::optional<ClusterTime> crop_time = {};
};

struct RigSubscribeMessage : ImageLimits {
  RigCorrection proposed_correction;
  // Sorted by start_time. With any, the rig sends no audio, and the sample counts limit the crop.
  std::vector<ImageCrop> crops = {};
};

struct RigImageMessage {
  ClusterTime capture_time;
  ByteSpan serialized_image;  // Points into the message.
};

Bytes make_rig_subscribe_message(const RigSubscribeMessage& fields);
Bytes make_rig_heartbeat_message(const RigHeartbeat& heartbeat);
// The serialized image follows the result.
Bytes make_rig_image_header(ClusterTime capture_time);
// The payload follows the result.
Bytes make_rig_audio_header(const AudioPacket& packet);

std::optional<RigSubscribeMessage> parse_rig_subscribe_message(ByteSpan message);
std::optional<RigHeartbeat> parse_rig_heartbeat_message(ByteSpan message);
std::optional<RigImageMessage> parse_rig_image_message(ByteSpan message);
std::optional<AudioPacket> parse_rig_audio_message(ByteSpan message);

}  // namespace voxcast
