#include "rig/exposure_clock.h"

#include <functional>

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast {
namespace {

constexpr Duration frame_interval = 33333us, exposure_lead = 8ms, min_delay = 21ms;

// Returns the largest error of the frames from first_checked_index on, over a minute. The camera's
// clock wraps at frame 900.
Duration measure_max_error(
    double drift, int first_checked_index,
    const std::function<void(int index, FrameTimestamps&)>& edit_frame = {}) {
  ExposureClock clock;
  Random random(1);
  Duration max_error{};
  TimePoint previous_arrival_time;
  for (int index = 0; index < 1800; ++index) {
    const TimePoint readout_time(1h + index * frame_interval);
    const auto camera_time_us = static_cast<std::uint32_t>(
        std::llround((1 + drift) * (index - 900) * static_cast<double>(frame_interval.count())));
    FrameTimestamps frame{readout_time + min_delay + from_seconds(random.draw_exponential(0.003)),
                          camera_time_us,
                          camera_time_us - static_cast<std::uint32_t>(exposure_lead.count())};
    frame.reported_delay =
        frame.arrival_time - readout_time + from_seconds(random.draw_normal(0, 0.001));
    if (edit_frame) edit_frame(index, frame);
    frame.arrival_time = previous_arrival_time =
        std::max(frame.arrival_time, previous_arrival_time);
    const TimePoint time = clock.convert_time(frame);
    EXPECT_LE(time, frame.arrival_time);
    if (index >= first_checked_index)
      max_error = std::max(max_error, std::chrono::abs(time - (readout_time - exposure_lead)));
  }
  return max_error;
}

TEST(ExposureClock, FollowsADriftingCameraThroughJitterAndAWrap) {
  for (const double drift : {-80e-6, 0.0, 80e-6})
    EXPECT_LT(measure_max_error(drift, 60, {}), 1ms) << drift;
}

TEST(ExposureClock, IgnoresTheLibrarysWrongDelaysAroundAWrap) {
  for (const Duration error :
       {Duration(-4295s), Duration(-15ms), Duration(60ms), Duration(4295s)}) {
    EXPECT_LT(measure_max_error(0, 60,
                                [&](int index, FrameTimestamps& frame) {
                                  if (index >= 900 && index < 1200) *frame.reported_delay += error;
                                }),
              1500us);
  }
}

TEST(ExposureClock, KeepsTheTimesOfFramesThatAStallDelayed) {
  EXPECT_LT(measure_max_error(0, 60,
                              [](int index, FrameTimestamps& frame) {
                                if (index < 500 || index >= 520) return;
                                const Duration stall = (520 - index) * frame_interval;
                                frame.arrival_time += stall;
                                *frame.reported_delay += stall;
                              }),
            1ms);
}

TEST(ExposureClock, RecoversFromAStepOfTheCamerasClock) {
  for (const std::int32_t step_us :
       {-2'000'000'000, -500'000, -20'000, 20'000, 500'000, 2'000'000'000}) {
    // A step back by less than a frame looks like a delay until the window has passed.
    EXPECT_LT(measure_max_error(0, step_us == -20'000 ? 625 : 530,
                                [&](int index, FrameTimestamps& frame) {
                                  if (index < 500) return;
                                  frame.readout_time_us += static_cast<std::uint32_t>(step_us);
                                  frame.exposure_time_us += static_cast<std::uint32_t>(step_us);
                                }),
              1500us)
        << step_us;
  }
}

}  // namespace
}  // namespace voxcast
