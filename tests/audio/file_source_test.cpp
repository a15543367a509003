#include <gmock/gmock.h>
#include <sndfile.hh>

#include "audio/audio_source.h"
#include "audio/test_signal.h"
#include "core/random.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

constexpr int flac_format = SF_FORMAT_FLAC | SF_FORMAT_PCM_16;
constexpr int mp3_format = SF_FORMAT_MPEG | SF_FORMAT_MPEG_LAYER_III;

class AudioFileTest : public testing::Test {
 protected:
  // Writes the file at path_ and returns its contents.
  std::string encode_file(int format, int channel_count, const std::vector<float>& samples,
                          std::vector<int> channel_map = {}, const std::string& comment = "") {
    {
      SndfileHandle file(path_.string(), SFM_WRITE, format, channel_count, 48000);
      if (!channel_map.empty())
        file.command(SFC_SET_CHANNEL_MAP_INFO, channel_map.data(), channel_count * sizeof(int));
      if (!comment.empty()) file.setString(SF_STR_COMMENT, comment.c_str());
      file.write(samples.data(), std::ssize(samples));
    }
    return *read_text_file(path_);
  }

  // 2 s of mono: 200 ms of noise with noise_amplitude, silence, and the tone in the last 500 ms.
  std::string encode_program(int format, double noise_amplitude = 0.3) {
    Random random(1);
    std::vector<float> samples(96000);
    for (int index = 0; index < 9600; ++index)
      samples[index] = noise_amplitude * (random.draw_bits() % 2001 / 1000.0 - 1);
    for (int index = 72000; index < 96000; ++index) samples[index] = sample_tone(index / 48000.0);
    return encode_file(format, 1, samples);
  }

  Result<std::unique_ptr<AudioSource>> open_contents(const std::string& contents) {
    VOXCAST_RETURN_IF_ERROR(write_file(path_, as_byte_span(contents), {.is_durable = false}));
    return open_audio_file_source(path_);
  }

