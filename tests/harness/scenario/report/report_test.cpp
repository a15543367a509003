#include "harness/scenario/report/report.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "harness/scenario/ideal_run.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

TEST(Report, ExitStatusFollowsValidityAndRequiredCriteria) {
  const std::pair<const char*, int> cases[] = {
      {"level = 'required', metric = 'freeze_max_ms', max = 100", exit_criteria_passed},
      {"level = 'required', metric = 'freeze_max_ms', max = 10", exit_criterion_failed},
      {"level = 'target', metric = 'freeze_max_ms', max = 10", exit_criteria_passed},
      {"level = 'required', metric = 'memory_growth_ratio', max = 2", exit_criterion_failed}};
  for (const auto& [criterion, expected_status] : cases) {
    IdealRun run(std::string("criteria = [{") + criterion + "}]");
    EXPECT_EQ(report_run(run.plan, run.record, run.quality, ""), expected_status) << criterion;
    run.record.invalid_reasons = {"the harness was late"};
    EXPECT_EQ(report_run(run.plan, run.record, run.quality, ""), exit_invalid_run);
  }
}

TEST(Report, AnInvalidRunAlsoScoresItsValidPartsAlone) {
  IdealRun run("criteria = [{level = 'required', metric = 'freeze_max_ms', max = 100}]");
  run.frames.erase(run.frames.begin() + 200, run.frames.begin() + 300);
  run.record.viewers[0].frames = run.make_log();
  run.record.viewers[0].is_in_invalid_part = true;
  run.record.invalid_reasons = {"part-1: the harness was late"};
  const TemporaryDirectory directory;
  EXPECT_EQ(report_run(run.plan, run.record, run.quality, directory / "report.json"),
            exit_invalid_run);
  const auto report = nlohmann::json::parse(*read_text_file(directory / "report.json"));
  EXPECT_EQ(report["valid"], false);
  EXPECT_EQ(report["criteria"][0]["status"], "fail");
  EXPECT_LT(report["metrics"]["good_second_fraction"], 0.95);
  EXPECT_EQ(report["valid_parts"]["viewer_count"], 1);
  EXPECT_EQ(report["valid_parts"]["criteria"][0]["status"], "pass");
  EXPECT_EQ(report["valid_parts"]["metrics"]["good_second_fraction"], 1);
}

TEST(Report, WritesJsonHtmlAndCsvWithNamesAsText) {
  const IdealRun run(R"(name = '<script>'
    cohorts = [{name = '<script>,"'}]
    events = [{kind = 'clock_step', cohort = '<script>,"', step_ms = 1}]
    [[criteria]]
    source = '<script>'
    metric = 'freeze_max_ms'
    max = 100
    cohorts = ['<script>,"']
    window_s = [3, 5])");
  const TemporaryDirectory directory;
  ASSERT_EQ(
      report_run(run.plan, run.record, run.quality, directory / "r.json", directory / "r.csv"), 0);

  const auto json = nlohmann::json::parse(*read_text_file(directory / "r.json"));
  EXPECT_EQ(json["valid"], true);
  EXPECT_EQ(json["metrics"].size(), std::size(metric_names));
  EXPECT_EQ(json["cohorts"]["<script>,\""]["good_second_fraction"], 1);
  EXPECT_EQ(json["criteria"], nlohmann::json::parse(R"([{"level": "required", "source": "<script>",
      "metric": "freeze_max_ms", "max": 100, "cohorts": ["<script>,\""], "window_s": [3, 5],
      "value": 33.3, "status": "pass"}])"));
  const std::string html = *read_text_file(directory / "r.html");
  EXPECT_THAT(html, HasSubstr("clock_step &#60;script&#62;"));
  EXPECT_THAT(html, testing::Not(HasSubstr("<script>")));
  EXPECT_THAT(*read_text_file(directory / "r.csv"),
              HasSubstr("\n1,\"<script>,\"\"\",2.000,good,30,"));
}

TEST(Report, CsvCountsFramesWithOnlyTheBaseLayer) {
  IdealRun run;
  run.frames[100].slices = run.frames[101].slices = {1};
  run.record.viewers[0].frames = run.make_log();
  const TemporaryDirectory directory;
  report_run(run.plan, run.record, run.quality, directory / "r.json", directory / "r.csv");
  const std::string csv = *read_text_file(directory / "r.csv");
  EXPECT_THAT(csv, HasSubstr(",relay,base_only_frame_count\n"));
  EXPECT_THAT(csv, testing::ContainsRegex(",relay-1,0\n0,[^\n]*,3.000,[^\n]*,relay-1,2\n"));
}

TEST(Report, FreezesCsvHasTheCauseAndTheEviction) {
  IdealRun run;
  run.record.viewers[0].sessions[0].eviction_time = 3500ms;
  run.record.viewers[0].freeze_samples = {{4s, 1200ms, FreezeCause::Refused, "full, \"a\""}};
  const TemporaryDirectory directory;
  report_run(run.plan, run.record, run.quality, "", directory / "r.csv");
  EXPECT_THAT(*read_text_file(directory / "r.freezes.csv"),
              testing::EndsWith(",1,4.000,1200,1,3.500,refused,\"full, \"\"a\"\"\"\n"));
}

}  // namespace
}  // namespace voxcast
