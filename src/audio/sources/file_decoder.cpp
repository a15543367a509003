#include "audio/sources/file_decoder.h"

#include <algorithm>
#include <cmath>
#include <fstream>

#include <fmt/core.h>
#include <mpg123.h>
#include <ogg/ogg.h>

#include "audio/sources/channel_layout.h"

namespace voxcast {
namespace {

Error make_decoder_error(std::string message) {
  return make_error(ErrorCode::InvalidInput, std::move(message));
}

class SndfileDecoder : public AudioFileDecoder {
 public:
  SndfileDecoder(const SndfileHandle& file, std::filesystem::path path)
      : file_(file), path_(std::move(path)), gains_(make_downmix_gains(file_, path_)) {}

  // Decodes the whole file unless the last frame that its header declares is readable.
  Status measure_length() {
    const std::int64_t declared_count = frame_count_ = file_.frames();
    const bool is_declared = declared_count != SF_COUNT_MAX;
    samples_.resize(4096 * gains_.size());
    if (is_declared && seek_frame(declared_count - 1) && file_.readf(samples_.data(), 1) == 1)
      return {};
    VOXCAST_RETURN_IF_ERROR(reopen_file());
    frame_count_ = 0;
    for (sf_count_t count; (count = file_.readf(samples_.data(), 4096)) > 0;) frame_count_ += count;
    if (is_declared && frame_count_ < declared_count) {
      return make_decoder_error(
          fmt::format("the file is truncated or corrupt: {} of its {} samples decode", frame_count_,
                      declared_count));
    }
    return reopen_file();
  }

  int get_sample_rate_hz() const override { return file_.samplerate(); }
  std::int64_t get_frame_count() const override { return frame_count_; }

  Status seek_frame(std::int64_t frame_index) override {
    if (has_failed_) VOXCAST_RETURN_IF_ERROR(reopen_file());
    has_failed_ = file_.seek(frame_index, SEEK_SET) != frame_index;
    return has_failed_ ? make_decoder_error(file_.strError()) : Status();
  }

  Result<std::int64_t> read_frames(std::span<float> output) override {
    const auto max_count = std::ssize(output) / audio_channel_count;
    samples_.resize(max_count * gains_.size());
    const std::int64_t count = file_.readf(samples_.data(), max_count);
    has_failed_ = file_.error() != SF_ERR_NO_ERROR;
    if (has_failed_) return make_decoder_error(file_.strError());
    std::ranges::fill(output, 0.0F);
    for (std::size_t index = 0; index < count * gains_.size(); ++index) {
      if (!std::isfinite(samples_[index])) continue;
      for (int channel = 0; channel < audio_channel_count; ++channel) {
        output[index / gains_.size() * audio_channel_count + channel] +=
            gains_[index % gains_.size()][channel] * samples_[index];
      }
    }
    return count;
  }

 private:
  // libsndfile cannot reset the FLAC decoder after an error.
  Status reopen_file() {
    const SndfileHandle file(path_.string());
    if (file.error() != SF_ERR_NO_ERROR) return make_decoder_error(file.strError());
    if (file.channels() != file_.channels() || file.samplerate() != file_.samplerate())
      return make_decoder_error("the file's format has changed");
    file_ = file;
    has_failed_ = false;
    return {};
  }

  SndfileHandle file_;
  std::filesystem::path path_;
  std::vector<StereoGain> gains_;  // One per channel of the file.
  std::vector<float> samples_;
  std::int64_t frame_count_ = 0;
  bool has_failed_ = false;
};

// libsndfile stops at a length that it takes from the first MPEG frame. libmpg123 can count them.
class MpegDecoder : public AudioFileDecoder {
 public:
  Status open_file(const std::filesystem::path& path) {
    if (mpg123_param(handle_.get(), MPG123_ADD_FLAGS, MPG123_QUIET, 0) != MPG123_OK ||
        mpg123_param(handle_.get(), MPG123_RESYNC_LIMIT, -1, 0) != MPG123_OK ||
        mpg123_format_none(handle_.get()) != MPG123_OK ||
        mpg123_format2(handle_.get(), 0, MPG123_STEREO, MPG123_ENC_FLOAT_32) != MPG123_OK ||
        mpg123_open(handle_.get(), path.c_str()) != MPG123_OK ||
        mpg123_getformat(handle_.get(), &sample_rate_hz_, nullptr, nullptr) != MPG123_OK ||
        mpg123_scan(handle_.get()) != MPG123_OK) {
      return get_last_error();
    }
    frame_count_ = mpg123_length(handle_.get());
    // Concatenated files may differ in their sample rate.
    for (int result = mpg123_framebyframe_next(handle_.get());
         result == MPG123_OK || result == MPG123_NEW_FORMAT;
         result = mpg123_framebyframe_next(handle_.get())) {
      if (mpg123_frameinfo frame{};
          mpg123_info(handle_.get(), &frame) == MPG123_OK && frame.rate != sample_rate_hz_) {
        return make_decoder_error(fmt::format("the sample rate changes from {} Hz to {} Hz",
                                              sample_rate_hz_, frame.rate));
      }
    }
    return {};
  }

