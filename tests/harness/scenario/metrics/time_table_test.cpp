#include "harness/scenario/metrics/time_table.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "harness/scenario/ideal_run.h"
#include "harness/scenario/report/report_formats.h"

namespace voxcast {
namespace {

constexpr int changed_frame_index = 315;  // At 10.5 s.

// encoder-1 supplies relay-1 and relay-3, and relay-1 supplies relay-2. Each hop takes 10 ms.
struct TimeTableTest : testing::Test {
  TimeTableTest() {
    for (const CaptureRecord& capture : run.record.captures[0]) {
      add_frame("encoder-1", capture, "", 50ms);
      add_frame("relay-1", capture, "encoder-1", 60ms);
      add_frame("relay-2", capture, "relay-1", 70ms);
      add_frame("relay-3", capture, "encoder-1", 60ms);
    }
    for (auto& [name, node] : run.record.timings) {
      for (int second = 1; second <= 20; ++second) {
        node.resources.push_back({ClusterTime(1000s + second * 1s),
                                  {.duration = 1s,
                                   .user_time = 100ms,
                                   .machine_user_time = 1s,
                                   .machine_idle_time = 3s}});
      }
    }
  }

  void add_frame(const NodeName& name, const CaptureRecord& capture, const NodeName& parent,
                 Duration age) {
    NodeTimingRecord& node = run.record.timings[name];
    node.role_name = parent.empty() ? "encoder" : "relay";
    node.frames.push_back({.stage = run.plan.stages[0].name,
                           .frame_id = {1, capture.timestamp},
                           .layer_ages = {age - 5ms, age},
                           .full_layer_count = 2,
                           .size = 1000,
                           .parent = parent});
  }

  FrameTiming& get_changed_frame(const NodeName& name) {
    return run.record.timings[name].frames[changed_frame_index];
  }
  ResourceUse& get_changed_use(const NodeName& name) {
    return run.record.timings[name].resources[10].use;
  }
  void delay_frame(const NodeName& name) { get_changed_frame(name).layer_ages[1] += 50ms; }
  FrameArrival get_arrival() {
    return run.evaluate_record().time_table.arrivals.at(changed_frame_index);
  }

