#include <gtest/gtest.h>

#include "harness/scenario/ideal_run.h"
#include "harness/scenario/plan/upstream_nodes.h"

namespace voxcast {
namespace {

using enum Metric;

void keep_three_layers(DisplayRecord& frame) { frame.slices = {1, 1, 1}; }

TEST(Metrics, IdealRunIsPerfect) {
  IdealRun run("capture.sensor_latency_ms = 30\nregions = [{name = 'a', backbone_delay_ms = 5}]");
  const MetricValues metrics = run.evaluate_record().audience.metrics;
  EXPECT_EQ(run.count_seconds(SecondVerdict::Good), 36);
  for (const Metric metric : {GoodSecondFraction, GoodSecondFractionP5, AdmittedFraction}) {
    EXPECT_EQ(metrics[metric], 1) << get_metric_name(metric);
  }
  for (const Metric metric :
       {InvalidFrameCount, OrderViolationCount, LateFrameCount, EvictedViewerCount,
        QualityDeficitP50Db, QualitySwitchesPerMinuteP95, AudioGapMaxMs}) {
    EXPECT_EQ(metrics[metric], 0) << get_metric_name(metric);
  }
  for (const Metric metric :
       {ArchiveMismatchCount, StageSwitchP95Ms, MemoryGrowthRatio, RecoveryMaxMs}) {
    EXPECT_FALSE(metrics[metric]) << get_metric_name(metric);
  }
  EXPECT_EQ(metrics[BaseLayerFpsMin], 30);
  EXPECT_EQ(metrics[FreezeMaxMs], 33.3);
  EXPECT_NEAR(*metrics[FrameAgeP99Ms], 122.2, 0.1);
  EXPECT_NEAR(*metrics[ExcessAgeP99Ms], 122.2 - 30 - 5 - 10, 0.1);
  EXPECT_EQ(metrics[ExcessJoinP95Ms], 100 - 3 * 20);
  EXPECT_EQ(metrics[GeometryErrorP50Mm], 3);
  EXPECT_EQ(metrics[LumaPsnrP50Db], 40);
  EXPECT_EQ(metrics[ParticleRecall], 0.75);
}

TEST(Metrics, CountsInvalidFramesWithoutExclusions) {
  IdealRun run;
  run.frames[0].has_complete_references = false;
  run.frames[100].checksum = LayerQualityModel::correct_checksum;
  run.frames[101].checksum = 8;
  run.frames.back().frame_id.capture_time += 1h;
  EXPECT_EQ(run.get_metric(InvalidFrameCount), 3);
}

TEST(Metrics, CountsRepeatedAndRestampedCapturesAsOutOfOrder) {
  IdealRun run;
  run.frames[10].frame_id = run.frames[9].frame_id;
  run.frames[200].frame_id = {2, run.frames[199].frame_id.capture_time + 50us};
  EXPECT_EQ(run.get_metric(OrderViolationCount), 2);
}

TEST(Metrics, MeasuresAgeOnTheHarnessClock) {
  IdealRun run;
  for (int index = 500; index < 600; ++index) {
    run.record.captures[0][index].time -= index < 510 ? 301ms : 300ms;
  }
  EXPECT_EQ(run.get_metric(LateFrameCount), 2 * 10);
  EXPECT_EQ(run.count_seconds(SecondVerdict::Late), 2 * 4);
  EXPECT_NEAR(*run.get_metric(AgeDriftMaxMs), 300, 0.01);
  EXPECT_NEAR(*run.get_metric(FrameAgeP99Ms), 422.2, 0.1);
}

TEST(Metrics, PeakAgeRisesWithOneLostFrameInEachSecond) {
  IdealRun run;
  run.record.viewers.resize(1);
  EXPECT_NEAR(*run.get_metric(PeakAgeP50Ms), 122.2, 0.1);
  for (RunTime time = 500ms; time < 20s; time += 1s) run.freeze_between(time, time + 66ms);
  EXPECT_NEAR(*run.get_metric(PeakAgeP50Ms), 155.6, 0.2);
}

TEST(Metrics, AdmittedGoodSecondsLeaveOutRefusedTime) {
  IdealRun run;
  run.record.viewers.resize(1);
  run.record.viewers[0].sessions[0].admission_time = 8s;
  EXPECT_EQ(run.get_metric(GoodSecondFraction), 10.0 / 18);
  EXPECT_EQ(run.get_metric(AdmittedGoodSecondFraction), 1);
  run.freeze_between(15100ms, 15400ms);
  EXPECT_EQ(run.get_metric(AdmittedGoodSecondFraction), 0.9);
}

TEST(Metrics, MeasuresABrowsersAgeAtItsOwnDisplayTicks) {
  // Each frame is on screen for two ticks, so its highest age is 16.7 ms over its first.
  for (const Duration first_age : {383ms, 384ms}) {
    for (const Duration planned_phase : {0ms, 5ms, 16ms}) {
      IdealRun run;
      for (CaptureRecord& capture : run.record.captures[0]) capture.time -= first_age - 100ms;
      for (ViewerPlan& viewer : run.plan.viewers) {
        viewer.is_browser = true;
        viewer.display_rate_hz = 60;
        viewer.display_phase = planned_phase;
      }
      EXPECT_EQ(run.count_seconds(SecondVerdict::Late), first_age == 384ms ? 2 * 18 : 0);
    }
  }
}

TEST(Metrics, AttributesBadSecondsToCauses) {
  IdealRun run;
  run.freeze_between(500ms, 1500ms);   // Before playback is measured.
  run.freeze_between(3100ms, 3200ms);  // At the limit.
  run.freeze_between(4100ms, 4300ms);
  run.freeze_between(6100ms, 6200ms);
  run.freeze_between(6500ms, 6600ms);
  run.frames[250].slices = {1};
  run.change_frames({10s, 10400ms}, keep_three_layers);
  run.change_frames({12s, 12600ms}, keep_three_layers);
  const GroupEvaluation audience = run.evaluate_record().audience;
  EXPECT_EQ(audience.verdict_counts, (VerdictCounts{32, 0, 1, 1, 0, 1, 1}));
  EXPECT_EQ(audience.metrics[GoodSecondFraction], 32.0 / 36);
  EXPECT_EQ(audience.metrics[GoodSecondFractionP5], 14.0 / 18);
  EXPECT_EQ(audience.metrics[FreezeMaxMs], 200);
  EXPECT_EQ(audience.freezes_ms.get_count(), 1);
}

TEST(Metrics, DeficitIsRelativeToWhatLinkRelayAndDecoderAllow) {
  const std::pair<const char*, int> cases[] = {
      {"", 18},
      {"cohorts = [{name = 'a', link.downlink_mbps = 27}]", 18},
      {"cohorts = [{name = 'a', link.downlink_mbps = 26}]", 0},
      {"cohorts = [{name = 'a', link = {downlink_mbps = 52, viewers_per_link = 2}}]", 0},
      {"scale.test.relay_egress_mbps = 52", 0},
      {"cohorts = [{name = 'a', decoder_slowdown = 3.2}]", 0}};
  for (const auto& [text, expected_count] : cases) {
    IdealRun run(text);
    run.change_frames({}, keep_three_layers);
    EXPECT_EQ(run.count_seconds(SecondVerdict::DetailTooLow), expected_count) << text;
  }
}

TEST(Metrics, QualityMediansFollowDisplayedLayers) {
  IdealRun run;
  run.record.viewers.pop_back();
  run.change_frames({}, keep_three_layers);
  EXPECT_EQ(run.get_metric(GeometryErrorP50Mm), 12);
  EXPECT_EQ(run.get_metric(LumaPsnrP50Db), 36);
  EXPECT_NEAR(*run.get_metric(QualityDeficitP50Db), 12.04, 0.01);
}

TEST(Metrics, QualitySwitchAtSceneCutIsNotCounted) {
  IdealRun run("scene = [{at_s = 5, scene_cut = true}]");
  run.change_frames({5100ms, 9s}, keep_three_layers);
  EXPECT_EQ(run.get_metric(QualitySwitchesPerMinuteP95), 60.0 / 18);
}

TEST(Metrics, FreezeOpenAtEndCountsButPauseDoesNot) {
  IdealRun run("events = [{kind = 'viewer_pause', at_s = 5, duration_s = 5}]");
  run.freeze_between(5s, 10200ms);
  EXPECT_EQ(run.get_metric(FreezeMaxMs), 200);
  run.freeze_between(17s, 30s);
  EXPECT_EQ(run.get_metric(FreezeMaxMs), 3000);
}

TEST(Metrics, RecoveryAddsTheTimeBeforeAndAfterAViewerPause) {
  IdealRun run(R"(events = [{kind = 'crash', role = 'relay', at_s = 5},
                            {kind = 'viewer_pause', at_s = 6.5, duration_s = 4}])");
  run.add_fault(0, {"relay-1"});
  run.freeze_between(5100ms, 12400ms);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 3400);
}

