#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "core/bytes.h"
#include "node/child_process.h"
#include "runtime/file_descriptor.h"

namespace voxcast {

struct VideoOptions {
  std::string destination;  // An .mp4 file, or an rtmp:// or rtmps:// address.
  int frame_rate_hz = 30;
  double bitrate_mbps =
      0;  // 0 for a constant quality in a file, and a rate by the size in a stream.

  bool is_stream() const {
    return destination.starts_with("rtmp://") || destination.starts_with("rtmps://");
  }
  // Returns destination without the stream key, which is a credential.
  std::string get_public_destination() const;
};

// Encodes pictures and sound to H.264 and AAC. ffmpeg is killed when this object is destroyed, or
// when the thread that started it ends. The process must ignore SIGPIPE.
class FfmpegProcess {
 public:
  // A file is written to scratch_directory, under the name of options.destination.
  static Result<FfmpegProcess> start_process(const VideoOptions& options, int width, int height,
                                             const std::filesystem::path& scratch_directory);

  // Blocks while ffmpeg is behind. planes is from convert_to_yuv(); samples is interleaved stereo
  // at 48 kHz.
  Status write_frame(ByteSpan planes, std::span<const float> samples);
  Status finish_output();

 private:
  // Returns an error that quotes the end of ffmpeg's log.
  Error make_exit_error() const;

  VideoOptions options_;
  std::filesystem::path log_path_;
  FileDescriptor picture_pipe_, sound_pipe_;
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace voxcast
