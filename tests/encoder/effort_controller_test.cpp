#include "encoder/effort_controller.h"

#include <functional>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

class EffortControllerTest : public testing::Test {
 protected:
  static constexpr Duration frame_interval = 33333us;

  // Returns the number of frames that had a delay above 50 ms.
  int run_frames(Duration duration, const std::function<Duration(FrameParameters)>& get_delay) {
    int delayed_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += frame_interval) {
      const ClusterTime capture_time(now_.time_since_epoch());
      const Duration delay = get_delay(EffortController(controller_).start_frame(now_, {}));
      controller_.start_frame(now_ - delay / 2, {capture_time, requested_layer_count_});
      controller_.record_layer(now_,
                               {.frame_id = {1, capture_time},
                                .layer_count = 1,
                                .slices = {{.point_count = base_point_count_}}},
                               delay / 2);
      delayed_count += delay > 50ms;
    }
    return delayed_count;
  }

  void run_frames(Duration duration, Duration delay) {
    run_frames(duration, [delay](FrameParameters) { return delay; });
  }

  bool has_full_effort() const { return controller_.has_full_effort(); }

  EffortController controller_{30};
  TimePoint now_{100s};
  int requested_layer_count_ = max_layer_count;
  std::uint32_t base_point_count_ = 600;
};

TEST_F(EffortControllerTest, IgnoresRepeatedStalls) {
  for (int stall = 0; stall < 20; ++stall) {
    run_frames(300ms, 20ms);
    now_ += 2s;
    run_frames(90ms, 2s);
    ASSERT_TRUE(has_full_effort());
  }
}

TEST_F(EffortControllerTest, IgnoresOneSlowFrame) {
  controller_.start_frame(now_, {});
  for (int tick = 0; tick < 8; ++tick) controller_.check_backlog(now_ += 50ms, 0ms);
  controller_.record_layer(now_, {.layer_count = 1, .slices = {{}}}, 0ms);
  run_frames(frame_interval, 60ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, MildOverloadCostsDeltaFormsButNoLayer) {
  run_frames(10s, [](FrameParameters parameters) {
    EXPECT_EQ(parameters.layer_limit, max_layer_count);
    return parameters.key_only ? 40ms : 60ms;
  });
  run_frames(100ms, 60ms);
  EXPECT_FALSE(has_full_effort());
}

TEST_F(EffortControllerTest, SevereOverloadSubsamplesQuicklyAndRecovers) {
  const auto get_delay = [&](FrameParameters) {
    return controller_.get_max_sample_count() == unlimited_sample_count ? 200ms : 10ms;
  };
  run_frames(500ms, get_delay);
  EXPECT_LT(controller_.get_max_sample_count(), unlimited_sample_count);
  EXPECT_LE(run_frames(10s, get_delay), 24);
  run_frames(3500ms, 10ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, ProbesWithOneFrameAtATime) {
  while (has_full_effort()) run_frames(frame_interval, 60ms);
  while (!has_full_effort()) run_frames(frame_interval, 10ms);
  const ClusterTime capture_time(now_.time_since_epoch());
  EXPECT_FALSE(controller_.start_frame(now_, {capture_time}).key_only);
  EXPECT_TRUE(controller_.start_frame(now_ + 33ms, {capture_time + 33ms}).key_only);
}

TEST_F(EffortControllerTest, StandbySubsamplesAtItsFirstStep) {
  requested_layer_count_ = 1;
  while (has_full_effort()) run_frames(frame_interval, 110ms);
  EXPECT_LT(controller_.get_max_sample_count(), unlimited_sample_count);
}

TEST_F(EffortControllerTest, LowestSampleCountFollowsTheSizeOfTheScene) {
  for (const std::uint32_t point_count : {600, 9000, 0}) {
    base_point_count_ = point_count;
    run_frames(1s, 300ms);
    EXPECT_EQ(controller_.get_max_sample_count(), std::max(10 * point_count, 4000U));
  }
}

TEST_F(EffortControllerTest, SampleCountReturnsGraduallyAndWithoutBackoff) {
  run_frames(500ms, 300ms);
  const TimePoint start_time = now_;
  for (std::uint32_t count; (count = controller_.get_max_sample_count()) < 1'000'000;) {
    run_frames(frame_interval, 10ms);
    ASSERT_LT(controller_.get_max_sample_count(), 1.3 * count);
  }
  run_frames(start_time + 1700ms - now_, 10ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, FailedProbeReturnsToThePreviousLevel) {
  while (has_full_effort()) run_frames(frame_interval, 60ms);
  while (!has_full_effort()) run_frames(frame_interval, 10ms);
  while (has_full_effort()) run_frames(frame_interval, 100ms);
  EXPECT_EQ(controller_.start_frame(now_, {}).layer_limit, max_layer_count);
}

TEST_F(EffortControllerTest, SocketBacklogLowersTheEffortWithoutAnyFrame) {
  for (const TimePoint end_time = now_ + 500ms; now_ < end_time; now_ += 50ms)
    controller_.check_backlog(now_, 500ms);
  EXPECT_LT(controller_.get_max_sample_count(), unlimited_sample_count);
}

}  // namespace
}  // namespace voxcast
