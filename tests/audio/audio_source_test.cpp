#include "audio/audio_source.h"

#include <unistd.h>

#include <fstream>

#include <gmock/gmock.h>
#include <sndfile.hh>

#include "audio/test_signal.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

constexpr ClusterTime start_time{1'800'000'000s};

std::vector<float> read_signal(AudioSource& source, ClusterTime time, int block_count) {
  std::vector<float> samples;
  for (int index = 0; index < block_count; ++index) {
    AudioBlock block;
    if (source.read_block(time + index * audio_packet_duration, block)) {
      samples.insert(samples.end(), block.begin(), block.end());
    }
  }
  return samples;
}

TEST(MusicSourceTest, DependsOnlyOnTimeAndAccentsTheBeat) {
  const auto source = make_music_source();
  const SignalMeasurement song = measure_signal(read_signal(*source, start_time, 400));
  EXPECT_GT(song.rms, 0.08);
  EXPECT_LT(song.peak, 1);
  const auto on_beat = read_signal(*source, start_time + 1s, 3);
  EXPECT_EQ(read_signal(*make_music_source(), start_time + 1s, 3), on_beat);
  EXPECT_GT(measure_signal(on_beat).rms,
            2 * measure_signal(read_signal(*source, start_time + 940ms, 3)).rms);
}

TEST(FileSourceTest, LoopsAnySampleRateAndChannelCount) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "tone.wav";
  EXPECT_THAT(open_audio_file_source(path).error().message, testing::HasSubstr("tone.wav"));
  for (const auto [rate_hz, channel_count, encoding] :
       {std::array<int, 3>{8000, 1, SF_FORMAT_PCM_16},
        {44100, 2, SF_FORMAT_PCM_24},
        {96000, 6, SF_FORMAT_FLOAT}}) {
    std::vector<float> samples;
    for (int index = 0; index < rate_hz / 4; ++index) {
      samples.insert(samples.end(), channel_count,
                     sample_tone(static_cast<double>(index) / rate_hz));
    }
    SndfileHandle(path.string(), SFM_WRITE, SF_FORMAT_WAV | encoding, channel_count, rate_hz)
        .write(samples.data(), samples.size());
    const auto source = open_audio_file_source(path);
    ASSERT_TRUE(source);
    const SignalMeasurement signal = measure_signal(read_signal(**source, start_time, 50));
    EXPECT_NEAR(signal.frequency_hz, tone_hz, 1.5) << rate_hz;
    EXPECT_NEAR(signal.rms, tone_rms, 0.005) << rate_hz;
    EXPECT_LT(signal.max_step, 1.2 * tone_max_step) << rate_hz;
    // A standby that starts later plays the same samples.
    EXPECT_NEAR(read_signal(**source, start_time + 1s, 4).back(),
                read_signal(**open_audio_file_source(path), start_time + 1040ms, 2).back(), 0.001);
  }
}

TEST(FileSourceTest, CenterChannelIsEquallyLoudInBothEarsInEachChannelOrder) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "center";
  std::vector<int> mask = {SF_CHANNEL_MAP_LEFT, SF_CHANNEL_MAP_RIGHT, SF_CHANNEL_MAP_CENTER,
                           SF_CHANNEL_MAP_LFE};
  for (const auto [format, channel_count, center_index] :
       {std::array<int, 3>{SF_FORMAT_WAV | SF_FORMAT_FLOAT, 6, 2},
        {SF_FORMAT_WAVEX | SF_FORMAT_FLOAT, 4, 2},
        {SF_FORMAT_OGG | SF_FORMAT_OPUS, 6, 1},
        {SF_FORMAT_OGG | SF_FORMAT_VORBIS, 3, 1}}) {
    std::vector<float> samples(24000 * channel_count);
    for (int index = 0; index < 24000; ++index)
      samples[index * channel_count + center_index] = sample_tone(index / 48000.0);
    {
      SndfileHandle file(path.string(), SFM_WRITE, format, channel_count, 48000);
      if (channel_count == 4) file.command(SFC_SET_CHANNEL_MAP_INFO, mask.data(), 4 * sizeof(int));
      file.write(samples.data(), samples.size());
    }
    std::array<double, 2> energies{};
    int sample_index = 0;
    for (const float sample : read_signal(**open_audio_file_source(path), start_time, 10))
      energies[sample_index++ % 2] += sample * sample;
    EXPECT_NEAR(energies[0] / energies[1], 1, 0.01) << std::hex << format;
  }
}

TEST(PcmPipeSourceTest, CreatesItsPipeAndReadsSuccessiveWriters) {
  const TemporaryDirectory directory;
  EXPECT_THAT(open_pcm_pipe_source(directory.get_path()).error().message,
              testing::HasSubstr("not a named pipe"));
  const auto source = open_pcm_pipe_source(directory / "sound.pcm");
  for (int writer_index = 0; writer_index < 2; ++writer_index) {
    std::ofstream(directory / "sound.pcm") << std::string(4 * 4800, '\x20');
    const std::vector<float> samples = read_signal(**source, start_time + writer_index * 200ms, 10);
    ASSERT_GT(samples.size(), 6000U);
    EXPECT_NEAR(samples[6000], 0.251, 0.001);
  }
}

class PcmStreamSourceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(pipe(pipe_), 0);
    source_ = make_pcm_stream_source(pipe_[0]);
  }
  void TearDown() override {
    for (const int descriptor : pipe_) close(descriptor);
  }

  // Writes frames_per_block frames before each read. The right channel counts milliseconds.
  std::vector<float> stream_blocks(int block_count, int frames_per_block) {
    std::vector<float> output;
    for (; block_count > 0; --block_count, time_ += audio_packet_duration) {
      std::vector<std::int16_t> samples;
      for (int index = 0; index < frames_per_block; ++index, ++frame_count_) {
        samples.push_back(32768 * sample_tone(frame_count_ / 48000.0));
        samples.push_back(frame_count_ / 48);
      }
      EXPECT_EQ(write(pipe_[1], samples.data(), 2 * samples.size()), 2 * std::ssize(samples));
      std::ranges::copy(read_signal(*source_, time_, 1), std::back_inserter(output));
    }
    return output;
  }

  double measure_delay_ms(const std::vector<float>& output) const {
    return frame_count_ / 48.0 - 32768 * output.back();
  }

  int pipe_[2];
  std::unique_ptr<AudioSource> source_;
  ClusterTime time_ = start_time;
  int frame_count_ = 0;
};

TEST_F(PcmStreamSourceTest, HasNoSignalWithoutInput) { EXPECT_TRUE(stream_blocks(3, 0).empty()); }

TEST_F(PcmStreamSourceTest, DropsAStartupBacklogAndFollowsTheWritersClock) {
  stream_blocks(1, 12000);
  for (const int frames_per_block : {961, 959}) {
    const std::vector<float> output = stream_blocks(600, frames_per_block);
    ASSERT_EQ(output.size(), 600 * AudioBlock().size());
    EXPECT_LT(measure_signal(output).max_step, 1.3 * tone_max_step);
    EXPECT_LT(measure_delay_ms(output), 20);
  }
}

TEST_F(PcmStreamSourceTest, SkipsWhatWasWrittenDuringAPause) {
  stream_blocks(5, 960);
  time_ += 200ms;
  EXPECT_LT(measure_delay_ms(stream_blocks(1, 11 * 960)), 25);
}

}  // namespace
}  // namespace voxcast
