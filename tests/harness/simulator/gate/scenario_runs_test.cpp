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

// The worst results of a run that an open bug fails. Its other required criteria must hold.
struct FailureBounds {
  bool is_expected() const { return max_recovery_ms || min_frame_rate || refuses_all_viewers; }

  std::optional<double> max_recovery_ms = {};  // Of recovery_max_ms.
  std::optional<double> min_frame_rate = {};   // Of base_layer_fps_min.
  std::optional<double> max_freeze_ms = {};    // For a frame rate of 0, which cannot get worse.
  bool refuses_all_viewers = false;            // So base_layer_fps_min has no value.
};

// By file name, without its extension. Each has a row in docs/known-issues.md.
const std::map<std::string, FailureBounds> expected_file_failures = {
    {"deep_link_near_capacity", {.min_frame_rate = 0, .max_freeze_ms = 5000}},
};

// failure is a line of the gate: "NAME seed N: CRITERION, measured VALUE; ...".
bool is_within_bounds(const std::string& failure, const FailureBounds& bounds) {
  const std::regex criterion_text(
      "(recovery_max_ms|base_layer_fps_min) [^;]*, measured ([0-9.]+|-)(; |$)");
  std::string rest = failure.substr(failure.find(": ") + 2);
  for (std::smatch match; !rest.empty(); rest = match.suffix()) {
    if (!std::regex_search(rest, match, criterion_text, std::regex_constants::match_continuous))
      return false;
    if (match[2] == "-") {
      if (bounds.refuses_all_viewers && match[1] == "base_layer_fps_min") continue;
      return false;
    }
    const double value = std::stod(match[2]);
    const bool is_bounded = match[1] == "recovery_max_ms"
                                ? bounds.max_recovery_ms && value <= *bounds.max_recovery_ms
                                : bounds.min_frame_rate && value >= *bounds.min_frame_rate;
    if (!is_bounded) return false;
  }
  return true;
}

TEST(FailureBounds, RejectAWorseValueAndEveryOtherFailure) {
  const std::string recovery = "a seed 1: recovery_max_ms <= 2000, measured 2500";
  const std::string both = recovery + "; base_layer_fps_min >= 15 0-46 s, measured 7.5";
  EXPECT_TRUE(is_within_bounds(both, {2500, 7.5}));
  EXPECT_FALSE(is_within_bounds("a seed 1: base_layer_fps_min >= 15, measured -", {2500, 0}));
  EXPECT_FALSE(is_within_bounds(both, {2499, 7.5}));
  EXPECT_FALSE(is_within_bounds(both, {2500, 8}));
  EXPECT_FALSE(is_within_bounds(both, {.max_recovery_ms = 2500}));
  EXPECT_FALSE(is_within_bounds(recovery + "; late_frame_count <= 0, measured 1", {2500, 7.5}));
}

// Expects the single run of options to meet every required criterion, or to be an expected failure
// within bounds.
void check_run(GateOptions options, const FailureBounds& bounds) {
  std::string failure;
  options.report_line = [&](const std::string& line) { failure = line; };
  const Result<GateResult> result = run_gate(options);
  ASSERT_TRUE(result) << result.error().message;
  ASSERT_EQ(result->run_count, 1);
  const auto check_success = [&] { EXPECT_EQ(result->failure_count, 0) << failure; };
  if (!bounds.is_expected()) return check_success();
  ASSERT_TRUE(result->failure_count == 0 || is_within_bounds(failure, bounds)) << failure;
  if (bounds.max_freeze_ms) {
    ASSERT_LE(result->summary.begin()->second.at("freeze_ms").mean, *bounds.max_freeze_ms);
  }
  VOXCAST_EXPECT_FAILURE(bounds.max_recovery_ms ? "P3" : "P5", check_success);
}

using ScenarioFiles = testing::TestWithParam<std::string>;

TEST_P(ScenarioFiles, MeetRequiredCriteria) {
  const Result<Scenario> scenario = load_scenario(GetParam());
  if (!scenario && is_trace_error(scenario.error()) &&
      !std::filesystem::exists("../shared/data/traces")) {
    GTEST_SKIP() << "../shared/data/traces is absent";
  }
  const auto failure = expected_file_failures.find(std::filesystem::path(GetParam()).stem());
  if (failure == expected_file_failures.end())
    return check_run({.scenario_paths = {GetParam()}, .seed_count = 0, .runs_file_seeds = true},
                     {});
  // The summary omits the run of runs_file_seeds.
  ASSERT_TRUE(scenario);
  check_run({.scenario_paths = {GetParam()},
             .first_seed = static_cast<std::uint32_t>(scenario->seed),
             .seed_count = 1},
            failure->second);
}

