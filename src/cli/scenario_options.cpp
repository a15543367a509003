#include "cli/scenario_options.h"

#include <filesystem>

#include "harness/scenario/file/scenario_file.h"

namespace voxcast {

void add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  command.add_option("file", options.scenario_path, "Scenario file (TOML)")->required();
  command.add_option("--scale", options.scale_name,
                     "Name of a [scale.NAME] table; optional if the file has one");
  command.add_option("--seed", options.seed, "Replaces the file's seed");
  command.add_option("--report", options.report_path,
                     "Writes REPORT.json, and REPORT.html beside it");
  command.add_option("--seconds-csv", options.seconds_csv_path,
                     "Writes one row for each viewer-second");
  command.footer(
      "Exit status: 0 if every required criterion holds, 1 if one fails, 2 for an invalid file,\n3 "
      "for an invalid run.");
}

Result<Plan> load_plan(const ScenarioOptions& options) {
  for (const std::filesystem::path path : {options.report_path, options.seconds_csv_path}) {
    std::error_code ignored_error;
    if (path.has_parent_path() && !is_directory(path.parent_path(), ignored_error)) {
      return make_error(ErrorCode::NotFound, path.string() + ": its directory does not exist");
    }
  }
  Result<Scenario> scenario = load_scenario(options.scenario_path);
  VOXCAST_RETURN_IF_ERROR(scenario);
  for (auto& [name, scale] : scenario->scales) {
    scale.browser_viewer_count = options.browser_viewer_count.value_or(scale.browser_viewer_count);
  }
  const bool uses_only_scale = options.scale_name.empty() && scenario->scales.size() == 1;
  return make_plan(*scenario,
                   uses_only_scale ? scenario->scales.begin()->first : options.scale_name,
                   options.seed, options.runs_browsers);
}

}  // namespace voxcast
