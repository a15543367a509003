#pragma once

#include <algorithm>
#include <deque>
#include <optional>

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
  // Returns nothing if that output has no signal. capture_time must increase, and may skip blocks.
  std::optional<ClusterTime> shift_block(ClusterTime capture_time, AudioBlock& block,
                                         bool has_signal = true) {
    const std::size_t skipped_count =
        (capture_time - next_capture_time_.value_or(capture_time)) / audio_packet_duration;
    next_capture_time_ = capture_time + audio_packet_duration;
    const std::size_t delay_size = samples_.size();
    samples_.erase(samples_.begin(),
                   samples_.begin() + std::min(skipped_count * block.size(), delay_size));
    samples_.resize(delay_size);
    if (has_signal) samples_.insert(samples_.end(), block.begin(), block.end());
    samples_.resize(delay_size + block.size());
    bool has_output = false;
    for (float& sample : block) {
      has_output |= samples_.front().has_value();
      sample = samples_.front().value_or(0);
      samples_.pop_front();
    }
    return has_output ? std::optional(capture_time - timestamp_advance_) : std::nullopt;
  }

 private:
  Duration timestamp_advance_;
  std::deque<std::optional<float>> samples_;  // Empty where the input had no signal.
  std::optional<ClusterTime> next_capture_time_;
};

}  // namespace voxcast
