#pragma once

#include <array>
#include <filesystem>
#include <vector>

#include "audio/playout/audio_decoder.h"
#include "core/result.h"
#include "runtime/file_descriptor.h"

namespace voxcast {

using PcmFrame = std::array<std::int16_t, audio_channel_count>;

// Splits a byte stream into frames without blocking, and keeps their alignment when a writer is
// cut off within one.
class PcmFrameReader {
 public:
  // Does not close file_descriptor.
  explicit PcmFrameReader(int file_descriptor) : file_descriptor_(file_descriptor) {}
  // Creates the named pipe if it is missing.
  static Result<PcmFrameReader> open_pipe(const std::filesystem::path& path);

  // True if the named pipe had input when it was opened: its writer has outlasted a reader.
  bool has_earlier_writer() const { return has_earlier_writer_; }
  // Returns true if a writer has closed the named pipe since the last call.
  bool poll_writer_end();
  // Tells that the input has paused. What follows may continue it or start with a new frame.
  void mark_gap();
  // Returns some of the available frames, or none if there are none.
  Result<std::vector<PcmFrame>> read_frames();

 private:
  int get_pending_size() const;
  void resolve_alignment();

  int file_descriptor_;
  FileDescriptor pipe_, close_events_;  // Only for a named pipe.
  std::vector<std::uint8_t> input_;     // A partial frame between calls.
  // The number of bytes to drop if the input restarted in a gap; 0 once that is decided.
  std::size_t restart_offset_ = 0;
  bool has_earlier_writer_ = false;
};

}  // namespace voxcast
