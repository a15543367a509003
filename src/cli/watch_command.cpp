#include <cmath>
#include <csignal>

#include <fmt/format.h>

#include "cli/viewer_arguments.h"
#include "client/watch/watch_session.h"
#include "codec/frame_decoder.h"

namespace voxcast {
namespace {

struct WatchArguments {
  ViewerArguments viewer;
  std::optional<double> rewind_s, from_s;
  std::vector<float> position, target = {0, 1.6F, 0};
  WatchOptions watch;
};

Status apply_head_pose(WatchArguments& arguments) {
  if (arguments.position.empty()) return {};
  HeadPose& pose = arguments.watch.head_pose.emplace();
  for (std::size_t axis = 0; axis < pose.position.size(); ++axis) {
    pose.position[axis] = arguments.position[axis];
    pose.forward[axis] = arguments.target[axis] - arguments.position[axis];
  }
  if (pose.is_valid()) return {};
  return make_error(
      ErrorCode::InvalidInput,
      fmt::format("--position {} and --look-at {} must be finite and differ",
                  fmt::join(arguments.position, " "), fmt::join(arguments.target, " ")));
}

Status run_watch_command(WatchArguments& arguments) {
  VOXCAST_RETURN_IF_ERROR(apply_head_pose(arguments));
  if (const std::optional<double> offset_s =
          arguments.from_s ? arguments.from_s : arguments.rewind_s) {
    if (std::isnan(*offset_s))
      return make_error(ErrorCode::InvalidInput, "--rewind and --from take seconds, not nan");
    arguments.watch.viewer.start_position = {
        arguments.from_s ? SeekOrigin::ShowStart : SeekOrigin::Live, from_seconds(*offset_s)};
  }
  if (arguments.watch.recording_path.empty()) {
    const Result<std::string> certificate = arguments.viewer.apply_options(arguments.watch.viewer);
    VOXCAST_RETURN_IF_ERROR(certificate);
    arguments.watch.ca_certificate_pem = *certificate;
  }
  static std::atomic<bool> is_stop_requested = false;
  for (const int signal_number : {SIGINT, SIGTERM})
    std::signal(signal_number, [](int) { is_stop_requested = true; });
  return run_watch_session(arguments.watch, is_stop_requested);
}

CommandRunner add_watch_command(CLI::App& command) {
  const auto arguments = std::make_shared<WatchArguments>();
  WatchOptions& watch = arguments->watch;
  arguments->viewer.add_options(command);
  command.add_option("recording", watch.recording_path,
                     "A .vxc file, or a directory from `replay export --web`, to play instead");
  const CLI::Range offset_range(0.0, SeekTarget::max_offset_s);
  CLI::Option* rewind =
      command
          .add_option("--rewind", arguments->rewind_s,
                      "Play the current show from this many seconds ago, or from its start")
          ->check(offset_range);
  command.add_option("--from", arguments->from_s, "Play from this many seconds after its start")
      ->check(offset_range)
      ->excludes(rewind);
  command.add_option("--stage", watch.viewer.stage, "Stage; by default the ticket's first");
  command
      .add_option("--bandwidth-limit", watch.bandwidth_limit_mbps, "Limit in Mbit/s; 0 for none")
      ->check(CLI::Range(0.0, 1e6));
  command.add_option("--max-point-count", watch.max_point_count,
                     "Points in a frame; 0 for no limit");
  command
      .add_option("--decode-threads", watch.decode_thread_count,
                  "Threads that decode a frame; 0 for half of the cores, at most 3")
      ->check(CLI::Range(0, max_decode_thread_count));
  CLI::Option* position =
      command
          .add_option("--position", arguments->position,
                      "X Y Z of the eyes in meters; detail then follows the view")
          ->expected(3);
  command
      .add_option("--look-at", arguments->target, "X Y Z of the point in the middle of the view")
      ->expected(3)
      ->needs(position);
  command
      .add_option("--duration", watch.duration_s,
                  "Stop after this many seconds; 0 runs until Ctrl-C or the show's end")
      ->check(CLI::Range(0.0, 1e9));
  command.add_flag("--json", watch.prints_json, "Print one JSON object a second, then a summary");
  command.add_option("--png", watch.png_path, "Save a picture of the last displayed frame");
  command.add_option("--ply", watch.ply_path, "Save the points of the last displayed frame");
  return [arguments] { return report_status(run_watch_command(*arguments)); };
}

const CommandRegistration registration("watch",
                                       "Watch a show and print frame rate, age, layers and bitrate",
                                       add_watch_command);

}  // namespace
}  // namespace voxcast
