#include <fmt/core.h>

#include "calibration/markers/marker_board.h"
#include "cli/command.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

CommandRunner add_marker_board_command(CLI::App& command) {
  const auto output_path = std::make_shared<std::filesystem::path>();
  command.add_option("-o,--output", *output_path, "The SVG file to write")->required();
  return [output_path] {
    if (output_path->extension() != ".svg") {
      return report_status(make_error(ErrorCode::InvalidInput,
                                      "--output " + output_path->string() + " must end in .svg"));
    }
    const Status status = write_file(*output_path, as_byte_span(format_board_svg()));
    if (status)
      fmt::print("Wrote {}. Print it on matte A0 paper, and mount it on a stiff board.\n",
                 output_path->string());
    return report_status(status);
  };
}

const CommandRegistration registration("marker-board",
                                       "Write the printable board for `stage calibrate --markers`",
                                       add_marker_board_command);

}  // namespace
}  // namespace voxcast
