#include "audio/playout/audio_jitter_buffer.h"

#include <algorithm>

namespace voxcast {
namespace {

// Holds max_frame_age of audio from several sources.
constexpr std::size_t max_packet_count = 128;

}  // namespace

void AudioJitterBuffer::add_packet(const AudioPacket& packet) {
  const bool is_aligned = packet.capture_time.time_since_epoch() % audio_packet_duration == 0us;
  if (!is_aligned || packet.payload.empty() || packet.capture_time < next_capture_time_) return;
  const auto simultaneous =
      std::ranges::equal_range(packets_, packet.capture_time, {}, &AudioPacket::capture_time);
  if (std::ranges::count(simultaneous, packet.source_id, &AudioPacket::source_id) > 0) return;
  packets_.insert(simultaneous.end(), packet);
  if (packets_.size() > max_packet_count) packets_.erase(packets_.begin());
}

std::optional<AudioPacket> AudioJitterBuffer::pop_packet(ClusterTime playout_time,
                                                         Duration lookahead) {
  // During an outage of the whole cluster the playout clock is extrapolated, and it may step back
  // afterwards. Concealment has then run ahead of the packets that are still to come.
  if (next_capture_time_ > playout_time + lookahead + max_frame_age) next_capture_time_.reset();
  skip_expired_packets(playout_time);
  if (!next_capture_time_) {
    if (packets_.empty() || packets_.front().capture_time >= playout_time + lookahead) {
      return std::nullopt;
    }
    next_capture_time_ = packets_.front().capture_time;
    source_id_ = packets_.front().source_id;
  }
  const auto candidates =
      std::ranges::equal_range(packets_, *next_capture_time_, {}, &AudioPacket::capture_time);
  auto choice = std::ranges::find(candidates, source_id_, &AudioPacket::source_id);
  if (choice == candidates.end()) {
    if (*next_capture_time_ >= playout_time + lookahead) return std::nullopt;
    choice = candidates.begin();
  }

  AudioPacket packet{source_id_, *next_capture_time_};
  *next_capture_time_ += audio_packet_duration;
  if (candidates.empty()) {
    count_concealed_packets(1);
    return packet;
  }
  packet = std::move(*choice);
  packets_.erase(candidates.begin(), candidates.end());
  if (packet.source_id != source_id_) ++statistics_.source_switch_count;
  source_id_ = packet.source_id;
  ++statistics_.played_packet_count;
  statistics_.current_gap = {};
  return packet;
}

void AudioJitterBuffer::clear_packets() {
  packets_.clear();
  next_capture_time_.reset();
  statistics_.current_gap = {};
}

// Intervals that the playout clock jumped over count as a gap only if their packets are missing.
void AudioJitterBuffer::skip_expired_packets(ClusterTime playout_time) {
  const ClusterTime start_time =
      playout_time - playout_time.time_since_epoch() % audio_packet_duration;
  const auto skip_missing_packets = [&](ClusterTime end_time) {
    if (!next_capture_time_ || *next_capture_time_ >= end_time) return;
    count_concealed_packets((end_time - *next_capture_time_) / audio_packet_duration);
    next_capture_time_ = end_time;
  };
  auto packet = packets_.begin();
  for (; packet != packets_.end() && packet->capture_time < start_time; ++packet) {
    skip_missing_packets(packet->capture_time);
    if (next_capture_time_) next_capture_time_ = packet->capture_time + audio_packet_duration;
    statistics_.current_gap = {};
  }
  packets_.erase(packets_.begin(), packet);
  skip_missing_packets(start_time);
}

void AudioJitterBuffer::count_concealed_packets(std::int64_t packet_count) {
  statistics_.concealed_packet_count += packet_count;
  statistics_.current_gap += packet_count * audio_packet_duration;
  statistics_.max_gap = std::max(statistics_.max_gap, statistics_.current_gap);
}

}  // namespace voxcast
