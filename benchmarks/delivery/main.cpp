// Runs two reference senders on the viewers, links and content of scenario files, with the metrics
// of `voxcast simulate` but without the cluster: only link and decoder events apply.
// docs/performance/audience.md describes the output.
#include <fmt/format.h>
#include <tbb/parallel_for.h>

#include <CLI/CLI.hpp>

#include "harness/scenario/file/scenario_file.h"
#include "harness/scenario/report/report_formats.h"
#include "result_table.h"
#include "senders.h"

namespace voxcast {
namespace {

struct Options {
  std::vector<std::string> scenario_paths;
  std::string scale_name = "cores_8";
  std::string sender_name = "oracle";
  std::string cohort_name;
  std::uint64_t first_seed = 1;
  std::size_t seed_count = 1;
  bool prints_seconds = false;
  SrtSettings srt;
};

template <typename Value>
Value get_value_or_throw(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

RunRecord run_sender(const Broadcast& broadcast, const Options& options) {
  return options.sender_name == "srt" ? run_srt(broadcast, options.srt) : run_oracle(broadcast);
}

void run_scenario(const Scenario& scenario, const Options& options, ContentSampleCache& cache) {
  std::vector<Plan> plans;
  std::vector<ContentCatalog> catalogs;
  plans.reserve(options.seed_count);
  for (std::size_t index = 0; index < options.seed_count; ++index) {
    Plan& plan = plans.emplace_back(
        get_value_or_throw(make_plan(scenario, options.scale_name, options.first_seed + index)));
    for (ViewerPlan& viewer : plan.viewers) {
      const std::string& name = scenario.cohorts[viewer.cohort_index].name;
      if (!options.cohort_name.empty() && name != options.cohort_name) viewer.sessions.clear();
    }
    catalogs.push_back(
        get_value_or_throw(ContentCatalog::create(plan, cache, CatalogSampling::SegmentKind)));
  }
  std::vector<SeedResult> results(plans.size());
  tbb::parallel_for(std::size_t{0}, plans.size(), [&](std::size_t index) {
    const RunRecord record = run_sender(Broadcast(plans[index], catalogs[index]), options);
    const RunContext context(plans[index], record, catalogs[index]);
    results[index] = {evaluate_run(context), record.diagnostics};
    if (options.prints_seconds) fmt::print("{}", format_seconds_csv(context));
  });
  print_results(scenario, results);
}

}  // namespace
}  // namespace voxcast

int main(int argc, char** argv) {
  using namespace voxcast;
  Options options;
  CLI::App app("Runs a reference sender on emulated links");
  app.option_defaults()->always_capture_default();
  app.add_option("SCENARIO", options.scenario_paths, "Scenario files")->required();
  app.add_option("--scale", options.scale_name, "Scale of the scenario");
  app.add_option("--sender", options.sender_name, "Sender to measure")
      ->check(CLI::IsMember({"oracle", "srt"}));
  app.add_option("--cohort", options.cohort_name, "Run only this cohort");
  app.add_option("--seed", options.first_seed, "First seed");
  app.add_option("--seed-count", options.seed_count, "Number of consecutive seeds")
      ->check(CLI::Range(1, 1000));
  app.add_flag("--seconds", options.prints_seconds, "Also print every viewer-second as CSV");
  app.add_option("--srt-rate-mbps", options.srt.rate_mbps, "SRT's fixed bitrate");
  app.add_option("--srt-latency-ms", options.srt.latency_ms, "SRT's fixed latency");
  CLI11_PARSE(app, argc, argv);
  try {
    ContentSampleCache cache;
    for (const std::string& path : options.scenario_paths)
      run_scenario(get_value_or_throw(load_scenario(path)), options, cache);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
