#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "core/result.h"

namespace voxcast {

// Decodes an audio file to interleaved stereo at its own sample rate.
class AudioFileDecoder {
 public:
  virtual ~AudioFileDecoder() = default;

  virtual int get_sample_rate_hz() const = 0;
  // The length of what decodes. A header may lack it, or hold an estimate.
  virtual std::int64_t get_frame_count() const = 0;
  // Also recovers from a failed call.
  virtual Status seek_frame(std::int64_t frame_index) = 0;
  // Returns the number of frames written, which is 0 at the end of the file.
  virtual Result<std::int64_t> read_frames(std::span<float> output) = 0;
};

// Fails for a file of which only a part would play. Error messages omit the path.
Result<std::unique_ptr<AudioFileDecoder>> open_audio_file_decoder(
    const std::filesystem::path& path);

}  // namespace voxcast
