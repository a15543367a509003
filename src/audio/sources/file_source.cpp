#include <algorithm>

#include <fmt/core.h>

#include "audio/audio_source.h"
#include "audio/sources/file_decoder.h"
#include "audio/sources/resampler.h"

namespace voxcast {
namespace {

class FileSource : public AudioSource {
 public:
  FileSource(std::unique_ptr<AudioFileDecoder> decoder, std::string path)
      : decoder_(std::move(decoder)),
        path_(std::move(path)),
        resampler_([this](std::span<float> output) {
          std::ranges::fill(output, 0.0F);
          if (status_) status_ = read_looped_frames(output);
        }) {}

  bool read_block(ClusterTime capture_time, AudioBlock& output) override {
    const int sample_rate_hz = decoder_->get_sample_rate_hz();
    if (capture_time != next_capture_time_ || !status_) {
      const std::int64_t packet_index = capture_time.time_since_epoch() / audio_packet_duration;
      frame_index_ = packet_index * sample_rate_hz / (1s / audio_packet_duration) %
                     decoder_->get_frame_count();
      status_ = decoder_->seek_frame(frame_index_);
      resampler_.discard_input();
    }
    next_capture_time_ = capture_time + audio_packet_duration;
    if (!resampler_.read_block(static_cast<double>(audio_sample_rate_hz) / sample_rate_hz, output))
      status_ = make_error(ErrorCode::Io, "resampling failed");
    return static_cast<bool>(status_);
  }

  Status get_read_status() const override {
    if (status_) return {};
    return make_error(
        status_.error().code,
        fmt::format("{}: at {} s: {}", path_, frame_index_ / decoder_->get_sample_rate_hz(),
                    status_.error().message));
  }

 private:
  Status read_looped_frames(std::span<float> output) {
    while (!output.empty()) {
      if (frame_index_ == decoder_->get_frame_count())
        VOXCAST_RETURN_IF_ERROR(decoder_->seek_frame(frame_index_ = 0));
      const std::size_t remaining_size =
          (decoder_->get_frame_count() - frame_index_) * audio_channel_count;
      const Result<std::int64_t> count =
          decoder_->read_frames(output.first(std::min(output.size(), remaining_size)));
      VOXCAST_RETURN_IF_ERROR(count);
      if (*count == 0) return make_error(ErrorCode::Corrupt, "the file ends early");
      frame_index_ += *count;
      output = output.subspan(*count * audio_channel_count);
    }
    return {};
  }

  std::unique_ptr<AudioFileDecoder> decoder_;
  std::string path_;
  Resampler resampler_;
  std::int64_t frame_index_ = 0;
  std::optional<ClusterTime> next_capture_time_;
  Status status_;  // Of the last block.
};

}  // namespace

Result<std::unique_ptr<AudioSource>> open_audio_file_source(const std::filesystem::path& path) {
  const auto make_file_error = [&](const std::string& reason) {
    return make_error(ErrorCode::InvalidInput, path.string() + ": " + reason);
  };
  auto decoder = open_audio_file_decoder(path);
  if (!decoder) return make_file_error(decoder.error().message);
  if ((*decoder)->get_frame_count() <= 0) return make_file_error("the file has no samples");
  if (!(*decoder)->seek_frame(0)) return make_file_error("the file is not seekable");
  if (const int rate_hz = (*decoder)->get_sample_rate_hz();
      !src_is_valid_ratio(static_cast<double>(audio_sample_rate_hz) / rate_hz)) {
    return make_file_error(fmt::format("sample rate {} Hz is not supported", rate_hz));
  }
  return {std::make_unique<FileSource>(*std::move(decoder), path.string())};
}

}  // namespace voxcast
