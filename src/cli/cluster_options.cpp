#include "cli/cluster_options.h"

#include <algorithm>
#include <optional>

#include "config/config_file.h"
#include "operator/local/cluster_directory.h"
#include "operator/operator_client.h"

namespace voxcast {
namespace {

struct ClusterDirectoryOptions {
  LocalClusterLayout layout;
  std::string directory{default_cluster_directory};
  std::string recording_path;
  std::string audio_path;
  std::optional<int> point_count;
};

void add_layout_options(CLI::App& group, ClusterDirectoryOptions& options) {
  LocalClusterLayout& layout = options.layout;
  const auto reject_wildcard = [](const std::string& host) -> std::string {
    return host == "0.0.0.0" || host == "::"
               ? "give an address that viewers can connect to, not " + host
               : "";
  };
  group.add_option("--host", layout.host, "IP address that the nodes listen on")
      ->check(reject_wildcard);
  group.add_option("--stage", layout.stages, "Stage name; repeat it for several stages");
  group.add_option("--rigs", layout.rigs_per_stage, "Rigs per stage")->check(CLI::Range(0, 64));
  group.add_option("--encoders", layout.encoder_count, "Encoder nodes")->check(CLI::Range(1, 50));
  group.add_option("--relays", layout.relay_count, "Relays")->check(CLI::Range(1, 300));
  group.add_option("--archives", layout.archive_count, "Archive nodes; 0 records nothing")
      ->check(CLI::Range(0, 0) | CLI::Range(2, 20));
  group
      .add_option("--points", options.point_count,
                  "Samples per generated frame; default: 300000, or more for a band and its set")
      ->check(CLI::Range(1000, max_generated_point_count));
  CLI::Option* const performers = group
                                      .add_option("--performers", layout.rig.performer_count,
                                                  "Generated performers; default: one to three")
                                      ->default_str("")
                                      ->check(CLI::Range(1, max_generated_performer_count));
  CLI::Option* const set_area =
      group
          .add_option("--set-area", layout.rig.set_area_m2,
                      "Surface of the generated risers, drums and amplifiers, in square meters")
          ->check(CLI::Range(0.0, max_generated_set_area_m2));
  CLI::Option* const recording = group
                                     .add_option("--recording", options.recording_path,
                                                 "Loop a PLY file, a directory of them, a TUM "
                                                 "RGB-D directory or a .vxc file instead of the "
                                                 "generated scene")
                                     ->check(CLI::ExistingPath)
                                     ->excludes(performers, set_area);
  RecordingPlacement& placement = layout.rig.recording;
  const std::map<std::string, double> unit_sizes_m = {{"m", 1}, {"cm", 0.01}, {"mm", 0.001}};
  group
      .add_option("--recording-unit", placement.unit_m,
                  "Of the recording's coordinates or depth values: m, cm, mm or a length in "
                  "meters. 0 infers it")
      ->transform(CLI::Transformer(unit_sizes_m, CLI::ignore_case).description(""))
      ->check(CLI::Range(0.0, 1000.0))
      ->needs(recording);
  group.add_option("--recording-up-axis", placement.up_axis, "The recording's axis that points up")
      ->transform(CLI::IsMember(
          std::vector<std::string>(up_axis_names.begin(), up_axis_names.end()), CLI::ignore_case))
      ->needs(recording);
  group
      .add_option("--recording-position", placement.position_m,
                  "X,Y,Z of the recording's base on the stage, in meters")
      ->delimiter(',')
      ->check(CLI::Range(-100.0, 100.0))
      ->needs(recording);
  group
      .add_option("--audio", options.audio_path,
                  "Loop an audio file instead of the generated music")
      ->check(CLI::ExistingFile);
}

// Keeps the density of samples that the default gives three performers.
int choose_point_count(const RigConfig& rig) {
  constexpr double points_per_performer = 100'000, points_per_m2 = 40'000;
  const double count = points_per_performer * rig.performer_count + points_per_m2 * rig.set_area_m2;
  return static_cast<int>(
      std::clamp<double>(count, rig.points_per_frame, max_generated_point_count));
}

LocalClusterLayout make_layout(const ClusterDirectoryOptions& options) {
  LocalClusterLayout layout = options.layout;
  layout.rig.points_per_frame = options.point_count.value_or(choose_point_count(layout.rig));
  if (!options.recording_path.empty()) {
    layout.rig.images = "recording";
    layout.rig.images_path = std::filesystem::canonical(options.recording_path);
  }
  if (!options.audio_path.empty()) {
    layout.rig.audio = "file";
    layout.rig.audio_path = std::filesystem::canonical(options.audio_path);
  }
  return layout;
}

}  // namespace

void add_config_option(CLI::App& command, std::filesystem::path& config_path) {
  config_path = get_default_config_path();
  command
      .add_option_function<std::string>(
          "--config", [&](const std::string& path) { config_path = path; },
          "The cluster's configuration file; also set by VOXCAST_CONFIG")
      ->default_str(config_path.string());
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::uint32_t& duration_s, const std::string& description) {
  const std::map<std::string, std::uint32_t> seconds_per_unit = {
      {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  return command
      .add_option(name, duration_s, description + ": seconds, or with a unit as in 90m, 4h or 2d")
      ->transform(CLI::AsNumberWithUnit(seconds_per_unit));
}

CommandRunner make_operator_runner(CLI::App& command, std::function<Status(OperatorClient&)> run) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  add_config_option(command, *config_path);
  // Lets --config follow an action, as in `voxcast stage live main --config FILE`.
  for (CLI::App* action : command.get_subcommands({})) action->fallthrough();
  return [config_path, run = std::move(run)] {
    const auto client = OperatorClient::create(*config_path);
    return report_status(client ? run(**client) : client.error());
  };
}

std::function<Result<ClusterConfig>()> add_cluster_directory_options(CLI::App& command,
                                                                     LocalClusterLayout layout) {
  const auto options =
      std::make_shared<ClusterDirectoryOptions>(ClusterDirectoryOptions{std::move(layout)});
  command.add_option("--directory", options->directory,
                     "Directory for voxcast.toml, credentials, data and logs");
  CLI::App* const group =
      command.add_option_group("Layout", "Written to voxcast.toml when it is created");
  add_layout_options(*group, *options);
  return [options, group] {
    return prepare_cluster_directory(options->directory, make_layout(*options),
                                     group->count_all() > 0);
  };
}

}  // namespace voxcast
