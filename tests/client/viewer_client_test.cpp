#include "client/viewer_client.h"

#include <set>

#include <gmock/gmock.h>

#include "audio/playout/audio_player.h"
#include "client/fake_cluster.h"

namespace voxcast {
namespace {

// Runs for a second, and lists the packets that arrive before the player would conceal them.
std::vector<ClusterTime> list_timely_audio_packets(FakeCluster& cluster, Duration output_delay) {
  while (cluster.client->poll_audio_packet()) continue;
  std::vector<ClusterTime> capture_times;
  for (int step = 0; step < 1000; ++step) {
    cluster.run_for(1ms);
    const std::optional<ClusterTime> decode_position =
        cluster.client->get_playout_position(cluster.now + output_delay + audio_lookahead);
    while (const auto packet = cluster.client->poll_audio_packet()) {
      if (decode_position && packet->capture_time >= *decode_position)
        capture_times.push_back(packet->capture_time);
    }
  }
  return capture_times;
}

int count_timely_audio_packets(FakeCluster& cluster, Duration output_delay) {
  return static_cast<int>(list_timely_audio_packets(cluster, output_delay).size());
}

class ViewerClientTest : public testing::Test {
 protected:
  ViewerClientTest() {
    cluster.run_for(1s);
    cluster.start_viewer();
    cluster.run_for(2s);
  }

  void set_stage_state(StageState state) {
    for (FakeRelay& relay : cluster.relays) {
      relay.status.stage_state = state;
      relay.has_source = relay.status.is_media_allowed = state == StageState::Live;
      cluster.broadcast_status(relay);
    }
  }

  Duration get_sound_lag() const {
    const DisplayEvent& event = cluster.displayed.back();
    return event.frame.frame_id.capture_time -
           cluster.client->get_playout_position(event.time).value();
  }