INSTANTIATE_TEST_SUITE_P(Slow, ScenarioFiles,
                         testing::ValuesIn(list_scenario_files({scenario_directory})),
                         [](const auto& test) {
                           return std::filesystem::path(test.param).stem().string();
                         });

struct KnownSeed {
  std::string path;  // Relative to scenario_directory, without the extension; empty if generated.
  std::uint32_t seed;
  FailureBounds bounds = {};
  ScenarioFamily family = ScenarioFamily::Mixed;  // Of a generated scenario.
};

void PrintTo(const KnownSeed& run, std::ostream* stream) { *stream << run.path << " " << run.seed; }

const KnownSeed known_seeds[] = {
    {"", 1100},
    {"", 5379},
    {"", 8275},
    {"", 8317},
    {"", 30401},
    {"", 30508},
    {"", 771477},
    {"", 771619},
    {"", 771765},
    {"", 771766},
    {"", 771770},
    {"", 900183},
    {"", 910002},
    {"", 910046},
    {"", 940153},
    {"", 940154},
    {"", 940163, {.max_recovery_ms = 4000}},
    {"", 1799600232, {.max_recovery_ms = 8600, .min_frame_rate = 0, .max_freeze_ms = 8000}},
    {"", 1799600367},
    {"", 1799600561},
    {"", 1799600917, {.min_frame_rate = 10}},
    {"", 1799600957},
    {"", 69, {}, ScenarioFamily::StageCommands},
    {"../tests/promises/scenarios/distant_region", 9},
    {"../tests/promises/scenarios/sold_out", 1799600004},
    {"../tests/promises/scenarios/split_timebase", 771020},
    {"links/downloads", 771001},
    {"links/downloads", 771007},
    {"links/downloads", 771008, {.min_frame_rate = 0, .max_freeze_ms = 6000}},
    {"links/downloads", 771023, {.min_frame_rate = 0, .max_freeze_ms = 6000}},
    {"marginal/rate_drop_after_relay_crash", 1799482205},
    {"regression/sold_out_last_relay", 1799482184},
    {"regression/sold_out_starved_failover", 1799482201},
    {"regression/sold_out_starved_failover", 2018},
    {"marginal/download_near_deadline", 771001},
    {"marginal/download_near_deadline", 2001, {.min_frame_rate = 5}},
    {"marginal/shallow_link_near_capacity", 4},
    {"marginal/shallow_link_near_capacity", 6},
    {"marginal/new_primaries_fill_link", 771016},
    {"marginal/new_primaries_fill_link", 771027},
    {"marginal/rate_drop_during_partition", 771002},
    {"regression/probes_on_starved_relays", 771028},
    {"regression/redundant_trials_fill_link", 771016},
    {"regression/redundant_trials_fill_link", 771027},
    {"regression/relays_near_distance_limit", 1799600009},
    {"regression/search_sustains_its_own_queue", 1799600001},
    {"regression/saturated_and_starting_relays", 771014},
    {"regression/search_fills_stalled_uplink", 771002},
    {"regression/viewers_far_from_relays", 771023, {.refuses_all_viewers = true}},
};

using KnownSeeds = testing::TestWithParam<KnownSeed>;

TEST_P(KnownSeeds, MeetRequiredCriteria) {
  const auto& [path, seed, bounds, family] = GetParam();
  GateOptions options{
      .first_seed = seed, .seed_count = 1, .generated_count = path.empty(), .family = family};
  if (!path.empty()) options.scenario_paths = {scenario_directory + "/" + path + ".toml"};
  check_run(options, bounds);
}

std::string get_test_name(const testing::TestParamInfo<KnownSeed>& test) {
  const std::string name = std::filesystem::path(test.param.path).stem();
  return (name.empty() ? "generated" : name) + "_" + std::to_string(test.param.seed);
}

INSTANTIATE_TEST_SUITE_P(Slow, KnownSeeds, testing::ValuesIn(known_seeds), get_test_name);

}  // namespace
}  // namespace voxcast
