#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

class EncoderNodeTest : public RelayClusterFixture {
 protected:
  std::vector<EncoderStageStatus> get_running_stages(std::size_t rank_index) {
    return encoders[get_ranked_name(Role::Encoder, rank_index)]->get_status().stages;
  }
};

TEST_F(EncoderNodeTest, TwoEncodersRunAStageAndOnlyOneEncodesFineLayers) {
  start_cluster(3, 2);
  EXPECT_EQ(get_running_stages(0).at(0).layer_limit, 1);
  add_viewer("relay-0");
  add_viewer("relay-1");
  network.run_for(1s);
  EXPECT_EQ(get_running_stages(0).at(0).layer_limit, max_layer_count);
  EXPECT_EQ(get_running_stages(1).at(0).layer_limit, 1);
  EXPECT_TRUE(get_running_stages(2).empty());
}

TEST_F(EncoderNodeTest, NextRankStandsByUntilTheFailedEncoderReturns) {
  start_cluster(3, 1);
  add_viewer("relay-0");
  network.run_for(1s);
  kill_node(get_ranked_name(Role::Encoder, 0));
  network.run_for(500ms);
  EXPECT_EQ(get_running_stages(1).at(0).layer_limit, max_layer_count);
  EXPECT_EQ(get_running_stages(2).at(0).layer_limit, 1);
  start_node(get_ranked_name(Role::Encoder, 0));
  network.run_for(5s);
  EXPECT_EQ(get_running_stages(1).at(0).layer_limit, 1);
  EXPECT_TRUE(get_running_stages(2).empty());
}

TEST_F(EncoderNodeTest, ABusyEncoderGetsSubscribersBackOnlyIfTheOtherLacksDetail) {
  start_cluster(2, 1);
  add_viewer("relay-0");
  network.run_for(1s);
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  kill_node(primary);
  network.run_for(500ms);
  start_node(primary);
  encoders[primary]->set_busy(true);
  for (int step = 0; step < 25; ++step) {
    network.run_for(200ms);
    for (const EncoderStageStatus& stage : get_running_stages(0)) ASSERT_EQ(stage.layer_limit, 1);
  }
  encoder_behaviors[get_ranked_name(Role::Encoder, 1)].max_layer_count = 2;
  network.run_for(3s);
  EXPECT_EQ(get_running_stages(0).at(0).layer_limit, max_layer_count);
  EXPECT_EQ(get_running_stages(1).at(0).layer_limit, 1);
}

TEST_F(EncoderNodeTest, FullEncoderRefusesAStandbyButNotAnOnlySource) {
  membership.stages = {{.name = "a"}, {.name = "b"}, {.name = "c"}};
  start_cluster(6, 1);
  for (const bool is_only_source : {false, true}) {
    for (const StageRecord& stage : membership.stages) {
      connect_peer("encoder-0", Role::Relay)
          .send_message(SubscribeRequest{.stage = stage.name,
                                         .level = SubscriptionLevel::Base,
                                         .is_only_source = is_only_source});
    }
    network.run_for(100ms);
    EXPECT_EQ(encoders["encoder-0"]->get_status().stages.size(), is_only_source ? 3U : 2U);
  }
}

struct UptimeRecorder : MediaRecorder {
  void record_media(TimePoint, RecordedMedia) override {}
  void record_uptime(const StageName& stage, ClusterTime time) override {
    last_times[stage] = time;
    times.insert(time);
  }
  TimePoint get_live_report_time(const StageName&) const override { return TimePoint::min(); }
  std::map<StageName, ClusterTime> last_times;
  std::set<ClusterTime> times;
};

TEST_F(EncoderNodeTest, RecordsItsUptimeWithoutRigsUntilTheStageEnds) {
  UptimeRecorder recorder;
  spool = &recorder;
  start_cluster(1, 1);
  const ClusterTime end_time = set_stage_state(StageState::Ended, "encoder-0");
  network.run_for(2s);
  EXPECT_LT(std::chrono::abs(recorder.last_times["main"] - end_time), 100ms);
  spool = nullptr;
}

TEST_F(EncoderNodeTest, TheWaitForALateCommandIsUptimeUnlessItIsLongOrTheNodeWasDown) {
  start_cluster(1, 1);
  for (const auto& [delay, restarts] : {std::pair(4s, false), {4s, true}, {20s, false}}) {
    UptimeRecorder recorder;
    spool = &recorder;
    kill_node("encoder-0");
    start_node("encoder-0");
    set_stage_state(StageState::Ended, "encoder-0");
    network.run_for(3s);
    const ClusterTime live_time = get_cluster_time();
    network.run_for(delay);
    if (restarts) {
      kill_node("encoder-0");
      start_node("encoder-0");
    }
    append_stage_command(membership.stages[0], StageState::Live, live_time);
    send_membership("encoder-0");
    network.run_for(1s);
    EXPECT_EQ(*recorder.times.lower_bound(live_time) < live_time + 1s, delay == 4s && !restarts);
    kill_node("encoder-0");
  }
  spool = nullptr;
}

TEST_F(EncoderNodeTest, DropsFutureAndExpiredFrames) {
  start_cluster(2, 1);
  const TestViewer& viewer = add_viewer("relay-0");
  wait_until_stable(1s);
  const NodeName primary = get_ranked_name(Role::Encoder, 0);
  for (const Duration error : {3600s, -2s}) {
    const std::uint64_t initial_count = encoders[primary]->get_status().rejected_timestamp_count;
    encoder_behaviors[primary].timestamp_error = error;
    network.run_for(1s);
    EXPECT_GE(encoders[primary]->get_status().rejected_timestamp_count, initial_count + 30);
  }
  EXPECT_LT(viewer.frames.rbegin()->first, get_cluster_time());
  EXPECT_LT(viewer.compute_max_freeze_ms(), 80);
}

}  // namespace
}  // namespace voxcast
