#include "encoder/effort_controller.h"

#include <functional>

#include <gtest/gtest.h>

#include "encoder/capture_encoder.h"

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
      const Duration delay =
          get_delay(EffortController(controller_).start_frame(now_, {}, max_layer_count, 0ms));
      controller_.start_frame(
          now_ - delay / 2,
          {.capture_time = capture_time, .is_subsampled = get_max_sample_count() < 1'000'000},
          requested_layer_count_, 0ms);
      controller_.record_layer(now_,
                               {.frame_id = {1, capture_time},
                                .layer_count = 1,
                                .full_layer_count = 9,
                                .slices = {{.point_count = base_point_count_}}},
                               delay / 2);
      delayed_count += delay > 50ms;
    }
    return delayed_count;
  }

  void run_frames(Duration duration, Duration delay) {
    run_frames(duration, [delay](FrameParameters) { return delay; });
  }

  void run_slow_frame(Duration duration) {
    controller_.start_frame(now_, {}, max_layer_count, 0ms);
    for (int tick = 0; tick < duration / 50ms; ++tick) controller_.check_backlog(now_ += 50ms, 0ms);
    controller_.record_layer(now_, {.layer_count = 1, .slices = {{}}}, 0ms);
  }

  bool has_full_effort() const { return controller_.has_full_effort(); }

  std::uint32_t get_max_sample_count() const {
    return controller_.get_image_limits().max_sample_count;
  }
  int get_max_frame_rate_hz() const { return controller_.get_image_limits().max_frame_rate_hz; }

  EffortController controller_;
  TimePoint now_{100s};
  int requested_layer_count_ = max_layer_count;
  std::uint32_t base_point_count_ = 600;
};

TEST_F(EffortControllerTest, TheFirstOversizedFrameEndsFusionUntilAProbe) {
  CapturedFrame frame;
  frame.images.emplace_back().depths.resize(1000);
  controller_.check_frame_size(now_, frame, 1000);
  EXPECT_TRUE(has_full_effort());
  controller_.check_frame_size(now_, frame, 999);
  EXPECT_EQ(controller_.start_frame(now_, frame, max_layer_count, 0ms).layer_limit,
            max_unfused_layer_count);
  run_frames(1900ms, 10ms);
  EXPECT_EQ(controller_.get_level(), max_common_effort_level);
  run_frames(2s, 10ms);
  controller_.check_frame_size(now_, frame, 999);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, IgnoresRepeatedStalls) {
  for (int stall = 0; stall < 20; ++stall) {
    run_frames(300ms, 20ms);
    now_ += 2s;
    run_frames(90ms, 2s);
    ASSERT_TRUE(has_full_effort());
  }
}

TEST_F(EffortControllerTest, SubsamplesIfNoLayerFinishesForHalfASecond) {
  for (int index = 0; index < 16; ++index, now_ += frame_interval) {
    EXPECT_TRUE(index > 12 || has_full_effort()) << index;
    controller_.start_frame(now_, {.capture_time = ClusterTime(now_.time_since_epoch())},
                            max_layer_count, 0ms);
  }
  EXPECT_EQ(get_max_sample_count(), 4000U);
}

