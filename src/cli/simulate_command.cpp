#include <unistd.h>

#include <thread>

#include <fmt/core.h>

#include "cli/scenario_options.h"
#include "harness/scenario/report/report.h"
#include "harness/simulator/heap.h"
#include "harness/simulator/simulation.h"

namespace voxcast {
namespace {

// With fewer viewers for each thread, synchronization costs more than it gains.
constexpr int min_viewers_per_thread = 100;

struct SimulateOptions : ScenarioOptions {
  std::optional<int> thread_count;
  bool has_coarse_content = false;
};

int choose_thread_count(const Plan& plan) {
  const int core_count = std::max<int>(1, std::thread::hardware_concurrency());
  return std::clamp(plan.scale.viewer_count / min_viewers_per_thread, 1, core_count);
}

int run_simulate_command(const SimulateOptions& options) {
  simulation::restart_with_tuned_allocator();
  const Result<Plan> plan = load_plan(options);
  if (!plan) {
    report_status(plan.error());
    return exit_invalid_scenario;
  }
  const bool shows_progress = isatty(STDERR_FILENO);
  if (shows_progress) fmt::print(stderr, "Encoding sample frames\n");
  ContentSampleCache cache;
  const Result<ContentCatalog> catalog = ContentCatalog::create(
      *plan, cache,
      options.has_coarse_content ? CatalogSampling::SegmentKind : CatalogSampling::Timeline);
  if (!catalog) {
    report_status(catalog.error());
    return exit_invalid_run;
  }
  const auto report_progress = [&](RunTime time) {
    if (!shows_progress) return;
    fmt::print(stderr, "\rSimulated {} of {} s{}", to_seconds(time), to_seconds(plan->duration),
               time == plan->duration ? "\n" : "");
  };
  const RunRecord record =
      run_simulation(*plan, *catalog,
                     {.thread_count = options.thread_count.value_or(choose_thread_count(*plan)),
                      .measures_memory = true,
                      .report_progress = report_progress});
  return report_run(*plan, record, *catalog, options.report_path, options.seconds_csv_path);
}

CommandRunner add_simulate_command(CLI::App& command) {
  auto options = std::make_shared<SimulateOptions>();
  add_scenario_options(command, *options);
  command
      .add_option("--threads", options->thread_count,
                  "Simulation threads; the result does not depend on them")
      ->check(CLI::Range(1, 1024));
  command.add_flag("--coarse-content", options->has_coarse_content,
                   "Start sooner, with one sample frame for each scene segment");
  return [options] { return run_simulate_command(*options); };
}

const CommandRegistration registration("simulate",
                                       "Run a scenario on the node logic in virtual time",
                                       add_simulate_command);

}  // namespace
}  // namespace voxcast