  IdealRun run{R"(scale.test.relay_count = 3
                  cohorts = [{name = '<near>', fraction = 0.5}, {name = 'far', fraction = 0.5}]
                  events = [{at_s = 10, kind = 'pause', role = 'relay', duration_s = 1}])"};
};

TEST(CompletionTimes, UsesTheNearestRank) {
  std::vector<Duration> durations;
  for (int index = 20; index > 0; --index) durations.emplace_back(index * 1ms);
  const CompletionTimes completion = compute_completion_times(durations);
  EXPECT_EQ(completion.half, 10ms);
  EXPECT_EQ(completion.ninety_percent, 18ms);
  EXPECT_EQ(completion.all, 20ms);
  EXPECT_EQ(compute_completion_times({5ms}).half, 5ms);
}

TEST_F(TimeTableTest, DeepestRelayIsLastOnAnOrdinaryFrame) {
  const FrameArrival arrival = get_arrival();
  EXPECT_EQ(arrival.lags.half, 10ms);
  EXPECT_EQ(arrival.lags.all, 20ms);
  EXPECT_EQ(arrival.complete_relay_count, 3);
  EXPECT_EQ(arrival.last_relay, "relay-2");
  EXPECT_EQ(arrival.last_relay_depth, 2);
  EXPECT_EQ(arrival.cause, LagCause::DepthOrDistance);
}

TEST_F(TimeTableTest, RelayWithFewerLayersIsComparedWithTheirPublication) {
  get_changed_frame("relay-2").layer_ages.pop_back();
  EXPECT_EQ(get_arrival().lags.all, 20ms);
  EXPECT_EQ(get_arrival().complete_relay_count, 2);
}

TEST_F(TimeTableTest, NamesTheCauseOfADelay) {
  delay_frame("relay-2");
  EXPECT_EQ(get_arrival().lags.all, 70ms);
  EXPECT_EQ(get_arrival().cause, LagCause::Unknown);
  get_changed_frame("relay-2").size = 2000;
  EXPECT_EQ(get_arrival().cause, LagCause::MoreWork);
  get_changed_use("relay-2").cpu_wait_time = 40ms;
  EXPECT_EQ(get_arrival().cause, LagCause::MoreWork) << "the wait is shorter than the delay";
  get_changed_use("relay-2").machine_stolen_time = 200ms;
  EXPECT_EQ(get_arrival().cause, LagCause::CpuWait);
  delay_frame("relay-1");
  EXPECT_EQ(get_arrival().cause, LagCause::LateParent);
  run.add_fault(0, {"relay-1"});
  EXPECT_EQ(get_arrival().cause, LagCause::Fault);
}

TEST_F(TimeTableTest, CycleOfParentsEndsThePath) {
  get_changed_frame("relay-1").parent = "relay-2";
  EXPECT_EQ(get_arrival().lags.all, 20ms);
  EXPECT_LE(get_arrival().last_relay_depth, 3);
}

TEST_F(TimeTableTest, ReportsShowEachCohortAndRole) {
  for (std::uint32_t index = 0; index < 2; ++index) {
    run.record.viewers[index].sessions[0].viewer_tag = index + 1;
    const bool is_far = run.plan.viewers[index].cohort_index == 1;
    const Duration age = is_far ? 110ms : 80ms;
    get_changed_frame("relay-2").viewers.push_back(
        {70ms, {index + 1, ClusterTime(), 2, age, age, age, age, age}});
  }
  run.record.timings["relay-1"].frames[0].viewers.emplace_back();
  run.record.timings["relay-1"].frames[0].frame_id.stream_id = 2;
  const Evaluation evaluation = run.evaluate_record();
  const RunContext context(run.plan, run.record, run.quality);

  const auto json = nlohmann::json::parse(format_json_report(context, evaluation))["time_table"];
  EXPECT_EQ(json["sample_count"], 2);
  EXPECT_EQ(json["unmatched_sample_count"], 1);
  EXPECT_EQ(json["phases"]["access_link"]["mean_ms"], 25);
  EXPECT_EQ(json["cohort_phases"]["far"]["access_link"]["mean_ms"], 40);
  EXPECT_EQ(json["phase_histograms"]["total"], nlohmann::json({{"80", 1}, {"110", 1}}));
  EXPECT_EQ(json["relay_arrivals"]["all"]["p50_ms"], 20);
  EXPECT_EQ(json["last_relays"][0]["name"], "relay-2");
  EXPECT_EQ(json["roles"]["relay"]["cores"]["computing"], 0.3);
  EXPECT_EQ(json["roles"]["relay"]["machine_fractions"]["idle"], 0.75);
  EXPECT_THAT(format_summary(context, evaluation),
              testing::ContainsRegex("Access link +25.0 +10.0 +40.0 +10.0 +40.0\n"));
  const std::string html = format_html_report(context, evaluation);
  EXPECT_THAT(html, testing::HasSubstr("<title>Access link: 40.0 ms</title>"));
  EXPECT_THAT(html, testing::Not(testing::HasSubstr("<near>")));
}

TEST_F(TimeTableTest, SurvivesSerializationAndMerging) {
  RunRecord part{.timings = {{"load generator 1", {.role_name = load_generator_role_name}}}};
  RunRecord record = *parse_run_record(serialize_run_record(run.record));
  EXPECT_EQ(record.timings, run.record.timings);
  ASSERT_TRUE(merge_run_record(record, part));
  EXPECT_EQ(record.timings.size(), run.record.timings.size() + 1);
}

TEST(TimingRecorder, DropsTheSameFramesOfEveryNodeToBoundItsMemory) {
  TimingRecorder recorder(/*max_entry_count=*/200);
  for (int index = 0; index < 20'000; ++index) {
    const FrameTiming frame{.frame_id = {1, ClusterTime(index * 33ms)}};
    recorder.add_frames("encoder-1", Role::Encoder, {frame});
    recorder.add_frames("relay-1", Role::Relay, {frame});
  }
  TimingRecord record = recorder.take_record();
  const std::vector<FrameTiming>& frames = record["relay-1"].frames;
  EXPECT_EQ(frames, record["encoder-1"].frames);
  ASSERT_THAT(frames.size(), testing::AllOf(testing::Gt(30U), testing::Le(100U)));
  EXPECT_GT(frames.back().frame_id.capture_time - frames.front().frame_id.capture_time, 500s);
}

}  // namespace
}  // namespace voxcast