TEST(Metrics, RecoveryFromAFaultDuringAViewerPauseStartsAtTheResume) {
  IdealRun run(R"(events = [{kind = 'viewer_pause', at_s = 4, duration_s = 10},
                            {kind = 'crash', role = 'relay', at_s = 5}])");
  run.add_fault(1, {"relay-1"});
  run.freeze_between(4s, 16100ms);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 2100);
}

TEST(Metrics, RecoveryAfterARoleOutageOmitsOnlyThePauseAfterTheRevert) {
  IdealRun run(R"(events = [
    {kind = 'crash', role = 'encoder', select = 'all', at_s = 5, duration_s = 3},
    {kind = 'viewer_pause', at_s = 6, duration_s = 3}])");
  run.add_fault(0, {"encoder-1", "encoder-2"});
  run.freeze_between(5100ms, 10200ms);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 1200);
}

TEST(Metrics, RecoveryEndsWithLastFreezeThatStartsWithinTwoSeconds) {
  IdealRun run("events = [{kind = 'crash', role = 'relay', at_s = 5}]");
  run.add_fault(0, {"relay-1"});
  run.freeze_between(5100ms, 5500ms);
  run.freeze_between(6500ms, 7500ms);
  run.freeze_between(8s, 12s);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 2500);
}

TEST(Metrics, RecoveryStopsAtNextFault) {
  IdealRun run(
      "events = [{kind = 'crash', role = 'relay', at_s = 5}, {kind = 'address_change', at_s = 6}]");
  run.add_fault(0, {"relay-1"});
  run.freeze_between(6500ms, 7500ms);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 1500);
}