  // Returns the number of blocks with the tone among 200 from start_time. All must be readable.
  static int count_tone_blocks(AudioSource& source,
                               ClusterTime start_time = ClusterTime(1'800'000'001s)) {
    int tone_count = 0, failure_count = 0;
    for (int index = 0; index < 200; ++index) {
      AudioBlock block{};
      failure_count += !source.read_block(start_time + index * audio_packet_duration, block);
      tone_count += measure_signal(block).rms > 0.8 * tone_rms;
    }
    EXPECT_EQ(failure_count, 0);
    return tone_count;
  }

  // Returns L, R or C for each channel of the files that encode_samples() returns.
  std::string find_channel_sides(int channel_count, auto encode_samples) {
    std::string sides;
    for (int channel = 0; channel < channel_count; ++channel) {
      std::vector<float> samples(4800 * channel_count);
      for (int index = 0; index < 4800; ++index)
        samples[index * channel_count + channel] = sample_tone(index / 48000.0);
      AudioBlock block{};
      EXPECT_TRUE((*open_contents(encode_samples(samples)))->read_block(ClusterTime(20ms), block));
      const double left = measure_signal(block).rms,
                   right = measure_signal(std::span(block).subspan(1)).rms;
      sides += left > 2 * right ? 'L' : right > 2 * left ? 'R' : 'C';
    }
    return sides;
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_ / "music";
};

TEST_F(AudioFileTest, LoopsAFlacFileWithoutALength) {
  // An encoder that writes to a pipe leaves STREAMINFO's sample count and MD5 at 0.
  const auto source = open_contents(encode_program(flac_format).replace(22, 20, 20, '\0'));
  ASSERT_TRUE(source) << source.error().message;
  EXPECT_NEAR(count_tone_blocks(**source), 50, 2);
}

TEST_F(AudioFileTest, LoopsAWavFileWithoutALength) {
  std::string contents = encode_program(SF_FORMAT_WAV | SF_FORMAT_PCM_16);
  for (const int offset : {4, 40}) contents.replace(offset, 4, 4, '\xff');
  const auto source = open_contents(contents);
  ASSERT_TRUE(source) << source.error().message;
  EXPECT_NEAR(count_tone_blocks(**source), 50, 2);
}

TEST_F(AudioFileTest, RefusesAWavFileThatExceedsItsPlaceholderLength) {
  constexpr std::uintmax_t placeholder_size = 0x7FFF'F000;
  std::string contents = encode_program(SF_FORMAT_WAV | SF_FORMAT_PCM_16);
  for (const int offset : {4, 40}) contents.replace(offset, 4, "\x00\xf0\xff\x7f", 4);
  ASSERT_TRUE(open_contents(contents));
  std::filesystem::resize_file(path_, placeholder_size + 100'000);  // Sparse. Tags may follow.
  EXPECT_TRUE(open_audio_file_source(path_));
  std::filesystem::resize_file(path_, placeholder_size + 100'000'000);
  const auto source = open_audio_file_source(path_);
  ASSERT_FALSE(source);
  EXPECT_THAT(source.error().message, HasSubstr("longer than its WAV header"));
}

TEST_F(AudioFileTest, LoopsOrRefusesAFlacFileWithFramesBeyondItsLength) {
  // STREAMINFO declares 48,000 of the 96,000 samples.
  const auto source =
      open_contents(encode_program(flac_format).replace(22, 4, "\x00\x00\xbb\x80", 4));
  const int tone_count = source ? count_tone_blocks(**source) : 50;
  VOXCAST_EXPECT_FAILURE("T31-4", [&] { EXPECT_NEAR(tone_count, 50, 2); });
}

TEST_F(AudioFileTest, LoopsAllOfAnMp3FileWithoutAXingFrame) {
  // The first frame's bitrate is above the mean with noise, and below it without.
  for (const double noise_amplitude : {0.3, 0.0}) {
    const std::string contents = encode_program(mp3_format, noise_amplitude);
    const auto source =
        open_contents(contents.substr(contents.find("\xff\xfb", contents.find("Xing") + 160)));
    ASSERT_TRUE(source) << source.error().message;
    EXPECT_NEAR(count_tone_blocks(**source), 50, 4) << noise_amplitude;
  }
}

TEST_F(AudioFileTest, LoopsAllOfAWavFileWithMp3Data) {
  const auto encode_words = [](std::initializer_list<std::size_t> words) {
    std::string bytes;
    for (const std::size_t word : words)
      bytes += {static_cast<char>(word), static_cast<char>(word >> 8)};
    return bytes;
  };
  const auto make_chunk = [&](const std::string& name, const std::string& body) {
    return name + encode_words({body.size(), body.size() >> 16}) + body;
  };
  // MPEGLAYER3WAVEFORMAT for 48 kHz mono.
  const std::string format =
      encode_words({0x55, 1, 48000, 0, 8000, 0, 1152, 0, 12, 1, 2, 0, 1152, 1, 1393});
  for (const double noise_amplitude : {0.3, 0.0}) {
    std::string data = encode_program(mp3_format, noise_amplitude);
    data.erase(0, data.find("\xff\xfb", data.find("Xing") + 160));
    const auto source = open_contents(
        make_chunk("RIFF", "WAVE" + make_chunk("fmt ", format) + make_chunk("data", data)));
    ASSERT_TRUE(source) << source.error().message;
    EXPECT_NEAR(count_tone_blocks(**source), 50, 4) << noise_amplitude;
  }
}

TEST_F(AudioFileTest, LoopsAllOfConcatenatedMp3Files) {
  const std::string silence = encode_file(mp3_format, 1, std::vector<float>(96000));
  const auto source = open_contents(silence + encode_program(mp3_format));
  ASSERT_TRUE(source) << source.error().message;
  EXPECT_NEAR(count_tone_blocks(**source, ClusterTime(1s)), 25, 3);
  SndfileHandle(path_.string(), SFM_WRITE, mp3_format, 1, 44100)
      .write(std::vector<float>(44100).data(), 44100);
  const auto mixed = open_contents(silence + *read_text_file(path_));
  ASSERT_FALSE(mixed);
  EXPECT_THAT(mixed.error().message, HasSubstr("from 48000 Hz to 44100 Hz"));
}

TEST_F(AudioFileTest, RefusesAFileThatWouldPlayOnlyInPart) {
  const std::string flac = encode_program(flac_format);
  const auto truncated = open_contents(flac.substr(0, flac.size() / 2));
  ASSERT_FALSE(truncated);
  EXPECT_THAT(truncated.error().message, HasSubstr("truncated"));
  const std::string ogg = encode_program(SF_FORMAT_OGG | SF_FORMAT_VORBIS);
  EXPECT_TRUE(open_contents(ogg));
  const auto chained = open_contents(ogg + encode_program(SF_FORMAT_OGG | SF_FORMAT_VORBIS));
  ASSERT_FALSE(chained);
  EXPECT_THAT(chained.error().message, HasSubstr("chained"));
}

TEST_F(AudioFileTest, MixesEachSurroundChannelToItsSide) {
  for (const std::string_view expected :
       {"LRC", "LRLR", "LRCLR", "LRCCLR", "LRCCCLR", "LRCCLRLR"}) {
    const int count = expected.size();
    EXPECT_EQ(find_channel_sides(
                  count, [&](auto& samples) { return encode_file(flac_format, count, samples); }),
              expected);
  }
  EXPECT_EQ(find_channel_sides(7,
                               [&](auto& samples) {
                                 return encode_file(SF_FORMAT_OGG | SF_FORMAT_VORBIS, 7, samples);
                               }),
            "LCRLRCC");
  const std::vector<int> top_channels = {
      SF_CHANNEL_MAP_LEFT,           SF_CHANNEL_MAP_RIGHT,
      SF_CHANNEL_MAP_TOP_FRONT_LEFT, SF_CHANNEL_MAP_TOP_FRONT_RIGHT,
      SF_CHANNEL_MAP_TOP_REAR_LEFT,  SF_CHANNEL_MAP_TOP_REAR_RIGHT};
  const auto encode_wav = [&](auto& samples) {
    return encode_file(SF_FORMAT_WAVEX | SF_FORMAT_PCM_16, 6, samples, top_channels);
  };
  EXPECT_EQ(find_channel_sides(6, encode_wav), "LRLRLR");
}

TEST_F(AudioFileTest, FollowsTheChannelMaskTagOfAFlacFile) {
  // libsndfile cannot write the tag, so it replaces a comment of the same size.
  const std::string tag = "WAVEFORMATEXTENSIBLE_CHANNEL_MASK=0x0107", key = "comment=";
  const std::string comment(tag.size() - key.size(), '#');
  const auto encode_flac = [&](auto& samples) {
    std::string contents = encode_file(flac_format, 4, samples, {}, comment);
    return contents.replace(contents.find(comment) - key.size(), tag.size(), tag);
  };
  EXPECT_EQ(find_channel_sides(4, encode_flac), "LRCC");
}

TEST_F(AudioFileTest, ReportsADamagedPartAndPlaysOnAfterIt) {
  const auto source = open_contents(encode_program(flac_format).replace(9000, 100, 100, 'x'));
  ASSERT_TRUE(source) << source.error().message;
  std::string error_message;
  int tone_count = 0;
  for (int index = 0; index < 200; ++index) {
    AudioBlock block{};
    const bool has_signal = (*source)->read_block(ClusterTime(index * 20ms), block);
    ASSERT_EQ(has_signal, static_cast<bool>((*source)->get_read_status()));
    if (!has_signal) error_message = (*source)->get_read_status().error().message;
    tone_count += measure_signal(block).rms > 0.8 * tone_rms;
  }
  EXPECT_THAT(error_message, HasSubstr("music: at 0 s"));
  EXPECT_NEAR(tone_count, 50, 2);
}

TEST_F(AudioFileTest, StartsAnywhereInAFileWithoutALength) {
  const std::string mp3 = encode_program(mp3_format);
  for (const std::string& contents : {encode_program(flac_format).replace(22, 20, 20, '\0'),
                                      mp3.substr(mp3.find("\xff\xfb", mp3.find("Xing") + 160))}) {
    const auto source = open_contents(contents);
    for (int index = 0; index < 100; ++index) {
      AudioBlock block;
      EXPECT_TRUE((*source)->read_block(ClusterTime(index * 740ms), block)) << index;
    }
  }
}

}  // namespace
}  // namespace voxcast
