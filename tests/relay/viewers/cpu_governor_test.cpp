#include "relay/viewers/cpu_governor.h"

#include <gtest/gtest.h>

#include <cmath>

#include "protocol/viewer_messages.h"

namespace voxcast {
namespace {

// A thread whose work for a frame grows by 30% with each layer, and queues if it does not fit.
class CpuGovernorTest : public testing::Test {
 protected:
  static constexpr int layer_count = 12;
  static constexpr Duration frame_interval = 33333us;

  // full_detail_load is the utilization that all layers need.
  void run_frames(int frame_count, double full_detail_load) {
    for (int index = 0; index < frame_count; ++index) {
      const int shed_count = layer_count - std::min(governor.get_layer_limit(), layer_count);
      backlog +=
          from_seconds(to_seconds(frame_interval) * full_detail_load / std::pow(1.3, shed_count));
      const Duration work = std::min(backlog, frame_interval);
      backlog -= work;
      max_backlog = std::max(max_backlog, backlog);
      advance_time(frame_interval, work);
    }
  }

  void advance_time(Duration duration, Duration busy_duration) {
    now += duration;
    busy_time += busy_duration;
    governor.update_layer_limit(now, busy_time, layer_count);
  }

  CpuGovernor governor;
  TimePoint now;
  Duration busy_time{};
  Duration backlog{};
  Duration max_backlog{};
};

TEST_F(CpuGovernorTest, ShedsOnlyTheBacklogOfASingleStall) {
  run_frames(30, 0.85);
  EXPECT_NEAR(governor.get_load(), 0.99, 0.005);
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
  advance_time(4s, 4s);
  EXPECT_EQ(governor.get_layer_limit(), 1);
  run_frames(1, 0.85);
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
}

TEST_F(CpuGovernorTest, LoadIsTheUsedPartOfTheSustainableUtilization) {
  run_frames(60, normal_utilization / 2);
  EXPECT_NEAR(governor.get_load(), 0.5, 0.01);
}

// As on a machine whose other processes preempt the thread.
TEST_F(CpuGovernorTest, RecoversFromAnOverloadWhileSingleFramesAreBusy) {
  for (int index = 0; index < 10; ++index) advance_time(frame_interval, frame_interval);
  for (int index = 0; index < 30; ++index) {
    advance_time(frame_interval, frame_interval * 85 / 100);
    for (int count = 0; count < 3; ++count) advance_time(frame_interval, frame_interval * 2 / 5);
  }
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
}

TEST_F(CpuGovernorTest, RestoresDetailSoonAfterAnIsolatedOverload) {
  run_frames(30, 0.4);
  for (int index = 0; index < 2; ++index) advance_time(frame_interval, frame_interval);
  EXPECT_EQ(governor.get_layer_limit(), layer_count - 1);
  EXPECT_NEAR(governor.get_rate_fraction(), 0.78, 0.01);
  run_frames(4, 0.4);
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
  EXPECT_EQ(governor.get_rate_fraction(), 1);
}

TEST_F(CpuGovernorTest, KeepsMostLayersInASmallOverload) {
  run_frames(30, 1.1);
  for (int index = 0; index < 300; ++index) {
    run_frames(1, 1.1);
    ASSERT_GE(governor.get_layer_limit(), layer_count - 2);
  }
  EXPECT_LT(max_backlog, frame_interval);
}

TEST_F(CpuGovernorTest, DrainsTheBacklogOfALargeOverloadAndRecovers) {
  run_frames(1, 0.5);
  run_frames(20, 3);
  EXPECT_LT(max_backlog, 200ms);
  EXPECT_EQ(backlog, 0us);
  max_backlog = {};
  run_frames(300, 3);
  EXPECT_LT(max_backlog, frame_interval);
  EXPECT_LT(governor.get_load(), RelayLoad::base_only_ratio - 1);
  run_frames(100, 0.5);
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
}

TEST_F(CpuGovernorTest, SkipsFramesOnlyWhileTheBaseLayerIsTooMuch) {
  for (int index = 0; index < 30; ++index) advance_time(frame_interval, frame_interval);
  EXPECT_DOUBLE_EQ(30 * governor.get_frame_fraction(), 20);
  advance_time(frame_interval, frame_interval / 2);
  EXPECT_EQ(governor.get_frame_fraction(), 1);
  EXPECT_EQ(governor.get_load(), RelayLoad::base_only_ratio);
  EXPECT_EQ(governor.get_layer_limit(), 1);
}

}  // namespace
}  // namespace voxcast