TEST(Metrics, RecoveryStartsAtRevertIfWholeRoleIsDown) {
  IdealRun run("events = [{kind = 'crash', role = 'encoder', at_s = 5, duration_s = 3}]");
  run.add_fault(0, {"encoder-1", "encoder-2"});
  run.freeze_between(5100ms, 8600ms);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 600);
}

TEST(Metrics, RecoveryAddsTheTimeBeforeAndAfterALaterOutageOfAWholeRole) {
  IdealRun run(R"(events = [{kind = 'address_change', at_s = 5},
    {kind = 'crash', role = 'encoder', select = 'all', at_s = 6.5, duration_s = 3}])");
  run.add_fault(1, {"encoder-1", "encoder-2"});
  run.freeze_between(5100ms, 10100ms);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 2100);
}

TEST(Metrics, RecoveryStartsAtRevertOfAPartitionOnlyIfItCutsOffMedia) {
  for (const auto& [peer_role, expected_ms] : {std::pair("control", 3600), {"encoder", 600}}) {
    IdealRun run(
        "[[events]]\nkind = 'partition'\nrole = 'relay'\nat_s = 5\nduration_s = 3\npeer_role = '" +
        std::string(peer_role) + "'");
    run.add_fault(0, {"relay-1", "relay-2", "relay-3"});
    run.freeze_between(5100ms, 8600ms);
    EXPECT_EQ(run.get_metric(RecoveryMaxMs), expected_ms) << peer_role;
  }
}

TEST(Metrics, RigEventEndsRecoveryOnlyIfNoRigRemains) {
  IdealRun run(
      "scale.test.rigs_per_stage = 2\nevents = [{kind = 'crash', role = 'relay', at_s = 5}, "
      "{kind = 'rig_outage', at_s = 5.01}, {kind = 'rig_outage', at_s = 5.02}]");
  run.add_fault(0, {"relay-1"});
  run.add_fault(1, {"rig-1"});
  run.freeze_between(5100ms, 8s);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 3000);
  run.add_fault(2, {"rig-2"});
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 0);
}

TEST(Metrics, BaseRateCoversControlFaultsAndLossIntoOtherRegions) {
  IdealRun run(
      "regions = [{name = 'a'}, {name = 'b', viewer_fraction = 0}]\n"
      "events = [{kind = 'crash', role = 'control', at_s = 5}, "
      "{kind = 'backbone_loss', region = 'b', loss_percent = 50, at_s = 5}]");
  run.add_fault(0, {"control-1"});
  run.add_fault(1, {});
  run.change_frames({5s, 6s}, [](DisplayRecord& frame) { frame.slices = {1}; });
  EXPECT_EQ(run.get_metric(BaseLayerFpsMin), 15);
}

