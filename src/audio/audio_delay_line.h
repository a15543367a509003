#pragma once

#include <algorithm>
#include <deque>

#include "audio/playout/audio_decoder.h"

namespace voxcast {

// Shifts a signal against its timestamps, which stay multiples of audio_packet_duration and never
// move into the future.
class AudioDelayLine {
 public:
  // A negative delay advances the signal.
  explicit AudioDelayLine(Duration delay)
      : timestamp_advance_((std::max(-delay, 0us) + audio_packet_duration - 1us) /
                           audio_packet_duration * audio_packet_duration),
        samples_((delay + timestamp_advance_) * audio_sample_rate_hz / 1s * audio_channel_count) {}

  // Replaces block, which starts at capture_time, by the next output, and returns its timestamp.
  ClusterTime shift_block(ClusterTime capture_time, AudioBlock& block) {
    if (!samples_.empty()) {
      samples_.insert(samples_.end(), block.begin(), block.end());
      std::copy_n(samples_.begin(), block.size(), block.begin());
      samples_.erase(samples_.begin(), samples_.begin() + block.size());
    }
    return capture_time - timestamp_advance_;
  }

 private:
  Duration timestamp_advance_;
  std::deque<float> samples_;
};

}  // namespace voxcast