  FakeCluster cluster{2, 2};
};

TEST_F(ViewerClientTest, PlaysEveryLayerSoonAfterAdmission) {
  const ViewerStatistics& statistics = cluster.client->get_statistics();
  EXPECT_LT(cluster.displayed.at(0).time - statistics.admission_time.value(), 100ms);
  EXPECT_GE(cluster.displayed.size(), 53U);
  EXPECT_EQ(cluster.displayed.back().frame.layer_count, 3);
  EXPECT_EQ(cluster.client->get_stage(), "main");
  EXPECT_EQ(cluster.client->get_stages().size(), 2U);
  EXPECT_EQ(statistics.standby_count, 2U);
  EXPECT_EQ(statistics.failover_count, 0U);
}

TEST_F(ViewerClientTest, PlayoutPositionMatchesTheDisplayedFrame) {
  EXPECT_LT(std::chrono::abs(get_sound_lag()), 15ms);
}

TEST_F(ViewerClientTest, IgnoresTheTimeOfStandbysWithAnotherTimebase) {
  for (const Duration clock_lead : {7s, -7s}) {
    for (FakeRelay& relay : cluster.relays) {
      if (&relay != &cluster.get_primary_relay()) relay.clock_lead = clock_lead;
    }
    EXPECT_LT(cluster.measure_freeze(5s), 50ms);
  }
}

TEST_F(ViewerClientTest, PictureWaitsForASlowAudioDevice) {
  constexpr Duration output_delay = 120ms;
  cluster.has_audio = true;
  cluster.client->set_audio_output_delay(output_delay);
  cluster.run_for(3s);
  EXPECT_EQ(count_timely_audio_packets(cluster, output_delay), 50);
  EXPECT_LT(std::chrono::abs(get_sound_lag()), 15ms);
}

TEST_F(ViewerClientTest, FetchesAudioFromAStandbyWhileAFailoverIsDelayed) {
  cluster.has_audio = true;
  cluster.client->set_audio_output_delay(0ms);
  for (FakeRelay& relay : cluster.relays) relay.source_delay += 60ms;
  cluster.get_primary_relay().status.frame_jitter = 10ms;  // The viewer waits for its stalls.
  cluster.run_for(5s);
  EXPECT_EQ(cluster.audio_request_count, 0);

  cluster.get_primary_relay().is_silent = true;
  const std::vector<ClusterTime> packets = list_timely_audio_packets(cluster, 0ms);
  const std::set<ClusterTime> capture_times(packets.begin(), packets.end());
  ASSERT_GE(capture_times.size(), 48U);
  EXPECT_EQ(*capture_times.rbegin() - *capture_times.begin(),
            (std::ssize(capture_times) - 1) * audio_packet_duration);
  EXPECT_LE(cluster.audio_request_count, 8);
}

TEST_F(ViewerClientTest, StopsRequestingAudioThatHasEnded) {
  cluster.has_audio = true;
  for (FakeRelay& relay : cluster.relays) relay.source_delay += 60ms;
  cluster.run_for(5s);
  cluster.has_audio = false;
  cluster.run_for(5s);
  EXPECT_EQ(cluster.audio_request_count, 3);
}

TEST_F(ViewerClientTest, SoundLagsWhereThePictureCannotWaitForTheDevice) {
  constexpr Duration output_delay = 320ms;
  cluster.has_audio = true;
  cluster.client->set_audio_output_delay(output_delay);
  cluster.run_for(6s);
  EXPECT_EQ(count_timely_audio_packets(cluster, output_delay), 50);
  EXPECT_LE(cluster.measure_freeze(1s), 60ms);
  EXPECT_LT(get_sound_lag(), 130ms);

  cluster.client->set_audio_output_delay(20ms);
  cluster.run_for(1s);
  EXPECT_LT(std::chrono::abs(get_sound_lag()), 15ms);
}

TEST(ViewerClientJoinTest, HearsSoundWhileTheCamerasAreDown) {
  FakeCluster cluster(1, 0);
  cluster.has_audio = cluster.relays[0].status.is_source_idle = true;
  cluster.relays[0].has_source = false;
  cluster.start_viewer();
  cluster.client->set_audio_output_delay(20ms);
  cluster.run_for(1s);
  EXPECT_NEAR(count_timely_audio_packets(cluster, 20ms), 50, 2);  // They arrive in threes.
}

// The relay sends the frames that the first delay makes too old, and omits those of the second.
TEST(ViewerClientJoinTest, ReportsFramesThatAreTooOldUntilTheyAreNot) {
  for (const Duration source_delay : {290ms, 500ms}) {
    FakeCluster cluster(1, 0);
    cluster.relays[0].source_delay = source_delay;
    cluster.start_viewer();
    cluster.run_for(3s);
    EXPECT_TRUE(cluster.displayed.empty());
    EXPECT_TRUE(cluster.client->get_statistics().is_late);
    EXPECT_THAT(cluster.client->get_last_error(), testing::HasSubstr("too old to be displayed"));

    cluster.relays[0].source_delay = 5ms;
    cluster.run_for(2s);
    EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
    EXPECT_EQ(cluster.client->get_last_error(), "");
  }
}

TEST_F(ViewerClientTest, SwitchesStageAndItsStandbysFollow) {
  cluster.client->switch_stage(cluster.now, "side");
  cluster.run_for(150ms);
  EXPECT_EQ(cluster.displayed.back().frame.stage_switch_count, 1U);
  cluster.get_primary_relay().is_silent = true;
  EXPECT_LE(cluster.measure_freeze(1s), 250ms);
  EXPECT_EQ(cluster.client->get_stage(), "side");
}

TEST_F(ViewerClientTest, RefusedSwitchKeepsTheStage) {
  cluster.client->switch_stage(cluster.now, "attic");
  EXPECT_LT(cluster.measure_freeze(4s), 200ms);
  EXPECT_EQ(cluster.client->get_stage(), "main");
  EXPECT_EQ(cluster.client->get_last_error(),
            "stage \"attic\" does not exist; check the link, or try again closer to the show");
  EXPECT_EQ(cluster.client->get_statistics().standby_count, 2U);
}

TEST_F(ViewerClientTest, FutureTimestampIsNeitherDisplayedNorBlocking) {
  cluster.publish_frame(cluster.relays[0], cluster.get_cluster_time() + 1h);
  EXPECT_LE(cluster.measure_freeze(2s), 250ms);
}

TEST_F(ViewerClientTest, RequestsAStageProofOnlyIfItsRelaysDisagreeForLong) {
  const auto set_first_state = [&](StageState state) {
    cluster.relays[0].status.stage_state = state;
    cluster.broadcast_status(cluster.relays[0]);
  };
  set_first_state(StageState::Hold);
  cluster.run_for(100ms);
  set_stage_state(StageState::Hold);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.proof_request_count, 0);
  set_first_state(StageState::Rehearsal);
  cluster.run_for(280ms);
  EXPECT_GT(cluster.proof_request_count, 0);
}

TEST_F(ViewerClientTest, HoldAndEndCauseNoFailover) {
  set_stage_state(StageState::Hold);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::OffAir);
  set_stage_state(StageState::Live);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Playing);
  set_stage_state(StageState::Ended);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.client->get_state(), ViewerState::Ended);
  EXPECT_EQ(cluster.activation_count, 1);
  EXPECT_EQ(cluster.handshake_count, 3);
}

TEST_F(ViewerClientTest, ReplacesARelayThatDiesDuringAHold) {
  set_stage_state(StageState::Hold);
  cluster.run_for(1s);
  cluster.relays[0].is_silent = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.client->get_relay_name(), "relay-1");
}

TEST_F(ViewerClientTest, BandwidthLimitLowersDetailAlsoAfterFailover) {
  cluster.client->set_bandwidth_limit(cluster.now, 0.1);
  cluster.relays[0].is_silent = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.displayed.back().frame.layer_count, 1);
  cluster.client->set_bandwidth_limit(cluster.now, 0);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.displayed.back().frame.layer_count, 3);
}

TEST_F(ViewerClientTest, LeaveClosesEveryConnection) {
  cluster.client->leave();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.count_open_connections(), 0);
  EXPECT_EQ(cluster.client->get_next_timeout(), no_timeout);
}

}  // namespace
}  // namespace voxcast
