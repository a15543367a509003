#pragma once

#include <filesystem>
#include <memory>

#include "audio/playout/audio_decoder.h"
#include "core/result.h"

namespace voxcast {

// A 48 kHz stereo signal whose sample clock is the cluster timebase.
class AudioSource {
 public:
  virtual ~AudioSource() = default;

  // Writes the 20 ms that start at capture_time, a multiple of audio_packet_duration that has just
  // elapsed. Returns false if the source has no signal, so that players use the standby source.
  virtual bool read_block(ClusterTime capture_time, AudioBlock& output) = 0;
  // The error, if one kept the last read_block() from getting a signal.
  virtual Status get_read_status() const { return {}; }
};

// Music at the tempo of the synthetic performers. It depends only on the capture time, so two
// sources play in unison.
std::unique_ptr<AudioSource> make_music_source();

// Loops a file that libsndfile reads (WAV, FLAC, MP3), of any sample rate and channel count. The
// position is the capture time modulo the file's duration, so two sources play in unison.
Result<std::unique_ptr<AudioSource>> open_audio_file_source(const std::filesystem::path& path);

// An unknown writer that is faster than real time may be a file, and is played in full. A live
// writer's surplus is dropped.
enum class PcmWriterKind : std::uint8_t { Unknown, Live };

// Reads 48 kHz stereo signed 16-bit little-endian PCM from file_descriptor without blocking, and
// resamples it to follow the drift of the writer's clock. Does not close file_descriptor.
std::unique_ptr<AudioSource> make_pcm_stream_source(
    int file_descriptor, PcmWriterKind writer_kind = PcmWriterKind::Unknown);

// The same for a named pipe, which is created if it is missing. Writers may come and go.
Result<std::unique_ptr<AudioSource>> open_pcm_pipe_source(const std::filesystem::path& path);

}  // namespace voxcast
