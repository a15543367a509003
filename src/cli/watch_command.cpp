#include <cmath>
#include <csignal>

#include <fmt/format.h>

#include "cli/cluster_options.h"
#include "client/watch/watch_session.h"
#include "codec/frame_decoder.h"
#include "config/config_file.h"
#include "config/credential_directory.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

struct WatchArguments {
  std::filesystem::path config_path;
  std::vector<std::string> relays;
  std::string ca_certificate_path;
  std::string ticket_path;
  std::string transport = "auto";
  std::optional<double> rewind_s, from_s;
  std::vector<float> position, target = {0, 1.6F, 0};
  WatchOptions watch;
};

// Whatever the command line leaves out comes from the local cluster's files.
Status apply_local_defaults(WatchArguments& arguments) {
  const bool has_ticket = !arguments.watch.viewer.ticket.empty() || !arguments.ticket_path.empty();
  if (has_ticket && !arguments.relays.empty() && !arguments.ca_certificate_path.empty()) return {};
  const Result<ClusterConfig> config = load_config(arguments.config_path);
  if (!config && config.error().code == ErrorCode::NotFound) {
    return make_error(
        ErrorCode::NotFound,
        fmt::format("{} does not exist: run `voxcast up` first, or give --relay, --ca and --ticket",
                    arguments.config_path.string()));
  }
  VOXCAST_RETURN_IF_ERROR(config);
  const CredentialDirectory credentials{config->credentials_directory};
  if (arguments.relays.empty())
    arguments.watch.viewer.relay_addresses = config->get_advertised_addresses(Role::Relay);
  if (arguments.ca_certificate_path.empty())
    arguments.ca_certificate_path = credentials.get_ca_certificate();
  if (!has_ticket) arguments.ticket_path = credentials.get_demo_ticket();
  return {};
}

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

Status apply_relay_options(WatchArguments& arguments) {
  VOXCAST_RETURN_IF_ERROR(apply_local_defaults(arguments));
  ViewerOptions& viewer = arguments.watch.viewer;
  for (const std::string& relay : arguments.relays) {
    const Result<Address> address = parse_address(relay);
    VOXCAST_RETURN_IF_ERROR(address);
    viewer.relay_addresses.push_back(*address);
  }
  const Result<std::string> ticket =
      arguments.ticket_path.empty() ? viewer.ticket : read_text_file(arguments.ticket_path);
  VOXCAST_RETURN_IF_ERROR(ticket);
  viewer.ticket = *ticket;
  const Result<std::string> certificate = read_text_file(arguments.ca_certificate_path);
  VOXCAST_RETURN_IF_ERROR(certificate);
  arguments.watch.ca_certificate_pem = *certificate;
  viewer.has_websocket_fallback = arguments.transport == "auto";
  if (arguments.transport == "websocket") viewer.transport_kind = TransportKind::WebSocket;
  return {};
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
  if (arguments.watch.recording_path.empty())
    VOXCAST_RETURN_IF_ERROR(apply_relay_options(arguments));
  static std::atomic<bool> is_stop_requested = false;
  for (const int signal_number : {SIGINT, SIGTERM})
    std::signal(signal_number, [](int) { is_stop_requested = true; });
  return run_watch_session(arguments.watch, is_stop_requested);
}

CommandRunner add_watch_command(CLI::App& command) {
  const auto arguments = std::make_shared<WatchArguments>();
  WatchOptions& watch = arguments->watch;
  add_config_option(command, arguments->config_path);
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
  command.add_option("--relay", arguments->relays, "Relay as HOST:PORT; may be repeated");
  command.add_option("--ca", arguments->ca_certificate_path, "The cluster's CA certificate file");
  CLI::Option* ticket = command.add_option("--ticket", watch.viewer.ticket, "The ticket's text");
  command.add_option("--ticket-file", arguments->ticket_path, "File that holds the ticket")
      ->excludes(ticket);
  command.add_option("--stage", watch.viewer.stage, "Stage; by default the ticket's first");
  command
      .add_option("--transport", arguments->transport, "auto uses WebSocket where UDP is blocked")
      ->transform(CLI::IsMember({"auto", "udp", "websocket"}, CLI::ignore_case));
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
