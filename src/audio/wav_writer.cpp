#include "audio/wav_writer.h"

#include <sndfile.h>

namespace voxcast {
namespace {

Error make_write_error(const char* reason) {
  return make_error(ErrorCode::Io, std::string("cannot write the WAV file: ") + reason);
}

}  // namespace

WavWriter::WavWriter(SNDFILE* file) : file_(file, sf_close) {}

Result<WavWriter> WavWriter::create(const std::filesystem::path& path, Duration max_duration) {
  constexpr Duration max_wav_duration = 6h;
  SF_INFO format{.samplerate = audio_sample_rate_hz,
                 .channels = audio_channel_count,
                 .format = (max_duration > max_wav_duration ? SF_FORMAT_RF64 : SF_FORMAT_WAV) |
                           SF_FORMAT_PCM_16};
  SNDFILE* file = sf_open(path.c_str(), SFM_WRITE, &format);
  if (file == nullptr) return make_write_error(sf_strerror(nullptr));
  sf_command(file, SFC_SET_CLIPPING, nullptr, SF_TRUE);
  return WavWriter(file);
}

Status WavWriter::write_block(const AudioBlock& block) {
  if (sf_write_float(file_.get(), block.data(), std::ssize(block)) == std::ssize(block)) return {};
  return make_write_error(sf_strerror(file_.get()));
}

Status WavWriter::finish() {
  const int error_number = sf_close(file_.release());
  return error_number == 0 ? Status() : make_write_error(sf_error_number(error_number));
}

}  // namespace voxcast
