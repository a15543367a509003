#pragma once

#include <memory>

#include "audio/playout/audio_player.h"
#include "harness/scenario/run_time.h"

namespace voxcast {

// Plays one session's audio into nothing, and records what was missing when it was due.
class AudioMeter {
 public:
  // With has_player, a real AudioPlayer also runs, to measure how closely it follows its clock.
  AudioMeter(RunTime now, bool has_player, std::vector<Interval>& gaps);

  void add_packet(const AudioPacket& packet);
  // Call every audio_decode_interval.
  void play_packets(RunTime now, ClusterTime playout_position);
  // Records the gap that is still open, and starts anew.
  void stop_playback(RunTime now);
  // Returns the capture time that is audible; nothing during a gap or without a player.
  std::optional<ClusterTime> get_audible_time(RunTime now, ClusterTime playout_position) const;

 private:
  std::vector<Interval>& gaps_;
  AudioJitterBuffer jitter_buffer_;
  std::unique_ptr<AudioPlayer> player_;
  Duration player_error_{};
  std::optional<ClusterTime> next_capture_time_;  // The end of the last packet played.
  RunTime played_until_;
};

}  // namespace voxcast