TEST(Metrics, BaseRateOmitsOnlyEventsThatCanAffectViewer) {
  IdealRun run(
      "events = [{kind = 'crash', role = 'relay', at_s = 5}, {kind = 'crash', role = 'archive', "
      "at_s = 12}]");
  run.add_fault(0, {"relay-1"});
  run.add_fault(1, {"archive-1"});
  run.freeze_between(5s, 7s);
  EXPECT_EQ(run.get_metric(BaseLayerFpsMin), 30);
  run.change_frames({12300ms, 13800ms}, [](DisplayRecord& frame) { frame.slices = {1}; });
  EXPECT_EQ(run.get_metric(BaseLayerFpsMin), 7.5);
}

TEST(Metrics, BaseRateOmitsARelayFaultOnlyOnTheViewersPath) {
  const std::string text =
      "scale.test.relay_count = 6\nevents = [{kind = 'crash', role = 'relay', at_s = 5}]";
  const Plan plan = IdealRun(text).plan;
  std::vector<int> edge_relays = plan.get_node_indices(Role::Relay);
  std::erase_if(edge_relays, [&](int index) {
    return plan.nodes[list_upstream_nodes(plan, 0, index)[0]].role == Role::Encoder;
  });
  const int own_relay = edge_relays.at(0);
  const int parent = list_upstream_nodes(plan, 0, own_relay)[0];
  for (const auto& [target, expected_rate] :
       {std::pair(own_relay, 30), {parent, 30}, {edge_relays.at(1), 15}}) {
    IdealRun run(text);
    run.add_fault(0, {plan.nodes[target].name.c_str()});
    run.change_frames({}, [&](DisplayRecord& frame) { frame.relay_node_index = own_relay; });
    run.change_frames({5s, 6s}, [](DisplayRecord& frame) { frame.slices = {1}; });
    EXPECT_EQ(run.get_metric(BaseLayerFpsMin), expected_rate) << plan.nodes[target].name;
  }
}

TEST(Metrics, ClockStepsExcuseNothing) {
  IdealRun run(R"(events = [{kind = 'crash', role = 'relay', at_s = 5},
                            {kind = 'clock_step', role = 'relay', step_ms = 9, at_s = 6},
                            {kind = 'clock_step', step_ms = 9, at_s = 12}])");
  run.add_fault(0, {"relay-1"});
  run.add_fault(1, {"relay-1"});
  run.change_frames({12s, 13s}, [](DisplayRecord& frame) { frame.slices = {1}; });
  EXPECT_EQ(run.get_metric(BaseLayerFpsMin), 15);
  run.freeze_between(6500ms, 7500ms);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 2500);
}

TEST(Metrics, StalledAndFullDisksExcuseNoFrameRate) {
  IdealRun run(R"(events = [{kind = 'disk_stall', role = 'relay', at_s = 12},
                            {kind = 'disk_full', role = 'encoder', at_s = 12}])");
  run.add_fault(0, {"relay-1", "relay-2", "relay-3"});
  run.add_fault(1, {"encoder-1", "encoder-2"});
  run.change_frames({12s, 13s}, [](DisplayRecord& frame) { frame.slices = {1}; });
  EXPECT_EQ(run.get_metric(BaseLayerFpsMin), 15);
}

TEST(Metrics, RecoveryContinuesAtTheRevertOfALinkOutage) {
  IdealRun run(R"(events = [{kind = 'crash', role = 'relay', at_s = 5},
                            {kind = 'link_outage', at_s = 5.01, duration_s = 0.99}])");
  run.add_fault(0, {"relay-1"});
  run.freeze_between(5100ms, 9s);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 3000);
}

TEST(Metrics, PartialBackboneLossDoesNotEndARecovery) {
  IdealRun run(R"(events = [{kind = 'crash', role = 'relay', at_s = 5},
                            {kind = 'backbone_loss', loss_percent = 1, at_s = 5.01}])");
  run.add_fault(0, {"relay-1"});
  run.add_fault(1, {});
  run.freeze_between(5100ms, 9s);
  EXPECT_EQ(run.get_metric(RecoveryMaxMs), 4000);
}

TEST(Metrics, UnmeasuredKeyframeRequestsAreSkipped) {
  IdealRun run("criteria = [{metric = 'encoder_request_ratio', max = 0}]");
  run.record.encoder_traffic = {{.egress_size = 100}};
  EXPECT_EQ(run.evaluate_record().criteria[0].status, CriterionStatus::Skipped);
}

