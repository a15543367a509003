#include <algorithm>
#include <cmath>
#include <vector>

#include <fmt/core.h>
#include <sndfile.hh>

#include "audio/audio_source.h"
#include "audio/sources/resampler.h"

namespace voxcast {
namespace {

using StereoGain = std::array<float, audio_channel_count>;

// Returns an SF_CHANNEL_MAP value for each channel: from the file's channel mask, or else in the
// order of its format. Ogg puts the center second and the low frequencies last (RFC 7845).
std::vector<int> read_channel_map(SndfileHandle& file) {
  constexpr int left = SF_CHANNEL_MAP_LEFT, right = SF_CHANNEL_MAP_RIGHT,
                center = SF_CHANNEL_MAP_CENTER;
  const int channel_count = file.channels();
  std::vector<int> map(channel_count, center);
  if (channel_count == 1 ||
      file.command(SFC_GET_CHANNEL_MAP_INFO, map.data(), channel_count * sizeof(int)) == SF_TRUE)
    return map;

  const bool is_ogg = (file.format() & SF_FORMAT_TYPEMASK) == SF_FORMAT_OGG;
  const bool has_low_frequencies = channel_count >= 6;
  map = {left, right};
  if (channel_count == 3 || channel_count >= 5) map.insert(map.end() - is_ogg, center);
  while (std::ssize(map) + has_low_frequencies + 1 < channel_count) {
    map.insert(map.end(), {SF_CHANNEL_MAP_REAR_LEFT, SF_CHANNEL_MAP_REAR_RIGHT});
  }
  map.resize(channel_count - has_low_frequencies, SF_CHANNEL_MAP_REAR_CENTER);
  if (has_low_frequencies) map.insert(is_ogg ? map.end() : map.begin() + 3, SF_CHANNEL_MAP_LFE);
  return map;
}

StereoGain get_channel_gain(int channel) {
  constexpr float half_power = 0.7071F;
  switch (channel) {
    case SF_CHANNEL_MAP_LEFT:
    case SF_CHANNEL_MAP_FRONT_LEFT:
      return {1, 0};
    case SF_CHANNEL_MAP_RIGHT:
    case SF_CHANNEL_MAP_FRONT_RIGHT:
      return {0, 1};
    case SF_CHANNEL_MAP_CENTER:
    case SF_CHANNEL_MAP_FRONT_CENTER:
      return {half_power, half_power};
    case SF_CHANNEL_MAP_REAR_LEFT:
    case SF_CHANNEL_MAP_SIDE_LEFT:
    case SF_CHANNEL_MAP_FRONT_LEFT_OF_CENTER:
      return {half_power, 0};
    case SF_CHANNEL_MAP_REAR_RIGHT:
    case SF_CHANNEL_MAP_SIDE_RIGHT:
    case SF_CHANNEL_MAP_FRONT_RIGHT_OF_CENTER:
      return {0, half_power};
    default:
      return {half_power / 2, half_power / 2};
  }
}

// The gains cannot clip.
std::vector<StereoGain> make_downmix_gains(SndfileHandle& file) {
  std::vector<StereoGain> gains;
  StereoGain sums{};
  for (const int channel : read_channel_map(file)) {
    const StereoGain& gain = gains.emplace_back(get_channel_gain(channel));
    sums = {sums[0] + gain[0], sums[1] + gain[1]};
  }
  const float sum = std::ranges::max(sums);
  for (StereoGain& gain : gains) gain = {gain[0] / sum, gain[1] / sum};
  return gains;
}

class FileSource : public AudioSource {
 public:
  explicit FileSource(const SndfileHandle& file)
      : file_(file),
        gains_(make_downmix_gains(file_)),
        resampler_([this](std::span<float> output) { read_stereo_frames(output); }) {}

  bool read_block(ClusterTime capture_time, AudioBlock& output) override {
    if (capture_time != next_capture_time_) {
      const std::int64_t packet_index = capture_time.time_since_epoch() / audio_packet_duration;
      const std::int64_t frame_index =
          packet_index * file_.samplerate() / (1s / audio_packet_duration);
      file_.seek(frame_index % file_.frames(), SEEK_SET);
      resampler_.discard_input();
    }
    next_capture_time_ = capture_time + audio_packet_duration;
    const double ratio = static_cast<double>(audio_sample_rate_hz) / file_.samplerate();
    return resampler_.read_block(ratio, output) && next_capture_time_.has_value();
  }

 private:
  void read_stereo_frames(std::span<float> output) {
    const auto frame_count = std::ssize(output) / audio_channel_count;
    samples_.assign(frame_count * gains_.size(), 0);
    for (sf_count_t count = file_.readf(samples_.data(), frame_count); count < frame_count;) {
      file_.seek(0, SEEK_SET);
      const sf_count_t added_count =
          file_.readf(&samples_[count * gains_.size()], frame_count - count);
      if (added_count <= 0) {
        next_capture_time_.reset();
        break;
      }
      count += added_count;
    }
    std::ranges::fill(output, 0.0F);
    for (std::size_t index = 0; index < samples_.size(); ++index) {
      if (!std::isfinite(samples_[index])) continue;
      for (int channel = 0; channel < audio_channel_count; ++channel) {
        output[index / gains_.size() * audio_channel_count + channel] +=
            gains_[index % gains_.size()][channel] * samples_[index];
      }
    }
  }

  SndfileHandle file_;
  std::vector<StereoGain> gains_;  // One per channel of the file.
  Resampler resampler_;
  std::vector<float> samples_;
  std::optional<ClusterTime> next_capture_time_;  // Empty at first and after a read error.
};

}  // namespace

Result<std::unique_ptr<AudioSource>> open_audio_file_source(const std::filesystem::path& path) {
  SndfileHandle file(path.string());
  const auto make_file_error = [&](const std::string& reason) {
    return make_error(ErrorCode::InvalidInput, path.string() + ": " + reason);
  };
  if (file.error() != SF_ERR_NO_ERROR) return make_file_error(file.strError());
  if (file.frames() <= 0) return make_file_error("the file has no samples");
  if (file.seek(0, SEEK_SET) < 0) return make_file_error("the file is not seekable");
  if (!src_is_valid_ratio(static_cast<double>(audio_sample_rate_hz) / file.samplerate())) {
    return make_file_error(fmt::format("sample rate {} Hz is not supported", file.samplerate()));
  }
  return {std::make_unique<FileSource>(file)};
}

}  // namespace voxcast
