#include "harness/scenario/file/scenario_file.h"

#include <cmath>
#include <filesystem>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

using testing::HasSubstr;

std::string get_parse_error(std::string_view text) {
  const Result<Scenario> scenario = parse_scenario(text, "show.toml");
  return scenario ? "" : scenario.error().message;
}

TEST(ScenarioFile, EmptyFileHasUsableDefaults) {
  const Scenario scenario = *parse_scenario("", "directory/show.toml");
  EXPECT_EQ(scenario.name, "show");
  EXPECT_EQ(scenario.scene.size(), 1);
  EXPECT_EQ(scenario.regions.size(), 1);
  EXPECT_EQ(scenario.cohorts.size(), 1);
}

TEST(ScenarioFile, AcceptsByteOrderMarkCrlfAndBothFormsOfRange) {
  const Scenario scenario = *parse_scenario(
      "\xEF\xBB\xBFseed = 9007199254740993\r\n[capture]\r\nsensor_latency_ms = [25, 45.5]\r\n"
      "depth_noise_mm = 2\r\n",
      "show.toml");
  EXPECT_EQ(scenario.seed, 9007199254740993);
  EXPECT_EQ(scenario.capture.sensor_latency_ms, (UniformRange{25, 45.5}));
  EXPECT_EQ(scenario.capture.depth_noise_mm, (UniformRange{2, 2}));
}

TEST(ScenarioFile, ReadsViewsCoreCountsAndStalls) {
  const Scenario scenario = *parse_scenario(R"(
    time_service_error_ms = inf
    capture.voxel_size_mm = 2
    scale.a = {encoder_core_count = 4}
    scene = [{set_area_m2 = 10}]
    cohorts = [{name = 'a', decoder_thread_count = 3, view = {distance_m = [1, 2]}}, {name = 'b'}]
    events = [{kind = 'cpu_stall', role = 'relay', stall_fraction = [0.02, 0.35]}])",
                                            "show.toml");
  EXPECT_TRUE(std::isinf(scenario.time_service_error_ms));
  EXPECT_EQ(scenario.capture.voxel_size_mm, 2);
  EXPECT_EQ(scenario.scales.at("a").encoder_core_count, 4);
  EXPECT_FALSE(scenario.scales.at("a").relay_core_count);
  EXPECT_EQ(scenario.scene[0].set_area_m2, 10);
  EXPECT_EQ(scenario.cohorts[0].decoder_thread_count, UniformRange{3});
  const ViewSpec view = scenario.cohorts[0].view.value_or(ViewSpec{});
  EXPECT_EQ(view.distance_m, (UniformRange{1, 2}));
  EXPECT_EQ(view.field_of_view_deg, UniformRange{100});
  EXPECT_FALSE(view.mean_dwell_s);
  EXPECT_FALSE(scenario.cohorts[1].view);
  EXPECT_EQ(scenario.events[0].stall_fraction, (UniformRange{0.02, 0.35}));
}

TEST(ScenarioFile, ErrorNamesFileLineKeyAndValue) {
  EXPECT_EQ(get_parse_error("[[cohorts]]\nname = 'a'\nlink = { loss_percent = 101 }"),
            "show.toml:3: cohorts[0].link.loss_percent = 101: expected a number or [low, high] "
            "from 0 to 100");
}

TEST(ScenarioFile, RejectsUnknownKeyInEveryTable) {
  for (const char* text :
       {"extra = 1", "scale.a.extra = 1", "capture.extra = 1", "audience.extra = 1",
        "scene = [{extra = 1}]", "regions = [{name = 'a', extra = 1}]",
        "cohorts = [{name = 'a', extra = 1}]", "cohorts = [{name = 'a', link.extra = 1}]",
        "cohorts = [{name = 'a', view = {distance_m = 1, extra = 1}}]",
        "events = [{kind = 'replay', extra = 1}]",
        "criteria = [{metric = 'freeze_max_ms', max = 1, extra = 1}]"}) {
    EXPECT_THAT(get_parse_error(text), HasSubstr("extra = 1: unknown key")) << text;
  }
}

TEST(ScenarioFile, RejectsInvalidValues) {
  const std::pair<const char*, const char*> cases[] = {
      {"duration_s = ", "show.toml:1:"},
      {"duration_s = nan", "duration_s = nan"},
      {"scale.a.relay_count = 1.5", "expected an integer"},
      {"capture.sensor_latency_ms = [45, 25]", "[low, high]"},
      {"capture.volume_m = [4, 4]", "expected 3 numbers"},
      {"scene = [{motion = 'run'}]", "expected one of static, sway"},
      {"cohorts = [{name = 'a'}, {name = 'a'}]", "unique name"},
      {"cohorts = [{name = 'a', fraction = 0}]", "fraction is above 0"},
      {"cohorts = [{name = 'a', link.downlink_trace = 'absent.down'}]", "absent.down"},
      {"events = [{kind = 'crash'}]", "role: this key is required"},
      {"events = [{kind = 'link_stall', role = 'relay'}]", "cannot address"},
      {"events = [{kind = 'link_stall', cohort = 'b'}]", "expected one of viewers"},
      {"events = [{kind = 'replay', repeat_count = 2}]", "repeat_interval_s"},
      {"time_service_error_ms = -1", "time_service_error_ms = -1"},
      {"capture.voxel_size_mm = 0", "voxel_size_mm = 0"},
      {"scene = [{set_area_m2 = -1}]", "set_area_m2 = -1"},
      {"scale.a.encoder_core_count = 0", "encoder_core_count = 0"},
      {"scale.a.relay_core_count = 1.5", "expected an integer"},
      {"cohorts = [{name = 'a', decoder_thread_count = 1.5}]", "expected an integer"},
      {"cohorts = [{name = 'a', view = {}}]", "view.distance_m: this key is required"},
      {"cohorts = [{name = 'a', view = 1}]", "expected a table"},
      {"events = [{kind = 'cpu_stall', role = 'relay'}]", "stall_fraction: this key is required"},
      {"events = [{kind = 'cpu_stall', role = 'relay', stall_fraction = 2}]", "from 0 to 1"},
      {"criteria = [{metric = 'freeze_max_ms'}]", "min or max"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(get_parse_error(text), HasSubstr(expected)) << text;
  }
}

TEST(ScenarioFile, ReadsCompressedTraceRelativeToFile) {
  if (!std::filesystem::exists("../shared/data/traces")) GTEST_SKIP() << "../shared/data is absent";
  const Scenario scenario = *parse_scenario(
      "cohorts = [{name = 'a', link.downlink_trace = 'traces/Verizon-LTE-short.down.xz'}]",
      "../shared/data/show.toml");
  EXPECT_NEAR(to_seconds(scenario.cohorts[0].link.downlink_trace->get_period()), 140, 1);
}

}  // namespace
}  // namespace voxcast