TEST_F(EffortControllerTest, IgnoresTheFramesThatStartTogetherAfterAStall) {
  run_frames(300ms, 20ms);
  now_ += 2s;
  for (int index = 0; index < 60; ++index) controller_.start_frame(now_, {}, max_layer_count, 0ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, IgnoresOneSlowFrame) {
  run_slow_frame(400ms);
  run_frames(frame_interval, 60ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, IgnoresTheBacklogOfASlowFrame) {
  for (Duration delay = 200ms; delay > 20ms; delay -= 5ms) run_frames(frame_interval, delay);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, TimelyBaseLayersDoNotHideUnfinishedFineLayers) {
  controller_.start_frame(now_, {}, max_layer_count, 0ms);
  requested_layer_count_ = 1;
  run_frames(250ms, 10ms);
  EXPECT_FALSE(has_full_effort());
}

TEST_F(EffortControllerTest, MildOverloadCostsDeltaFormsButNoLayer) {
  run_frames(10s, [](FrameParameters parameters) {
    EXPECT_EQ(parameters.layer_limit, max_layer_count);
    return parameters.key_only ? 40ms : 60ms;
  });
  run_frames(100ms, 60ms);
  EXPECT_FALSE(has_full_effort());
  EXPECT_FALSE(controller_.omits_layers());
  run_frames(1s, 120ms);
  EXPECT_TRUE(controller_.omits_layers());
}

TEST_F(EffortControllerTest, SevereOverloadSubsamplesQuicklyAndRecovers) {
  const auto get_delay = [&](FrameParameters) {
    return get_max_sample_count() == unlimited_sample_count ? 200ms : 10ms;
  };
  run_frames(500ms, get_delay);
  EXPECT_LT(get_max_sample_count(), unlimited_sample_count);
  EXPECT_LE(run_frames(10s, get_delay), 24);
  run_frames(3500ms, 10ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, OneDelayedFrameEndsARetry) {
  while (has_full_effort()) run_frames(frame_interval, 60ms);
  while (!has_full_effort()) run_frames(frame_interval, 10ms);
  run_frames(frame_interval, 60ms);
  EXPECT_FALSE(has_full_effort());
}

TEST_F(EffortControllerTest, StandbySubsamplesAtItsFirstStep) {
  requested_layer_count_ = 1;
  while (has_full_effort()) run_frames(frame_interval, 110ms);
  EXPECT_LT(get_max_sample_count(), unlimited_sample_count);
}

TEST_F(EffortControllerTest, LowestSampleCountFollowsTheSizeOfTheScene) {
  for (const std::uint32_t point_count : {600, 9000, 0}) {
    base_point_count_ = point_count;
    run_frames(1s, 300ms);
    EXPECT_EQ(get_max_sample_count(), std::max(10 * point_count, 4000U));
  }
}

TEST_F(EffortControllerTest, SampleCountReturnsGraduallyAndWithoutBackoff) {
  while (get_max_sample_count() == unlimited_sample_count) run_frames(frame_interval, 300ms);
  const TimePoint start_time = now_;
  for (std::uint32_t count; (count = get_max_sample_count()) < 1'000'000;) {
    run_frames(3 * frame_interval, 10ms);
    if (get_max_sample_count() == unlimited_sample_count) {
      EXPECT_GE(count, 300 * base_point_count_);
    } else {
      ASSERT_LE(get_max_sample_count(), 2 * count);
    }
  }
  run_frames(start_time + 1700ms - now_, 10ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, FailedProbeReturnsToThePreviousLevel) {
  while (has_full_effort()) run_frames(frame_interval, 60ms);
  while (!has_full_effort()) run_frames(frame_interval, 10ms);
  while (has_full_effort()) run_frames(frame_interval, 100ms);
  EXPECT_EQ(controller_.start_frame(now_, {}, max_layer_count, 0ms).layer_limit, max_layer_count);
}

TEST_F(EffortControllerTest, SocketBacklogLowersTheEffortWithoutAnyFrame) {
  for (const TimePoint end_time = now_ + 500ms; now_ < end_time; now_ += 50ms)
    controller_.check_backlog(now_, 500ms);
  EXPECT_LT(get_max_sample_count(), unlimited_sample_count);
}

TEST_F(EffortControllerTest, BackloggedOrSubsampledFrameGetsOnlyTheBaseLayer) {
  EXPECT_EQ(controller_.start_frame(now_, {}, max_layer_count, 200ms).layer_limit, 1);
  EXPECT_EQ(
      controller_.start_frame(now_, {.is_subsampled = true}, max_layer_count, 0ms).layer_limit, 1);
  EXPECT_EQ(controller_.start_frame(now_, {}, max_layer_count, 0ms).layer_limit, max_layer_count);
  EXPECT_EQ(controller_.start_frame(now_ + 200ms, {}, max_layer_count, 0ms).layer_limit, 1);
}

TEST_F(EffortControllerTest, AShortBacklogCostsOnlyTheTopLayersOfTheFramesBehindIt) {
  const auto start_frame = [&](Duration backlog) {
    FrameParameters parameters = controller_.start_frame(now_, {}, max_layer_count, backlog);
    controller_.reduce_delayed_frame(now_, backlog, parameters);
    return parameters;
  };
  const FrameParameters delayed = start_frame(120ms);
  EXPECT_GT(delayed.layer_limit, max_unfused_layer_count);
  EXPECT_LT(delayed.layer_limit, 9);
  EXPECT_TRUE(delayed.key_only);
  const FrameParameters timely = start_frame(70ms);
  EXPECT_EQ(timely.layer_limit, max_layer_count);
  EXPECT_FALSE(timely.key_only);
}

TEST_F(EffortControllerTest, SkipsOnlyAsManyFramesAsTheCapacityRequires) {
  for (const int capacity_hz : {10, 18}) {
    int frame_count = 0, matching_count = 0;
    run_frames(10s, [&](FrameParameters) {
      ++frame_count;
      matching_count += get_max_frame_rate_hz() == capacity_hz;
      return get_max_frame_rate_hz() > capacity_hz ? 250ms : 10ms;
    });
    EXPECT_GT(matching_count, 0.75 * frame_count) << capacity_hz;
  }
}

TEST_F(EffortControllerTest, BackoffTriplesAndEndsWhenTheDelayShrinks) {
  for (const Duration backoff : {500ms, 1500ms, 4500ms}) {
    while (has_full_effort()) run_frames(frame_interval, 60ms);
    run_frames(backoff - 100ms, 30ms);
    ASSERT_FALSE(has_full_effort());
    run_frames(150ms, 30ms);
    ASSERT_TRUE(has_full_effort());
  }
  while (has_full_effort()) run_frames(frame_interval, 60ms);
  run_frames(500ms, 10ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, PersistentOverloadHoldsItsLayersUntilTheDelayFalls) {
  int change_count = 0, layer_limit = max_layer_count;
  const auto get_delay = [&](FrameParameters parameters) {
    change_count += std::exchange(layer_limit, parameters.layer_limit) != parameters.layer_limit;
    return layer_limit == max_layer_count ? 120ms : 40ms;
  };
  run_frames(15s, get_delay);
  change_count = 0;
  run_frames(60s, get_delay);
  EXPECT_LE(change_count, 4);
  run_frames(1s, 15ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, FusionReturnsSoonAfterALongOverloadWithoutAnySignOfItsEnd) {
  run_frames(20s, [](FrameParameters parameters) {
    return parameters.layer_limit > max_unfused_layer_count ? 150ms : 10ms;
  });
  run_frames(3s, 10ms);
  EXPECT_TRUE(has_full_effort());
}

TEST_F(EffortControllerTest, DoesNotProbeALevelWhoseLimitTheDelayAlreadyExceeds) {
  while (get_max_sample_count() == unlimited_sample_count) run_frames(frame_interval, 300ms);
  const std::uint32_t fewest_sample_count = get_max_sample_count();
  run_frames(3s, [&](FrameParameters) {
    EXPECT_EQ(get_max_sample_count(), fewest_sample_count);
    return 70ms;
  });
  run_frames(200ms, 40ms);
  EXPECT_GT(get_max_sample_count(), fewest_sample_count);
}

TEST_F(EffortControllerTest, SocketDelayWithTheFewestSamplesPostponesAProbe) {
  while (get_max_sample_count() == unlimited_sample_count) run_frames(frame_interval, 300ms);
  const std::uint32_t fewest_sample_count = get_max_sample_count();
  run_frames(1500ms, 40ms);
  EXPECT_EQ(get_max_sample_count(), fewest_sample_count);
  run_frames(1s, 40ms);
  EXPECT_GT(get_max_sample_count(), fewest_sample_count);
}

TEST_F(EffortControllerTest, OneDelayedFrameAfterMoreSamplesRestoresTheFewest) {
  while (get_max_sample_count() == unlimited_sample_count) run_frames(frame_interval, 300ms);
  const std::uint32_t fewest_sample_count = get_max_sample_count();
  while (get_max_sample_count() < 4 * fewest_sample_count) run_frames(frame_interval, 10ms);
  run_frames(frame_interval, 60ms);
  EXPECT_EQ(get_max_sample_count(), fewest_sample_count);
}

TEST_F(EffortControllerTest, JitterDoesNotSubsampleTheImages) {
  for (int frame = 0; frame < 100; ++frame) {
    run_frames(frame_interval, 45ms);
    ASSERT_EQ(get_max_sample_count(), unlimited_sample_count);
  }
}

}  // namespace
}  // namespace voxcast
