#include "audio/playout/audio_player.h"

#include <atomic>
#include <thread>

#include <gtest/gtest.h>

#include "audio/opus_codec.h"
#include "audio/test_signal.h"

namespace voxcast {
namespace {

// Plays a tone through Opus, pulling 10 ms at a time.
class AudioPlayerTest : public testing::Test {
 protected:
  void deliver_packets() {
    for (; packet_time_ < playout_time_ + 100ms; packet_time_ += audio_packet_duration) {
      AudioBlock block;
      for (int index = 0; index < audio_packet_frame_count; ++index) {
        block[2 * index] = block[2 * index + 1] =
            sample_tone(to_seconds(packet_time_.time_since_epoch()) + index / 48000.0);
      }
      const Bytes payload = encoder_.encode_block(block);
      if (lost_packet_count_-- <= 0) player_.add_packet({1, packet_time_, payload});
    }
    player_.decode_packets(playout_time_);
  }

  // The result includes the step from the previous call's last sample.
  SignalMeasurement play_for(Duration duration, Duration drift_per_pull = 0us) {
    output_.erase(output_.begin(), output_.end() - 2);
    for (; duration > 0ms; duration -= 10ms, playout_time_ += 10ms + drift_per_pull) {
      deliver_packets();
      output_.resize(output_.size() + 960);
      const AudioPullResult result =
          player_.pull_samples(playout_time_, std::span(output_).last(960));
      max_offset_ = std::max(max_offset_, std::chrono::abs(result.capture_time - playout_time_));
    }
    return measure_signal(output_);
  }

  AudioEncoder encoder_;
  AudioPlayer player_{make_opus_decoder()};
  ClusterTime playout_time_{1'800'000'000s}, packet_time_ = playout_time_;
  int lost_packet_count_ = 0;
  std::vector<float> output_ = {0, 0};
  Duration max_offset_{};
};

TEST_F(AudioPlayerTest, FollowsClockDriftWithoutClicks) {
  for (const Duration drift_per_pull : {20us, -20us}) {
    const SignalMeasurement signal = play_for(5s, drift_per_pull);
    EXPECT_NEAR(signal.rms, tone_rms, 0.01);
    EXPECT_LT(signal.max_step, 1.5 * tone_max_step);
  }
  EXPECT_LT(max_offset_, 3ms);  // 10 ms without correction.
}

TEST_F(AudioPlayerTest, CrossFadesWhenThePlayoutClockSteps) {
  play_for(500ms);
  for (const Duration step : {-61ms, 52ms}) {
    playout_time_ += step;
    const SignalMeasurement signal = play_for(100ms);
    EXPECT_NEAR(signal.rms, tone_rms, 0.02);
    EXPECT_LT(signal.max_step, 1.5 * tone_max_step);
  }
  EXPECT_LT(max_offset_, 1ms);
}

TEST_F(AudioPlayerTest, ConcealsALostPacket) {
  play_for(500ms);
  lost_packet_count_ = 1;
  play_for(100ms);
  const SignalMeasurement signal = play_for(20ms);
  EXPECT_GT(signal.rms, 0.8 * tone_rms);
  EXPECT_EQ(player_.get_statistics().max_gap, 20ms);
}

TEST_F(AudioPlayerTest, FadesToSilenceDuringAnOutageAndResumes) {
  play_for(500ms);
  lost_packet_count_ = 50;
  EXPECT_LT(play_for(400ms).max_step, 2 * tone_max_step);
  EXPECT_EQ(play_for(500ms).peak, 0);
  EXPECT_LT(play_for(500ms).max_step, 2 * tone_max_step);
  EXPECT_NEAR(play_for(200ms).rms, tone_rms, 0.01);
  EXPECT_EQ(player_.get_statistics().max_gap, 1s);
}

TEST_F(AudioPlayerTest, ResumesWhenTheClockIsSetBackAfterAnOutage) {
  play_for(500ms);
  lost_packet_count_ = 200;
  play_for(4s);
  playout_time_ -= 3s;
  packet_time_ -= 3s;
  play_for(200ms);
  EXPECT_NEAR(play_for(200ms).rms, tone_rms, 0.01);
}

TEST_F(AudioPlayerTest, ClearDiscardsDecodedAudio) {
  play_for(500ms);
  player_.clear_packets();
  play_for(10ms);
  EXPECT_EQ(play_for(60ms).peak, 0);
}

TEST_F(AudioPlayerTest, PullRunsConcurrentlyWithDecoding) {
  std::atomic<ClusterTime> shared_time = playout_time_;
  std::atomic<bool> has_heard_audio = false;
  const std::jthread audio_thread([&](const std::stop_token& stop_token) {
    std::array<float, 256> samples;
    while (!stop_token.stop_requested()) {
      if (player_.pull_samples(shared_time, samples).has_audio) has_heard_audio = true;
    }
  });
  for (int step = 0; step < 100 || (!has_heard_audio && step < 100'000); ++step) {
    shared_time = playout_time_ += 10ms;
    deliver_packets();
    std::this_thread::sleep_for(100us);
  }
  EXPECT_TRUE(has_heard_audio);
}

}  // namespace
}  // namespace voxcast
