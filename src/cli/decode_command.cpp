#include <fmt/core.h>

#include "cli/command.h"
#include "cli/progress_bar.h"
#include "formats/vxc_conversion.h"

namespace voxcast {
namespace {

Result<std::uint64_t> decode_with_progress_bar(const VxcDecodeOptions& options) {
  ProgressBar progress_bar("Decoding");
  return decode_vxc_file(options, [&](double fraction) { progress_bar.set_fraction(fraction); });
}

Status run_decode(const VxcDecodeOptions& options) {
  const Result<std::uint64_t> frame_count = decode_with_progress_bar(options);
  VOXCAST_RETURN_IF_ERROR(frame_count);
  fmt::print(stderr, "Wrote {} frames to {}\n", *frame_count, options.output_directory.string());
  return {};
}

CommandRunner add_decode_command(CLI::App& command) {
  const auto options = std::make_shared<VxcDecodeOptions>();
  command.add_option("INPUT", options->input_path, "The .vxc file to read")->required();
  command
      .add_option("-o,--output", options->output_directory,
                  "The directory for one PLY file per frame")
      ->required();
  command
      .add_option("--layers", options->layer_limit, "Decode only the first N layers. Default: all")
      ->check(CLI::Range(1, std::numeric_limits<int>::max(), "POSITIVE"));
  return [options] { return report_status(run_decode(*options)); };
}

const CommandRegistration registration("decode", "Decompress a .vxc file into PLY frames",
                                       add_decode_command);

}  // namespace
}  // namespace voxcast
