#include "encoder/effort_controller.h"

#include <functional>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

class EffortControllerTest : public testing::Test {
 protected:
  static constexpr Duration frame_interval = 33333us;

  // Returns the number of frames that had a delay above 50 ms.
  int run_frames(Duration duration, const std::function<Duration(EncodingEffort)>& get_delay) {
    int delayed_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += frame_interval) {
      const Duration delay = get_delay(controller_.get_effort());
      const ClusterTime capture_time(now_.time_since_epoch());
      controller_.start_frame(now_ - delay / 2, capture_time, delay / 2);
      controller_.finish_frame(now_, capture_time);
      delayed_count += delay > 50ms;
    }
    return delayed_count;
  }

  void run_frames(Duration duration, Duration delay) {
    run_frames(duration, [delay](EncodingEffort) { return delay; });
  }

  bool has_full_effort() const { return controller_.get_effort() == EncodingEffort{}; }

  EffortController controller_{30};
  TimePoint now_{100s};
};

TEST_F(EffortControllerTest, IgnoresRepeatedStalls) {
  for (int stall = 0; stall < 20; ++stall) {
    run_frames(300ms, 20ms);
    now_ += 2s;
    run_frames(90ms, 2s);
    ASSERT_TRUE(has_full_effort());
  }
}

TEST_F(EffortControllerTest, MildOverloadCostsDeltaFormsButNoLayer) {
  run_frames(10s, [](EncodingEffort effort) {
    EXPECT_EQ(effort.layer_limit, max_layer_count);
    return effort.key_only ? 40ms : 60ms;
  });
  run_frames(100ms, 60ms);
  EXPECT_TRUE(controller_.get_effort().key_only);
}

TEST_F(EffortControllerTest, SevereOverloadSubsamplesQuicklyAndRecovers) {
  const auto get_delay = [](EncodingEffort effort) {
    return effort.max_sample_count == unlimited_sample_count ? 200ms : 10ms;
  };
  run_frames(500ms, get_delay);
  EXPECT_EQ(controller_.get_effort().layer_limit, 1);
  EXPECT_LE(run_frames(10s, get_delay), 24);
  run_frames(3s, 10ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, ProbesWithOneFrameAtATime) {
  while (has_full_effort()) run_frames(frame_interval, 60ms);
  while (!has_full_effort()) run_frames(frame_interval, 10ms);
  const ClusterTime capture_time(now_.time_since_epoch());
  EXPECT_FALSE(controller_.start_frame(now_, capture_time, 0ms).key_only);
  EXPECT_TRUE(controller_.start_frame(now_ + 33ms, capture_time + 33ms, 0ms).key_only);
}

TEST_F(EffortControllerTest, SocketBacklogLowersTheEffortWithoutAnyFrame) {
  for (const TimePoint end_time = now_ + 500ms; now_ < end_time; now_ += 50ms)
    controller_.check_backlog(now_, 500ms);
  EXPECT_LT(controller_.get_effort().max_sample_count, unlimited_sample_count);
}

}  // namespace
}  // namespace voxcast
