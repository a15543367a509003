#pragma once

#include <functional>
#include <optional>

#include "harness/simulator/gate/gate_summary.h"
#include "harness/simulator/generator/scenario_generator.h"

namespace voxcast {

struct GateOptions {
  std::vector<std::string> scenario_paths;  // Files, or directories of them.
  std::string scale_name = "cores_8";
  std::uint32_t first_seed = 1;
  std::uint32_t seed_count = 50;  // For each file.
  // Limits the seeds of a large file to this many viewer-seconds in all, but to no fewer than 5.
  std::optional<double> max_viewer_seconds;
  std::uint32_t generated_count = 0;
  ScenarioFamily family = ScenarioFamily::Mixed;  // Of the generated scenarios.
  // Each file also runs on the seed that it names. That run is reported, but not in the summary.
  bool runs_file_seeds = false;
  unsigned thread_count = 1;
  // Receives a line for each failed run and each skipped file. Calls do not overlap.
  std::function<void(const std::string& line)> report_line = [](const std::string&) {};
};

struct GateResult {
  // A file's row is named "DIRECTORY/STEM"; generated scenarios share the row "generated".
  GateSummary summary;
  int run_count = 0;
  int failure_count = 0;
};

// Returns the .toml files under each directory of paths, and the other paths as they are.
std::vector<std::string> list_scenario_files(const std::vector<std::string>& paths);
// Whether load_scenario() failed for a downlink_trace. Traces are not part of the repository.
bool is_trace_error(const Error& error);

// Returns the number of consecutive seeds on which run_gate() simulates scenario.
std::uint32_t count_gate_seeds(const Scenario& scenario, const GateOptions& options);

// Simulates each file on consecutive seeds, and the generated scenarios. The result does not depend
// on thread_count.
Result<GateResult> run_gate(const GateOptions& options);

}  // namespace voxcast
