#include <fmt/format.h>

#include "cli/command.h"
#include "cli/progress_bar.h"
#include "formats/vxc_conversion.h"

namespace voxcast {
namespace {

Result<VxcEncodeSummary> encode_with_progress_bar(const VxcEncodeOptions& options) {
  ProgressBar progress_bar("Encoding");
  return encode_ply_files(options, [&](double fraction) { progress_bar.set_fraction(fraction); });
}

Status run_encode(const VxcEncodeOptions& options) {
  const Result<VxcEncodeSummary> summary = encode_with_progress_bar(options);
  VOXCAST_RETURN_IF_ERROR(summary);
  fmt::print(stderr, "Wrote {}: {} frames, {} points, voxel size {:g}, {} bytes\n",
             options.output_path.string(), summary->frame_count, summary->point_count,
             summary->voxel_size, summary->file_size);
  if (!options.bitrate_mbps && summary->voxel_count < summary->point_count) {
    fmt::print(stderr,
               "Merged {} of {} points with another point in the same voxel (see --voxel-size)\n",
               summary->point_count - summary->voxel_count, summary->point_count);
  }
  if (summary->non_finite_count > 0) {
    fmt::print(stderr, "Dropped {} points with non-finite coordinates\n",
               summary->non_finite_count);
  }
  if (summary->clipped_color_count > 0) {
    fmt::print(stderr, "Clipped {} color values that were out of range\n",
               summary->clipped_color_count);
  }
  if (summary->offset != CoordinateOffset{}) {
    fmt::print(
        stderr,
        "32-bit floats cannot hold these coordinates, so decoded points are relative to ({})\n",
        fmt::join(summary->offset, ", "));
  }
  if (summary->distant_frame_count > 0) {
    fmt::print(stderr,
               "{} frames are too far from the first for 32-bit floats, so their decoded points "
               "are relative to the offset in their own header\n",
               summary->distant_frame_count);
  }
  if (!summary->warning.empty()) fmt::print(stderr, "warning: {}\n", summary->warning);
  return {};
}

CommandRunner add_encode_command(CLI::App& command) {
  const auto options = std::make_shared<VxcEncodeOptions>();
  command.add_option("INPUT", options->inputs, "PLY files, or directories of them, as frames")
      ->required();
  command.add_option("-o,--output", options->output_path, "The .vxc file to write")->required();
  command.add_option("--voxel-size", options->voxel_size,
                     "In the input's units. Default: 1 for integer coordinates, otherwise from the "
                     "spacing of the points");
  command.add_option("--quality", options->quality, "Color quality")->check(CLI::Range(1, 100));
  command.add_option("--keyframe-interval", options->keyframe_interval,
                     "Every Nth frame decodes without earlier frames");
  command.add_option("--bitrate", options->bitrate_mbps,
                     "Store only the detail that fits this many Mbit/s at 30 frames per second. "
                     "Default: lossless geometry");
  return [options] { return report_status(run_encode(*options)); };
}

const CommandRegistration registration("encode", "Compress PLY frames into a .vxc file",
                                       add_encode_command);

}  // namespace
}  // namespace voxcast
