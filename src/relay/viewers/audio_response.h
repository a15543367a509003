#pragma once

#include <vector>

#include "delivery/frame_store.h"

namespace voxcast {

// Returns AudioResponse::packets for the stored packets captured from first_capture_time on.
std::vector<AudioPacket> select_audio_packets(const RingBuffer<StoredAudio>& audio,
                                              ClusterTime first_capture_time);

}  // namespace voxcast
