#include "relay/viewers/delivery_monitor.h"

#include <cmath>
#include <vector>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

class DeliveryMonitorTest : public testing::Test {
 protected:
  static constexpr StageId stage_id = 1;

  // Each element of losses is the loss of one stream. Every late_interval-th frame is 40 ms late.
  Duration run_frames(int frame_count, const std::vector<double>& losses = {},
                      int late_interval = 1000) {
    for (int frame_index = 1; frame_index <= frame_count; ++frame_index) {
      now += 33ms;
      monitor.add_frame(now, stage_id, frame_index % late_interval == 0 ? 140ms : 100ms);
      for (std::size_t index = 0; index < losses.size(); ++index) {
        MediaSenderStatus& status = sessions[index + 1].sender_status;
        status.reported_packet_count += 100;
        status.lost_packet_count += std::llround(100 * losses[index]);
      }
      monitor.measure_loss(now, sessions);
    }
    return monitor.get_delivery_age(now, stage_id);
  }

  TimePoint now;
  SessionMap sessions;
  DeliveryMonitor monitor;
};

TEST_F(DeliveryMonitorTest, ReportsNothingWithoutAFullWindowOfRecentFrames) {
  EXPECT_EQ(run_frames(100), 0us);
  EXPECT_EQ(run_frames(50), 100ms);
  EXPECT_EQ(monitor.get_delivery_age(now, stage_id + 1), 0us);
  now += 2s;
  EXPECT_EQ(monitor.get_delivery_age(now, stage_id), 0us);
  EXPECT_EQ(run_frames(50), 0us);
}

TEST_F(DeliveryMonitorTest, CountsFrequentLateFramesButNotRareOnes) {
  EXPECT_EQ(run_frames(200, {}, 50), 100ms);
  EXPECT_EQ(monitor.get_frame_jitter(stage_id), 0us);
  EXPECT_EQ(run_frames(200, {}, 10), 140ms);
  EXPECT_EQ(monitor.get_frame_jitter(stage_id), 40ms);
}

TEST_F(DeliveryMonitorTest, CountsLateFramesAsStallsOnlyIfAudioIsLateToo) {
  const auto run_with_audio = [&](Duration audio_lateness) {
    for (int period = 0; period < 40; ++period) {
      for (int index = 0; index < 16; ++index)
        monitor.add_audio(now, stage_id, index < 2 ? 30ms + audio_lateness : 30ms);
      run_frames(10, {}, 10);
    }
    return monitor.get_frame_jitter(stage_id);
  };
  EXPECT_EQ(run_with_audio(60ms), 40ms);
  EXPECT_EQ(run_with_audio(2ms), 2ms);
  run_frames(60, {}, 10);  // The audio has ended.
  EXPECT_EQ(monitor.get_frame_jitter(stage_id), 40ms);
}

TEST_F(DeliveryMonitorTest, CountsOnlyTheLossThatMostStreamsShare) {
  EXPECT_EQ(run_frames(200, {0.2, 0.2, 0.2, 0.2}), 100ms);
  EXPECT_EQ(run_frames(200, {0.2, 0.2, 0.2, 0.2, 0.2, 0, 0, 0}), 100ms);
  EXPECT_EQ(run_frames(200, {0.2, 0.2, 0.2, 0.2, 0.2, 0.05, 0.05, 0.05}), 150ms);
}

TEST_F(DeliveryMonitorTest, RemembersTheLossForAMinuteAfterTheStreamsHaveEnded) {
  run_frames(200, std::vector(8, 0.05));
  sessions.clear();
  EXPECT_EQ(run_frames(1500), 150ms);
  EXPECT_EQ(run_frames(500), 100ms);
}

}  // namespace
}  // namespace voxcast