TEST(Metrics, RefusedTimeIsBad) {
  IdealRun run;
  run.frames.clear();
  run.record.viewers[0].sessions = {
      {.interval = {0s, 20s}, .response_time = 70ms, .max_response_delay = 70ms}};
  run.record.viewers[1].sessions[0].eviction_time = 9s;
  EXPECT_EQ(run.count_seconds(SecondVerdict::Refused), 20);
  EXPECT_EQ(run.get_metric(AdmittedFraction), 0.5);
  EXPECT_EQ(run.get_metric(EvictedViewerCount), 1);
  EXPECT_EQ(run.get_metric(AdmissionResponseMaxMs), 70);
  run.record.viewers[0].sessions[0].response_time.reset();
  EXPECT_EQ(run.get_metric(AdmissionResponseMaxMs), 20'000);
}

TEST(Metrics, StageSwitchLastsUntilFirstFrameOfNewStage) {
  IdealRun run(
      "scale.test.stage_count = 2\naudience.initially_unwatched_stage_count = 1\nevents = [{kind = "
      "'stage_switch', at_s = 5}]");
  run.record.viewers.pop_back();
  EXPECT_EQ(run.get_metric(StageSwitchP95Ms), 15'000);
  run.record.captures.push_back(run.record.captures[0]);
  run.change_frames({5400ms}, [](DisplayRecord& frame) { frame.stage_index = 1; });
  EXPECT_EQ(run.get_metric(StageSwitchP95Ms), 400);
}

TEST(Metrics, MeasuresAudio) {
  IdealRun run;
  run.record.viewers[0].audio_gaps = {{0s, 1s}, {5s, 5060ms}};
  run.change_frames({5s, 7s}, [](DisplayRecord& frame) { frame.audio_offset = -80ms; });
  EXPECT_EQ(run.get_metric(AudioGapMaxMs), 60);
  EXPECT_EQ(run.get_metric(AudioOffsetP99Ms), 80);
}

TEST(Metrics, MeasuresArchiveEncodersAndMemory) {
  IdealRun run;
  run.record.archived_frames = {{0s, true, true}, {1s, true, false, true}, {2s}, {3s}, {4s}};
  run.record.encoder_traffic = {{100, 0}, {400, 6}, {100, 0}};
  run.record.peak_memory_sizes = {{"relay-1", {100, 900, 150}}, {"relay-2", {100, 100, 110}}};
  const MetricValues metrics = run.evaluate_record().audience.metrics;
  EXPECT_EQ(metrics[ArchiveMismatchCount], 1);
  EXPECT_EQ(metrics[ArchivedFrameFraction], 0.4);
  EXPECT_EQ(metrics[ArchivedCompleteFraction], 0.5);
  EXPECT_EQ(metrics[EncoderRequestRatio], 2);
  EXPECT_EQ(metrics[EncoderEgressPeakRatio], 4);
  EXPECT_EQ(metrics[MemoryGrowthRatio], 1.5);
}

TEST(Criteria, WindowsApplyInEveryCycleAndCohortsSeparately) {
  IdealRun run(R"(scale.test.cycle_count = 2
    cohorts = [{name = 'a'}, {name = 'b'}]
    criteria = [{metric = 'freeze_max_ms', max = 100, window_s = [4, 6], cohorts = ['b', 'a']},
                {metric = 'freeze_max_ms', max = 100, window_s = [4, 6], cohorts = ['b']},
                {metric = 'freeze_max_ms', max = 100, window_s = [6, 8]},
                {metric = 'freeze_max_ms', min = 500, max = 500}])");
  run.freeze_between(25s, 25500ms);
  const Evaluation evaluation = run.evaluate_record();
  EXPECT_EQ(evaluation.criteria[0].status, CriterionStatus::Fail);
  EXPECT_EQ(evaluation.criteria[0].value, 500);
  for (const int index : {1, 2, 3}) {
    EXPECT_EQ(evaluation.criteria[index].status, CriterionStatus::Pass) << index;
  }
}

TEST(Histogram, GivesNearestRankAcrossSigns) {
  Histogram histogram;
  EXPECT_FALSE(histogram.get_percentile(50));
  for (int value = -9; value <= 90; ++value) histogram.add_value(value);
  EXPECT_EQ(histogram.get_percentile(5), -5);
  EXPECT_EQ(histogram.get_percentile(99), 89);
  EXPECT_EQ(histogram.count_values_above(80), 10);
}

}  // namespace
}  // namespace voxcast
