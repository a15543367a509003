#include "harness/simulator/gate/gate_runner.h"

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <thread>

#include <fmt/core.h>

#include "harness/scenario/file/scenario_file.h"
#include "harness/simulator/generator/scenario_generator.h"

namespace voxcast {
namespace {

using NamedScenarios = std::map<std::string, Scenario>;

struct GateRun {
  const NamedScenarios::value_type* file = nullptr;  // Null for a generated scenario.
  std::uint64_t seed = 0;
  bool is_summarized = true;
  Result<RunOutcome> outcome = RunOutcome{};

  std::string get_name() const { return file ? file->first : "generated"; }
};

Result<NamedScenarios> load_scenarios(const GateOptions& options) {
  NamedScenarios scenarios;
  for (const std::string& path : list_scenario_files(options.scenario_paths)) {
    Result<Scenario> scenario = load_scenario(path);
    if (!scenario && is_trace_error(scenario.error()) &&
        std::ranges::count(options.scenario_paths, path) == 0) {
      options.report_line("skipped " + scenario.error().message);
      continue;
    }
    VOXCAST_RETURN_IF_ERROR(scenario);
    const std::filesystem::path full_path = std::filesystem::absolute(path).lexically_normal();
    scenarios[full_path.parent_path().filename() / full_path.stem()] = std::move(*scenario);
  }
  return scenarios;
}

// Adjacent runs have different files, so that threads do not wait for the same content sample.
std::vector<GateRun> list_runs(const NamedScenarios& files, const GateOptions& options) {
  std::vector<GateRun> runs;
  for (const auto& file : files) {
    if (options.runs_file_seeds) runs.push_back({&file, file.second.seed, false});
  }
  for (std::uint64_t index = 0; index < options.seed_count; ++index) {
    for (const auto& file : files) {
      if (index < count_gate_seeds(file.second, options))
        runs.push_back({&file, options.first_seed + index});
    }
  }
  for (std::uint64_t index = 0; index < options.generated_count; ++index) {
    runs.push_back({nullptr, options.first_seed + index});
  }
  return runs;
}

Result<RunOutcome> simulate_run(const GateRun& run, const GateOptions& options,
                                ContentSampleCache& cache) {
  Result<Scenario> scenario =
      run.file ? run.file->second
               : parse_scenario(generate_random_scenario(run.seed, options.family), "generated");
  VOXCAST_RETURN_IF_ERROR(scenario);
  scenario->seed = run.seed;
  Result<RunOutcome> outcome = simulate_outcome(*scenario, options.scale_name, cache);
  if (outcome && !run.file) outcome->groups = {{"", outcome->groups[""]}};
  return outcome;
}

}  // namespace

std::vector<std::string> list_scenario_files(const std::vector<std::string>& paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) {
    std::error_code error;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(path, error)) {
      if (entry.path().extension() == ".toml") files.push_back(entry.path());
    }
    if (error) files.push_back(path);
  }
  std::ranges::sort(files);
  return files;
}

bool is_trace_error(const Error& error) {
  return error.message.find("downlink_trace") != std::string::npos;
}

std::uint32_t count_gate_seeds(const Scenario& scenario, const GateOptions& options) {
  constexpr double min_seed_count = 5;  // Enough for a confidence interval.
  const auto entry = scenario.scales.find(select_scale_name(scenario, options.scale_name));
  if (!options.max_viewer_seconds || entry == scenario.scales.end()) return options.seed_count;
  const ScaleSpec& scale = entry->second;
  const double viewer_seconds = scenario.duration_s * scale.cycle_count * scale.viewer_count;
  return static_cast<std::uint32_t>(std::min<double>(
      options.seed_count, std::max(min_seed_count, *options.max_viewer_seconds / viewer_seconds)));
}

Result<GateResult> run_gate(const GateOptions& options) {
  const Result<NamedScenarios> files = load_scenarios(options);
  VOXCAST_RETURN_IF_ERROR(files);
  std::vector<GateRun> runs = list_runs(*files, options);
  if (runs.empty()) return make_error(ErrorCode::InvalidInput, "no scenario to simulate");

  ContentSampleCache cache;
  std::atomic<std::size_t> next_index = 0;
  std::mutex report_mutex;
  const auto simulate_runs = [&] {
    for (std::size_t index; (index = next_index++) < runs.size();) {
      GateRun& run = runs[index];
      run.outcome = simulate_run(run, options, cache);
      if (!run.outcome) next_index = runs.size();
      if (!run.outcome || run.outcome->failure.empty()) continue;
      const std::scoped_lock lock(report_mutex);
      options.report_line(fmt::format("{}seed {}: {}", run.file ? run.get_name() + " " : "",
                                      run.seed, run.outcome->failure));
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < options.thread_count) threads.emplace_back(simulate_runs);
  threads.clear();

  GateResult result;
  for (const GateRun& run : runs) {
    VOXCAST_RETURN_IF_ERROR(run.outcome);
    ++result.run_count;
    result.failure_count += !run.outcome->failure.empty();
    if (run.is_summarized) add_outcome(result.summary, run.get_name(), *run.outcome);
  }
  return result;
}

}  // namespace voxcast
