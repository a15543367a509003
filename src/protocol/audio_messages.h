#pragma once

#include "core/audio_packet.h"
#include "core/identity.h"
#include "protocol/message_codec.h"

// A viewer whose audio is about to run out fetches the missing packets from a standby relay, which
// takes one round trip. A failover takes at least two.
namespace voxcast {

template <>
struct FieldCodec<AudioPacket> {
  static void write_field(ByteWriter& writer, const AudioPacket& packet) {
    writer.write<std::uint32_t>(packet.source_id);
    FieldCodec<ClusterTime>::write_field(writer, packet.capture_time);
    writer.write_string(as_string_view(packet.payload));
  }
  static void read_field(ByteReader& reader, AudioPacket& packet) {
    packet.source_id = reader.read<std::uint32_t>();
    FieldCodec<ClusterTime>::read_field(reader, packet.capture_time);
    const auto payload = reader.read_string();
    if (payload.size() > max_audio_payload_size) return reader.set_failed();
    packet.payload.assign(payload.begin(), payload.end());
  }
};

// A relay that has no such packet, or lacks CPU, does not answer.
struct AudioRequest {
  static constexpr MessageType type = MessageType::AudioRequest;
  ClusterTime first_capture_time;
  static auto get_fields(auto& self) { return std::tie(self.first_capture_time); }
};

// The oldest requested packets that fit one datagram, one for each capture time, in that order.
struct AudioResponse {
  static constexpr MessageType type = MessageType::AudioResponse;
  StageName stage;
  std::vector<AudioPacket> packets;
  static auto get_fields(auto& self) { return std::tie(self.stage, self.packets); }
};

}  // namespace voxcast
