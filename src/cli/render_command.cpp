#include <cmath>
#include <csignal>

#include <fmt/core.h>

#include "cli/replay_actions.h"
#include "cli/viewer_arguments.h"
#include "control/json_types.h"
#include "render/archive_rendering.h"
#include "render/live_rendering.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

struct RenderArguments {
  RenderOptions render;
  ViewerArguments viewer;
  ReplayOptions replay;
  std::filesystem::path camera_path;
  std::vector<float> position, target;
  float field_of_view_deg = CameraView().field_of_view_deg;
  std::pair<int, int> size{PictureOptions().width, PictureOptions().height};
  std::string background;
};

Status apply_picture_arguments(RenderArguments& arguments) {
  RenderOptions& options = arguments.render;
  std::tie(options.picture.width, options.picture.height) = arguments.size;
  if (!arguments.background.empty()) {
    if (arguments.background.size() != 6 ||
        arguments.background.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos)
      return make_error(ErrorCode::InvalidInput,
                        "--background " + arguments.background + " must be six hexadecimal digits");
    const auto read_byte = [&](std::size_t index) {
      return static_cast<std::uint8_t>(
          std::stoi(arguments.background.substr(2 * index, 2), nullptr, 16));
    };
    options.picture.background = Color{read_byte(0), read_byte(1), read_byte(2)};
  }
  if (std::isnan(arguments.field_of_view_deg + options.video.bitrate_mbps) ||
      !(arguments.replay.selection.duration_s.value_or(1) > 0))
    return make_error(
        ErrorCode::InvalidInput,
        "--duration must be positive, and --field-of-view and --bitrate must be numbers");
  if (!arguments.position.empty()) {
    CameraView view{.position_m = Eigen::Vector3f(arguments.position.data()),
                    .field_of_view_deg = arguments.field_of_view_deg};
    if (!arguments.target.empty()) view.target_m = Eigen::Vector3f(arguments.target.data());
    options.camera_path.keyframes = {{0, view}};
  }
  if (arguments.camera_path.empty()) return {};
  Result<CameraPath> path = load_camera_path(arguments.camera_path);
  VOXCAST_RETURN_IF_ERROR(path);
  options.camera_path = *std::move(path);
  return {};
}

Result<RenderSummary> render_from_relays(const RenderArguments& arguments) {
  const ReplaySelection& selection = arguments.replay.selection;
  const ExportOptions& export_options = arguments.replay.export_options;
  if (export_options.includes_off_air || export_options.allows_gaps ||
      export_options.includes_supplements)
    return make_error(ErrorCode::InvalidInput,
                      "the options for the archive need --show, --from or --at");
  ViewerOptions options;
  options.stage = selection.stage.value_or("");
  const Result<std::string> certificate = arguments.viewer.apply_options(options);
  VOXCAST_RETURN_IF_ERROR(certificate);
  const auto viewer = Viewer::connect(options, *certificate);
  VOXCAST_RETURN_IF_ERROR(viewer);
  static std::atomic<bool> is_stop_requested = false;
  for (const int signal_number : list_interruption_signals())
    std::signal(signal_number, [](int) { is_stop_requested = true; });
  return render_live_stage(
      **viewer, arguments.render,
      selection.duration_s ? from_seconds(*selection.duration_s) : Duration::max(),
      is_stop_requested);
}

Result<RenderSummary> render_from_archive(const RenderArguments& arguments) {
  const auto client = OperatorClient::create(arguments.viewer.config_path);
  VOXCAST_RETURN_IF_ERROR(client);
  ArchiveReader reader(**client);
  const Result<ReplayRange> range = select_one_range(reader, arguments.replay);
  VOXCAST_RETURN_IF_ERROR(range);
  return render_archive(reader, *range, arguments.replay.export_options, arguments.render);
}

Status run_render_command(RenderArguments& arguments) {
  VOXCAST_RETURN_IF_ERROR(apply_picture_arguments(arguments));
  const ReplaySelection& selection = arguments.replay.selection;
  const TimePoint start_time = get_monotonic_time();
  const Result<RenderSummary> summary = selection.show_id || selection.from_s || selection.at_us
                                            ? render_from_archive(arguments)
                                            : render_from_relays(arguments);
  VOXCAST_RETURN_IF_ERROR(summary);
  const VideoOptions& video = arguments.render.video;
  const double duration_s = static_cast<double>(summary->frame_count) / video.frame_rate_hz;
  const double elapsed_s = to_seconds(get_monotonic_time() - start_time);
  if (arguments.replay.prints_json) {
    fmt::print("{}\n", dump_json({{"frame_count", summary->frame_count},
                                  {"repeated_frame_count", summary->repeated_frame_count},
                                  {"reconnection_count", summary->reconnection_count},
                                  {"duration_s", duration_s},
                                  {"elapsed_s", elapsed_s}}));
    return {};
  }
  fmt::print("Wrote {:.1f} s of video to {} in {:.1f} s\n", duration_s,
             video.get_public_destination(), elapsed_s);
  if (summary->repeated_frame_count > 0)
    fmt::print("{} frames repeat their predecessor for lack of CPU; lower --size\n",
               summary->repeated_frame_count);
  return {};
}

CommandRunner add_render_command(CLI::App& command) {
  const auto arguments = std::make_shared<RenderArguments>();
  VideoOptions& video = arguments->render.video;
  command
      .add_option("-o,--output", video.destination,
                  "An .mp4 file, or an rtmp:// or rtmps:// address")
      ->required();
  add_selection_options(command, arguments->replay.selection);
  add_export_flags(command, arguments->replay.export_options);
  for (CLI::Option* option : arguments->viewer.add_options(command))
    option->excludes("--show", "--from", "--at");
  CLI::Option* const camera =
      command.add_option("--camera", arguments->camera_path,
                         "TOML file with the camera's path; by default it follows the performers");
  CLI::Option* const position =
      command.add_option("--position", arguments->position, "X Y Z of a fixed camera, in meters")
          ->expected(3)
          ->excludes(camera);
  command
      .add_option("--look-at", arguments->target, "X Y Z of the point in the middle of its view")
      ->expected(3)
      ->needs(position);
  command
      .add_option("--field-of-view", arguments->field_of_view_deg, "Its vertical angle in degrees")
      ->check(CLI::Range(1.0, 150.0))
      ->needs(position);
  command.add_option("--size", arguments->size, "Pixels; 1920x1080 by default")
      ->delimiter('x')
      ->type_name("WIDTHxHEIGHT")
      ->check(CLI::Range(16, 4096));
  command.add_option("--frame-rate", video.frame_rate_hz, "Frames a second")
      ->check(CLI::Range(1, 120))
      ->capture_default_str();
  command
      .add_option("--bitrate", video.bitrate_mbps,
                  "Mbit/s of the pictures; by default a constant quality, or 6.2 for a stream of "
                  "the default size")
      ->check(CLI::Range(0.1, 500.0));
  command
      .add_option("--background", arguments->background, "A plain color instead of the lit floor")
      ->type_name("RRGGBB");
  command.add_flag("--json", arguments->replay.prints_json, "Print the summary as JSON");
  return [arguments] { return report_status(run_render_command(*arguments)); };
}

const CommandRegistration registration(
    "render", "Make a 2D video of the live stage, or with --show, --from or --at of the archive",
    add_render_command);

}  // namespace
}  // namespace voxcast
