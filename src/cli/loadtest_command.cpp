#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/scenario_options.h"
#include "harness/loadtest/load_test.h"
#include "harness/loadtest/scoring/run_scoring.h"
#include "harness/scenario/report/report.h"

namespace voxcast {
namespace {

struct LoadTestArguments {
  ScenarioOptions scenario;
  LoadTestOptions run;
  std::filesystem::path output_directory;
  std::vector<std::filesystem::path> merge_directories;
  bool has_external_faults = false;
};

// The harness cannot reach into other machines, and a run without its faults must not pass.
Status check_node_events(const Plan& plan, const LoadTestArguments& arguments) {
  if (arguments.run.cluster_config_path.empty() || arguments.has_external_faults) return {};
  for (const EventSpec& event : plan.scenario.events) {
    if (event.role == Role::Viewer || event.kind == EventKind::Replay ||
        event.kind == EventKind::RigOutage || event.kind == EventKind::RigDelay)
      continue;
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("event {} cannot be injected with --cluster; inject it yourself "
                                  "and pass --external-faults",
                                  get_event_kind_name(event.kind)));
  }
  return {};
}

Result<int> score_parts(const Plan& plan, const LoadTestArguments& arguments,
                        const std::vector<std::filesystem::path>& paths) {
  spdlog::info("scoring");
  std::vector<RunDirectory> parts;
  for (const std::filesystem::path& path : paths) parts.push_back({path});
  return score_run(plan, parts, arguments.scenario.report_path,
                   arguments.scenario.seconds_csv_path);
}

Result<int> execute_plan(const Plan& plan, const LoadTestArguments& arguments) {
  if (!arguments.merge_directories.empty())
    return score_parts(plan, arguments, arguments.merge_directories);
  VOXCAST_RETURN_IF_ERROR(check_node_events(plan, arguments));
  const Result<TemporaryRunDirectory> temporary_directory = TemporaryRunDirectory::create();
  VOXCAST_RETURN_IF_ERROR(temporary_directory);
  const RunDirectory directory{arguments.output_directory.empty()
                                   ? temporary_directory->get_path()
                                   : std::filesystem::absolute(arguments.output_directory)};
  VOXCAST_RETURN_IF_ERROR(run_load_test(plan, arguments.run, directory));
  if (arguments.run.part_count == 1 && arguments.run.rig_share.count == 1)
    return score_parts(plan, arguments, {directory.path});
  spdlog::info("this part is in {}; score all parts with --merge", directory.path.string());
  return 0;
}

void add_cluster_options(CLI::App& command, LoadTestArguments& arguments, CLI::Option* output) {
  LoadTestOptions& run = arguments.run;
  command.option_defaults()->group("Existing cluster");
  CLI::Option* cluster =
      command.add_option("--cluster", run.cluster_config_path,
                         "Drives the running cluster of this configuration file");
  CLI::Option* start = command.add_option_function<double>(
      "--start-at", [&run](double seconds) { run.start_time = ClusterTime(from_seconds(seconds)); },
      "Time 0, in seconds on the cluster timebase");
  start->check(CLI::Range(0.0, 1e12))->needs(cluster);
  command.add_option("--part-count", run.part_count, "Load generators that share the viewers")
      ->check(CLI::Range(1, 100'000))
      ->needs(start, output);
  command.add_option("--part-index", run.part_index, "This load generator; 0 also runs rigs");
  command
      .add_option("--rig-part-count", run.rig_share.count,
                  "Machines that share the rigs; the first is part 0")
      ->check(CLI::Range(1, 1000))
      ->needs(start, output);
  command
      .add_option("--rig-part-index", run.rig_share.index,
                  "From 1: runs only that share of the rigs, and no viewers")
      ->excludes("--part-index");
  command
      .add_flag("--external-faults", arguments.has_external_faults,
                "You inject the scenario's node events at their times")
      ->needs(cluster);
  command
      .add_option("--merge", arguments.merge_directories,
                  "Only scores these output directories, part 0 first")
      ->excludes(cluster, output);
  command.parse_complete_callback([&run] {
    for (const auto& [name, index, count] :
         {std::tuple("--part-index", run.part_index, run.part_count),
          std::tuple("--rig-part-index", run.rig_share.index, run.rig_share.count)}) {
      if (index < 0 || index >= count)
        throw CLI::ValidationError(
            fmt::format("{} {} is not between 0 and {}", name, index, count - 1));
    }
  });
}

void add_browser_options(CLI::App& command, LoadTestArguments& arguments) {
  arguments.scenario.runs_browsers = true;
  command
      .add_option("--browser-viewers", arguments.scenario.browser_viewer_count,
                  "Replaces the scale's browser_viewer_count")
      ->check(CLI::Range(0, max_browser_viewer_count));
  static const std::map<std::string, BrowserTransport> transports = {
      {"srtp", BrowserTransport::Srtp},
      {"data-channel", BrowserTransport::DataChannel},
      {"websocket", BrowserTransport::WebSocket}};
  command
      .add_option_function<std::string>(
          "--browser-transport",
          [&](const std::string& name) { arguments.run.browser_transport = transports.at(name); },
          "Hides the browser features that better transports need; default: srtp")
      ->check(CLI::IsMember(transports));
}

CommandRunner add_loadtest_command(CLI::App& command) {
  auto arguments = std::make_shared<LoadTestArguments>();
  add_scenario_options(command, arguments->scenario);
  command
      .add_option("--viewer-threads", arguments->run.viewer_thread_count,
                  "Threads of the load generator; default: by viewers and cores")
      ->check(CLI::Range(1, 1024));
  add_browser_options(command, *arguments);
  add_cluster_options(
      command, *arguments,
      command.add_option("--output-directory", arguments->output_directory,
                         "Keeps the nodes' logs and data and the run's record here"));
  return [arguments] {
    const Result<Plan> plan = load_plan(arguments->scenario);
    const Result<int> exit_status = plan ? execute_plan(*plan, *arguments) : plan.error();
    if (exit_status) return *exit_status;
    report_status(exit_status.error());
    return plan ? exit_invalid_run : exit_invalid_scenario;
  };
}

const CommandRegistration registration("loadtest",
                                       "Run a scenario on real processes, sockets and disks",
                                       add_loadtest_command);

}  // namespace
}  // namespace voxcast
