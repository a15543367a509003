#include "timing/frame_sampling.h"

#include <array>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(FrameSampling, SelectsOneFrameInFourAtEveryPhaseOfAPeriod) {
  std::array<int, 12> timed_counts{};
  for (int index = 0; index < 12'000; ++index) {
    const ClusterTime capture_time(from_seconds(1.8e9 + index / 30.0));
    timed_counts[index % timed_counts.size()] += is_frame_timed(capture_time);
    if (is_frame_timed(capture_time, 2 * timed_frame_stride))
      EXPECT_TRUE(is_frame_timed(capture_time));
  }
  for (const int count : timed_counts) EXPECT_NEAR(count, 250, 50);
}

}  // namespace
}  // namespace voxcast