  int get_sample_rate_hz() const override { return static_cast<int>(sample_rate_hz_); }
  std::int64_t get_frame_count() const override { return frame_count_; }

  Status seek_frame(std::int64_t frame_index) override {
    return mpg123_seek(handle_.get(), frame_index, SEEK_SET) < 0 ? get_last_error() : Status();
  }

  Result<std::int64_t> read_frames(std::span<float> output) override {
    std::size_t size = 0;
    int result = MPG123_NEW_FORMAT;
    while (result == MPG123_NEW_FORMAT && size == 0)
      result = mpg123_read(handle_.get(), output.data(), output.size_bytes(), &size);
    if (result == MPG123_ERR && size == 0) return get_last_error();
    return static_cast<std::int64_t>(size / sizeof(StereoGain));
  }

 private:
  Error get_last_error() const { return make_decoder_error(mpg123_strerror(handle_.get())); }

  std::unique_ptr<mpg123_handle, decltype(&mpg123_delete)> handle_{mpg123_new(nullptr, nullptr),
                                                                   mpg123_delete};
  long sample_rate_hz_ = 0;
  std::int64_t frame_count_ = 0;
};

// True if a stream begins after another has begun to play. libsndfile reads only the first.
bool is_chained_ogg_file(const std::filesystem::path& path) {
  constexpr int chunk_size = 1 << 16;
  ogg_sync_state state;
  ogg_sync_init(&state);
  const std::unique_ptr<ogg_sync_state, decltype(&ogg_sync_clear)> owner(&state, ogg_sync_clear);
  bool has_started = false;
  for (std::ifstream input(path, std::ios::binary); input;) {
    input.read(ogg_sync_buffer(&state, chunk_size), chunk_size);
    ogg_sync_wrote(&state, input.gcount());
    ogg_page page;
    for (int result; (result = ogg_sync_pageout(&state, &page)) != 0;) {
      if (result < 0) continue;
      if (ogg_page_bos(&page) != 0 && has_started) return true;
      has_started = ogg_page_bos(&page) == 0;
    }
  }
  return false;
}

// A writer to a pipe declares about 2 or 4 GiB, and libsndfile reads no further.
bool exceeds_declared_wav_size(SndfileHandle& file, const std::filesystem::path& path) {
  constexpr double min_placeholder_size = 0x7FFF'F000, max_metadata_size = 16 << 20;
  const int container = file.format() & SF_FORMAT_TYPEMASK;
  const int byte_rate = sf_current_byterate(file.rawHandle());
  std::error_code error;
  const auto size = static_cast<double>(std::filesystem::file_size(path, error));
  const double declared_size = static_cast<double>(file.frames()) / file.samplerate() * byte_rate;
  return (container == SF_FORMAT_WAV || container == SF_FORMAT_WAVEX) && !error && byte_rate > 0 &&
         size > min_placeholder_size && size > declared_size + max_metadata_size;
}

}  // namespace

Result<std::unique_ptr<AudioFileDecoder>> open_audio_file_decoder(
    const std::filesystem::path& path) {
  if (std::error_code ignored; is_fifo(path, ignored))
    return make_decoder_error("the file is a pipe, which is not seekable");
  SndfileHandle file(path.string());
  if (file.error() != SF_ERR_NO_ERROR) return make_decoder_error(file.strError());
  const int container = file.format() & SF_FORMAT_TYPEMASK;
  // A WAV file may hold MP3 data too.
  if (container == SF_FORMAT_MPEG ||
      (file.format() & SF_FORMAT_SUBMASK) == SF_FORMAT_MPEG_LAYER_III) {
    auto decoder = std::make_unique<MpegDecoder>();
    VOXCAST_RETURN_IF_ERROR(decoder->open_file(path));
    return {std::move(decoder)};
  }
  if (container == SF_FORMAT_OGG && is_chained_ogg_file(path))
    return make_decoder_error("the file has chained Ogg streams; convert it to a single one");
  if (exceeds_declared_wav_size(file, path))
    return make_decoder_error("the file is longer than its WAV header says; convert it to FLAC");
  auto decoder = std::make_unique<SndfileDecoder>(file, path);
  VOXCAST_RETURN_IF_ERROR(decoder->measure_length());
  return {std::move(decoder)};
}

}  // namespace voxcast
