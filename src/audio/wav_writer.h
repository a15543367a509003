#pragma once

#include <filesystem>
#include <memory>

#include "audio/playout/audio_decoder.h"
#include "core/result.h"

struct sf_private_tag;  // NOLINT(readability-identifier-naming): libsndfile's SNDFILE.

namespace voxcast {

// Writes 48 kHz stereo 16-bit PCM.
class WavWriter {
 public:
  // The file is RF64 if max_duration may exceed the 4 GiB of plain WAV, which more programs read.
  static Result<WavWriter> create(const std::filesystem::path& path, Duration max_duration);

  Status write_block(const AudioBlock& block);
  // Call once, after the last block.
  Status finish();

 private:
  explicit WavWriter(sf_private_tag* file);

  std::unique_ptr<sf_private_tag, int (*)(sf_private_tag*)> file_;
};

}  // namespace voxcast
