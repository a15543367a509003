#include "harness/scenario/viewer/audio_meter.h"

namespace voxcast {
namespace {

class SilenceDecoder : public AudioDecoder {
 public:
  bool decode_packet(ByteSpan /*payload*/, AudioBlock& output) override {
    output.fill(0);
    return true;
  }
};

constexpr std::size_t samples_per_interval =
    audio_sample_rate_hz * audio_channel_count / (1s / audio_decode_interval);

}  // namespace

AudioMeter::AudioMeter(RunTime now, bool has_player, std::vector<Interval>& gaps)
    : gaps_(gaps), played_until_(now) {
  if (has_player) player_ = std::make_unique<AudioPlayer>(std::make_unique<SilenceDecoder>());
}

void AudioMeter::add_packet(const AudioPacket& packet) {
  jitter_buffer_.add_packet(packet);
  if (player_) player_->add_packet(packet);
}

void AudioMeter::play_packets(RunTime now, ClusterTime playout_position) {
  while (const auto packet = jitter_buffer_.pop_packet(playout_position, audio_lookahead)) {
    if (packet->payload.empty()) continue;
    const RunTime due_time = now + (packet->capture_time - playout_position);
    const Duration gap =
        next_capture_time_ ? packet->capture_time - *next_capture_time_ : due_time - played_until_;
    if (gap > 0us) gaps_.push_back({due_time - gap, due_time});
    next_capture_time_ = packet->capture_time + audio_packet_duration;
    played_until_ = due_time + audio_packet_duration;
  }
  if (!player_) return;
  player_->decode_packets(playout_position);
  std::array<float, samples_per_interval> samples;
  const AudioPullResult result = player_->pull_samples(playout_position, samples);
  player_error_ = result.has_audio ? result.capture_time - playout_position : 0us;
}

void AudioMeter::stop_playback(RunTime now) {
  if (played_until_ < now) gaps_.push_back({played_until_, now});
  played_until_ = now;
  next_capture_time_.reset();
  jitter_buffer_.clear_packets();
  if (player_) player_->clear_packets();
}

std::optional<ClusterTime> AudioMeter::get_audible_time(RunTime now,
                                                        ClusterTime playout_position) const {
  if (!player_ || now >= played_until_) return std::nullopt;
  return playout_position + player_error_;
}

}  // namespace voxcast
