#pragma once

#include "replay/media_loss.h"

namespace voxcast {

enum class ExportFormat : std::uint8_t {
  Vxc,  // The stored frames and audio, bit for bit, from the start of the range's first second.
  Wav,  // The sound, with silence for missing packets.
  Ply,  // Exactly the frames of the range, one file each.
  Web,  // As Vxc, in the files that the page and voxcast-player play from any web server.
  Segments,  // No file: ExportOptions::consume_segment gets them.
};

// Chooses by the extension. A directory, or a path without an extension, gets PLY files.
Result<ExportFormat> choose_export_format(const std::filesystem::path& output_path);

struct ExportOptions {
  std::filesystem::path output_path;
  ExportFormat format = ExportFormat::Vxc;
  bool includes_off_air = false;
  bool allows_gaps = false;
  bool includes_supplements = false;
  // Receives whole segments. It must itself omit the media outside the range, and the media that
  // the segment marks as off air.
  std::function<Status(const Segment&)> consume_segment;
};

struct ExportSummary : MediaLoss {
  std::uint64_t frame_count = 0;
  std::uint64_t audio_packet_count = 0;
  std::uint64_t off_air_frame_count = 0;  // Omitted.
  // The off-air frames that were recorded as on air, and are omitted only because of an estimated
  // time.
  std::uint64_t unconfirmed_frame_count = 0;
  std::uint64_t reduced_frame_count = 0;  // Without the layers that refer to an omitted frame.
  std::uint64_t supplemented_interval_count = 0;
  // The intervals to which includes_supplements would add layers or frames.
  std::uint64_t extendable_interval_count = 0;
  std::vector<IntervalRange> gaps;
};

// After an error, SIGINT, SIGTERM or SIGHUP, the output is as it was before.
Result<ExportSummary> export_range(ArchiveReader& reader, ReplayRange range,
                                   const ExportOptions& options);

}  // namespace voxcast
