#include <algorithm>
#include <map>

#include <gtest/gtest.h>

#include "core/random.h"
#include "rig/frame_matcher.h"

namespace voxcast {
namespace {

constexpr int rig_count = 12;
constexpr int frame_rate_hz = 30;
constexpr int duration_s = 600;  // A camera at 200 ppm slips by 3.6 frames.

struct Delivery {
  NodeName rig_name;
  ClusterTime capture_time;
};

std::multimap<TimePoint, Delivery> make_deliveries(Random random) {
  std::multimap<TimePoint, Delivery> deliveries;
  for (int rig = 0; rig < rig_count; ++rig) {
    const double rate_hz = frame_rate_hz * (1 + random.draw_uniform(-200e-6, 200e-6));
    const Duration latency = from_milliseconds(random.draw_uniform(25, 45));
    for (int index = 0; index < duration_s * rate_hz; ++index) {
      const Duration time = from_seconds(index / rate_hz);
      deliveries.insert({TimePoint(time + latency), {std::to_string(rig), ClusterTime(time)}});
    }
  }
  return deliveries;
}

TEST(FrameMatcherDrift, FreeRunningCamerasKeepOrderRateAndAgeThroughWholeFramesOfSlip) {
  for (int seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    const auto deliveries = make_deliveries(Random(seed));
    FrameMatcher matcher(frame_rate_hz, 50ms);
    std::vector<int> frame_counts(duration_s);
    std::size_t image_count = 0;
    ClusterTime previous_time(-33ms);
    Duration min_step = 1s, max_step{}, max_age{};
    for (const auto& [now, delivery] : deliveries) {
      matcher.add_image(now, delivery.rig_name, delivery.capture_time, {});
      while (const std::optional<CapturedFrame> frame = matcher.poll_frame(now)) {
        const ClusterTime time = frame->capture_time;
        const Duration step = time - std::exchange(previous_time, time);
        min_step = std::min(min_step, step);
        max_step = std::max(max_step, step);
        max_age = std::max(max_age, now.time_since_epoch() - time.time_since_epoch());
        ++frame_counts.at(time.time_since_epoch() / 1s);
        image_count += frame->images.size();
      }
    }
    EXPECT_GT(min_step, 0us);
    EXPECT_LE(to_milliseconds(max_step), 100);
    EXPECT_LE(to_milliseconds(max_age), 130);  // The latency, one interval and the wait.
    EXPECT_GE(std::ranges::min(frame_counts), 27);
    EXPECT_GE(image_count, 0.98 * deliveries.size());
  }
}

}  // namespace
}  // namespace voxcast
