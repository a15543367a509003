#pragma once

#include "archive/segment.h"
#include "audio/opus_codec.h"

namespace voxcast {

// Decodes the sound of consecutive segments. It stays with one source for as long as that has
// packets.
class SegmentAudioDecoder {
 public:
  // Returns false if no source has a packet that starts in the 20 ms from capture_time.
  bool decode_block(const Segment& segment, ClusterTime capture_time, AudioBlock& output) {
    const AudioPacket* chosen = nullptr;
    for (const AudioPacket& packet : segment.audio_packets) {
      const Duration offset = packet.capture_time - capture_time;
      if (offset >= 0us && offset < audio_packet_duration &&
          (chosen == nullptr || packet.source_id == source_id_))
        chosen = &packet;
    }
    if (chosen == nullptr) return false;
    source_id_ = chosen->source_id;
    return decoder_->decode_packet(chosen->payload, output);
  }

 private:
  std::unique_ptr<AudioDecoder> decoder_ = make_opus_decoder();
  std::uint32_t source_id_ = 0;
};

}  // namespace voxcast
