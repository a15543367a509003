#include "relay/viewers/audio_response.h"

#include <map>

#include "core/identity.h"
#include "transport/transport.h"

namespace voxcast {
namespace {

// Upper bounds of the fields of an AudioResponse besides the payloads.
constexpr std::size_t message_header_size = 3 + max_name_size, packet_header_size = 16;

}  // namespace

std::vector<AudioPacket> select_audio_packets(const RingBuffer<StoredAudio>& audio,
                                              ClusterTime first_capture_time) {
  // Of several sources, the one with the lowest id is used throughout, since each change of source
  // is a cross-fade.
  std::map<ClusterTime, const AudioPacket*> candidates;
  for (auto index = audio.get_begin_index(); index < audio.get_end_index(); ++index) {
    const AudioPacket& packet = audio[index].packet;
    if (packet.capture_time < first_capture_time) continue;
    const AudioPacket*& candidate = candidates[packet.capture_time];
    if (candidate == nullptr || packet.source_id < candidate->source_id) candidate = &packet;
  }
  std::vector<AudioPacket> packets;
  std::size_t size = message_header_size;
  for (const auto& [capture_time, packet] : candidates) {
    size += packet_header_size + packet->payload.size();
    if (size > max_downlink_message_size) break;
    packets.push_back(*packet);
  }
  return packets;
}

}  // namespace voxcast
