#pragma once

#include <optional>
#include <string>

#include "cli/command.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

// The arguments that `loadtest` and `simulate` share.
struct ScenarioOptions {
  std::string scenario_path;
  std::string scale_name;
  std::optional<std::uint64_t> seed;
  bool runs_browsers = false;
  std::optional<int> browser_viewer_count;  // Replaces the scale's.
  std::string report_path;
  std::string seconds_csv_path;
};

void add_scenario_options(CLI::App& command, ScenarioOptions& options);
// Also checks that the output directories exist, so that a long run is not lost at its end.
Result<Plan> load_plan(const ScenarioOptions& options);

}  // namespace voxcast
