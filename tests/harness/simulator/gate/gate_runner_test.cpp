#include "harness/simulator/gate/gate_runner.h"

#include <cmath>
#include <filesystem>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

const std::string scenario_directory = VOXCAST_SCENARIO_DIRECTORY;

void expect_every_run_to_pass(GateOptions options, int expected_run_count) {
  options.report_line = [](const std::string& line) { ADD_FAILURE() << line; };
  const Result<GateResult> result = run_gate(options);
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_EQ(result->run_count, expected_run_count);
  EXPECT_EQ(result->failure_count, 0);
}

TEST(RandomScenarios, SlowFixedSeedsKeepThePromises) {
  expect_every_run_to_pass({.generated_count = 12}, 12);
}

TEST(RandomScenarios, SlowPartitionsKeepThePromises) {
  for (const std::uint32_t seed : {44, 286}) {
    expect_every_run_to_pass(
        {.first_seed = seed, .generated_count = 1, .family = ScenarioFamily::Partitions}, 1);
  }
}

TEST(RandomScenarios, SlowStageCommandsDuringPartitionsKeepThePromises) {
  expect_every_run_to_pass({.generated_count = 4, .family = ScenarioFamily::StageCommands}, 4);
}

TEST(RandomScenarios, SlowStageCommandsDuringLossesOfEtcdKeepThePromises) {
  expect_every_run_to_pass({.generated_count = 3, .family = ScenarioFamily::EtcdLosses}, 3);
}

TEST(Gate, RejectsAMissingFileAndAnEmptySelection) {
  EXPECT_FALSE(run_gate({.scenario_paths = {scenario_directory + "/absent.toml"}}));
  EXPECT_FALSE(run_gate({}));
}

TEST(Gate, ALargeFileGetsFewerSeedsWithinTheViewerSeconds) {
  Scenario scenario;
  scenario.duration_s = 10;
  scenario.scales["only"] = {.cycle_count = 2, .viewer_count = 100};
  EXPECT_EQ(count_gate_seeds(scenario, {.seed_count = 50}), 50);
  EXPECT_EQ(count_gate_seeds(scenario, {.seed_count = 50, .max_viewer_seconds = 1e6}), 50);
  EXPECT_EQ(count_gate_seeds(scenario, {.seed_count = 50, .max_viewer_seconds = 25'000}), 12);
  EXPECT_EQ(count_gate_seeds(scenario, {.seed_count = 50, .max_viewer_seconds = 100}), 5);
  EXPECT_EQ(count_gate_seeds(scenario, {.seed_count = 2, .max_viewer_seconds = 100}), 2);
}

TEST(Gate, SlowSharedLinksAreNoWorseThanTheBaseline) {
  const Result<GateSummary> baseline =
      load_gate_summary(scenario_directory + "/gate_baseline.json");
  ASSERT_TRUE(baseline) << baseline.error().message;
  GateOptions options{.seed_count = 6};
  for (const std::string name : {"links/shared_link_churn", "links/unsteady_links",
                                 "marginal/venues", "marginal/download_near_deadline"}) {
    ASSERT_TRUE(baseline->contains(name)) << name;
    options.scenario_paths.push_back(std::filesystem::path(scenario_directory) / (name + ".toml"));
  }
  const Result<GateResult> result = run_gate(options);
  ASSERT_TRUE(result) << result.error().message;
  const std::vector<std::string> regressions = find_regressions(result->summary, *baseline);
  EXPECT_THAT(regressions, testing::IsEmpty());
  // The confidence interval must not hide a further regression from 2.5%.
  EXPECT_LE(result->summary.at("links/shared_link_churn").at("bad%").mean, 3);
}

// The confidence interval of six seeds can hide this regression, so the limit comes from the
// baseline alone: its mean plus two standard deviations.
TEST(Gate, SlowChurnHasNoMoreBadSecondsThanTheBaseline) {
  const std::string name = "links/shared_link_churn";
  const Result<GateSummary> baseline =
      load_gate_summary(scenario_directory + "/gate_baseline.json");
  ASSERT_TRUE(baseline) << baseline.error().message;
  const Result<GateResult> result =
      run_gate({.scenario_paths = {scenario_directory + "/" + name + ".toml"}, .seed_count = 4});
  ASSERT_TRUE(result) << result.error().message;
  const SampleStatistics& stored = baseline->at(name).at("bad%");
  EXPECT_LE(result->summary.at(name).at("bad%").mean, stored.mean + 2 * std::sqrt(stored.variance));
}

}  // namespace
}  // namespace voxcast
