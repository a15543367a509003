// Simulates every scenario file on its own seed, and every seed that has ever failed.
#include <filesystem>
#include <regex>

#include <gmock/gmock.h>

#include "scenario/file/scenario_file.h"
#include "simulator/gate/gate_runner.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

const std::string scenario_directory = VOXCAST_SCENARIO_DIRECTORY;

// Regular expressions for the metrics whose criteria an open bug fails.
const std::string recovery = "recovery_max_ms";

// By file name, without its extension. Each has a row in the README's known issues.
const std::map<std::string, std::string> expected_file_failures = {
    {"sold_out_last_relay", recovery},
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

}  // namespace
}  // namespace voxcast
