// Simulates every scenario file on its own seed, and every seed that has ever failed.
#include <filesystem>
#include <regex>

#include <gmock/gmock.h>

#include "harness/scenario/file/scenario_file.h"
#include "harness/simulator/gate/gate_runner.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

const std::string scenario_directory = VOXCAST_SCENARIO_DIRECTORY;

// Regular expressions for the metrics whose criteria an open bug fails.
const std::string recovery = "recovery_max_ms";
const std::string frame_rate = "base_layer_fps_min";
const std::string recovery_and_frame_rate = recovery + "|" + frame_rate;

// By file name, without its extension. Each has a row in docs/known-issues.md.
const std::map<std::string, std::string> expected_file_failures = {
    {"deep_link_near_capacity", frame_rate},
};

// Expects the single run of options to meet every required criterion whose metric does not match
// failing_metrics. Unless that is empty, the run is an expected failure.
void check_run(GateOptions options, const std::string& failing_metrics) {
  std::string failure;
  options.report_line = [&](const std::string& line) { failure = line; };
  const Result<GateResult> result = run_gate(options);
  ASSERT_TRUE(result) << result.error().message;
  ASSERT_EQ(result->run_count, 1);
  const auto check_success = [&] { EXPECT_EQ(result->failure_count, 0) << failure; };
  if (failing_metrics.empty()) return check_success();
  const std::regex expected_text("^[^:]*: |(" + failing_metrics + ") [^;]*(; )?");
  ASSERT_EQ(std::regex_replace(failure, expected_text, ""), "");
  VOXCAST_EXPECT_FAILURE(failing_metrics, check_success);
}

using ScenarioFiles = testing::TestWithParam<std::string>;

TEST_P(ScenarioFiles, MeetRequiredCriteria) {
  const Result<Scenario> scenario = load_scenario(GetParam());
  if (!scenario && is_trace_error(scenario.error()) &&
      !std::filesystem::exists("../shared/data/traces")) {
    GTEST_SKIP() << "../shared/data/traces is absent";
  }
  const auto failure = expected_file_failures.find(std::filesystem::path(GetParam()).stem());
  check_run({.scenario_paths = {GetParam()}, .seed_count = 0, .runs_file_seeds = true},
            failure == expected_file_failures.end() ? "" : failure->second);
}

INSTANTIATE_TEST_SUITE_P(Slow, ScenarioFiles,
                         testing::ValuesIn(list_scenario_files({scenario_directory})),
                         [](const auto& test) {
                           return std::filesystem::path(test.param).stem().string();
                         });

struct KnownSeed {
  std::string path;  // Relative to scenario_directory, without the extension; empty if generated.
  std::uint32_t seed;
  std::string failing_metrics;                    // Empty if the run passes.
  ScenarioFamily family = ScenarioFamily::Mixed;  // Of a generated scenario.
};

void PrintTo(const KnownSeed& run, std::ostream* stream) { *stream << run.path << " " << run.seed; }

const KnownSeed known_seeds[] = {
    {"", 1100, ""},
    {"", 5379, ""},
    {"", 8275, recovery_and_frame_rate},
    {"", 8317, recovery_and_frame_rate},
    {"", 30401, ""},
    {"", 30508, ""},
    {"", 771477, ""},
    {"", 771619, ""},
    {"", 771765, ""},
    {"", 771766, ""},
    {"", 771770, ""},
    {"", 900183, ""},
    {"", 910002, ""},
    {"", 910046, ""},
    {"", 940153, ""},
    {"", 940154, ""},
    {"", 940163, recovery},
    {"", 1799600232, recovery_and_frame_rate},
    {"", 1799600367, ""},
    {"", 1799600561, ""},
    {"", 1799600917, recovery_and_frame_rate},
    {"", 1799600957, recovery},
    {"", 69, "", ScenarioFamily::StageCommands},
    {"../tests/promises/scenarios/distant_region", 9, ""},
    {"../tests/promises/scenarios/sold_out", 1799600004, ""},
    {"../tests/promises/scenarios/split_timebase", 771020, ""},
    {"links/downloads", 771001, ""},
    {"links/downloads", 771007, frame_rate},
    {"links/downloads", 771008, frame_rate},
    {"links/downloads", 771023, frame_rate},
    {"marginal/rate_drop_after_relay_crash", 1799482205, ""},
    {"regression/sold_out_last_relay", 1799482184, ""},
    {"regression/sold_out_starved_failover", 1799482201, ""},
    {"regression/sold_out_starved_failover", 2018, ""},
    {"marginal/download_near_deadline", 771001, frame_rate},
    {"marginal/download_near_deadline", 2001, ""},
    {"marginal/shallow_link_near_capacity", 4, ""},
    {"marginal/shallow_link_near_capacity", 6, ""},
    {"marginal/new_primaries_fill_link", 771016, ""},
    {"marginal/new_primaries_fill_link", 771027, ""},
    {"marginal/rate_drop_during_partition", 771002, ""},
    {"regression/probes_on_starved_relays", 771028, ""},
    {"regression/redundant_trials_fill_link", 771016, ""},
    {"regression/redundant_trials_fill_link", 771027, ""},
    {"regression/relays_near_distance_limit", 1799600009, ""},
    {"regression/search_sustains_its_own_queue", 1799600001, ""},
    {"regression/saturated_and_starting_relays", 771014, ""},
    {"regression/search_fills_stalled_uplink", 771002, ""},
    {"regression/viewers_far_from_relays", 771023, frame_rate},
};

using KnownSeeds = testing::TestWithParam<KnownSeed>;

TEST_P(KnownSeeds, MeetRequiredCriteria) {
  const auto& [path, seed, failing_metrics, family] = GetParam();
  GateOptions options{
      .first_seed = seed, .seed_count = 1, .generated_count = path.empty(), .family = family};
  if (!path.empty()) options.scenario_paths = {scenario_directory + "/" + path + ".toml"};
  check_run(options, failing_metrics);
}

std::string get_test_name(const testing::TestParamInfo<KnownSeed>& test) {
  const std::string name = std::filesystem::path(test.param.path).stem();
  return (name.empty() ? "generated" : name) + "_" + std::to_string(test.param.seed);
}

INSTANTIATE_TEST_SUITE_P(Slow, KnownSeeds, testing::ValuesIn(known_seeds), get_test_name);

}  // namespace
}  // namespace voxcast
