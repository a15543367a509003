#include <thread>

#include <fmt/core.h>

#include "cli/command.h"
#include "harness/scenario/report/report.h"
#include "harness/simulator/gate/gate_runner.h"
#include "harness/simulator/generator/scenario_generator.h"
#include "harness/simulator/heap.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr int max_run_count = 1'000'000;

struct GateCommandOptions : GateOptions {
  std::string baseline_path;
  std::string output_path;
  bool prints_table = false;
  bool prints_cohorts = false;
  bool prints_scenario = false;
};

// Returns whether the gate passes.
Result<bool> run_and_print_gate(const GateCommandOptions& options) {
  const Result<GateSummary> baseline =
      options.baseline_path.empty() ? GateSummary() : load_gate_summary(options.baseline_path);
  VOXCAST_RETURN_IF_ERROR(baseline);
  const Result<GateResult> result = run_gate(options);
  VOXCAST_RETURN_IF_ERROR(result);
  if (options.prints_table) {
    fmt::print("{}", format_gate_table(result->summary, *baseline, options.prints_cohorts));
  }
  fmt::print("{} of {} scenarios failed\n", result->failure_count, result->run_count);
  const std::vector<std::string> regressions = find_regressions(result->summary, *baseline);
  for (const std::string& regression : regressions) fmt::print("regression in {}\n", regression);
  if (!options.output_path.empty()) {
    VOXCAST_RETURN_IF_ERROR(
        write_file(options.output_path, as_byte_span(serialize_gate_summary(result->summary))));
  }
  return regressions.empty() && result->failure_count == 0;
}

int run_gate_command(const GateCommandOptions& options) {
  simulation::restart_with_tuned_allocator();
  const Result<bool> has_passed = run_and_print_gate(options);
  if (has_passed) return *has_passed ? exit_criteria_passed : exit_criterion_failed;
  report_status(has_passed.error());
  return exit_invalid_scenario;
}

std::shared_ptr<GateCommandOptions> add_common_options(CLI::App& command) {
  auto options = std::make_shared<GateCommandOptions>();
  options->thread_count = std::max(1U, std::thread::hardware_concurrency());
  options->report_line = [](const std::string& line) {
    fmt::print("{}\n", line);
    std::fflush(stdout);
  };
  command.add_option("--seed", options->first_seed, "First of the consecutive seeds");
  command.add_option("--threads", options->thread_count, "Scenarios to run at once")
      ->check(CLI::Range(1, 1024));
  return options;
}

CommandRunner add_simulate_gate_command(CLI::App& command) {
  const auto options = add_common_options(command);
  options->prints_table = true;
  command.add_option("paths", options->scenario_paths, "Scenario files, or directories of them");
  command.add_option("--scale", options->scale_name, "Scale of the files that have several");
  command.add_option("--seed-count", options->seed_count, "Seeds for each file")
      ->check(CLI::Range(0, max_run_count));
  command
      .add_option("--max-viewer-seconds", options->max_viewer_seconds,
                  "Run a large file on fewer seeds, at least 5, to stay within this sum")
      ->check(CLI::PositiveNumber);
  command.add_option("--generated-count", options->generated_count, "Generated scenarios to add")
      ->check(CLI::Range(0, max_run_count));
  command.add_flag("--file-seeds", options->runs_file_seeds, "Also run each file on its own seed");
  command.add_flag("--cohorts", options->prints_cohorts, "Also print a row for each cohort");
  command.add_option("--baseline", options->baseline_path, "Compare with this stored summary");
  command.add_option("--output", options->output_path, "Store the summary in this JSON file");
  command.footer(
      "Exit status: 1 if a run fails, or a scenario is significantly worse than --baseline;\n"
      "2 for an invalid file.");
  return [options] { return run_gate_command(*options); };
}

CommandRunner add_simulate_random_command(CLI::App& command) {
  const auto options = add_common_options(command);
  options->generated_count = 100;
  command.add_option("--count", options->generated_count, "Scenarios to run")
      ->check(CLI::Range(1, max_run_count));
  command.add_flag_callback(
      "--partitions", [options] { options->family = ScenarioFamily::Partitions; },
      "Generate partitions across all roles, restarts during them, and slow node links");
  command.add_flag_callback(
      "--stage-commands", [options] { options->family = ScenarioFamily::StageCommands; },
      "Generate the scenarios of --partitions, with a hold of a stage during the partition");
  command.add_flag_callback(
      "--etcd-losses", [options] { options->family = ScenarioFamily::EtcdLosses; },
      "Generate those of --stage-commands, with a second hold and losses of etcd");
  command.add_flag("--print", options->prints_scenario,
                   "Print the scenario file of --seed and exit");
  return [options] {
    if (!options->prints_scenario) return run_gate_command(*options);
    fmt::print("{}", generate_random_scenario(options->first_seed, options->family));
    return 0;
  };
}

const CommandRegistration gate_registration(
    "simulate-gate", "Simulate scenarios on many seeds, and compare with a stored run",
    add_simulate_gate_command);
const CommandRegistration random_registration("simulate-random",
                                              "Check the five promises on generated scenarios",
                                              add_simulate_random_command);

}  // namespace
}  // namespace voxcast
