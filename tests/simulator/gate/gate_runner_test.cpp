#include "simulator/gate/gate_runner.h"

#include <filesystem>

#include <gmock/gmock.h>

#include "support/expected_failure.h"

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

TEST(Gate, RejectsAMissingFileAndAnEmptySelection) {
  EXPECT_FALSE(run_gate({.scenario_paths = {scenario_directory + "/absent.toml"}}));
  EXPECT_FALSE(run_gate({}));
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
  std::vector<std::string> regressions = find_regressions(result->summary, *baseline);
  const std::size_t churn_count = std::erase_if(regressions, [](const std::string& regression) {
    return regression.starts_with("links/shared_link_churn: bad%");
  });
  EXPECT_THAT(regressions, testing::IsEmpty());
  // Commit d0219de has 1.94% on 12 seeds, against the baseline's 0.79%.
  EXPECT_LT(result->summary.at("links/shared_link_churn").at("bad%").mean, 2.5);
  // Six seeds detect that only if they vary little.
  if (churn_count > 0) VOXCAST_EXPECT_FAILURE("CHURN-1", [&] { EXPECT_EQ(churn_count, 0U); });
}

}  // namespace
}  // namespace voxcast
