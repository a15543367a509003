#include "delivery/sender/frame_rate_limiter.h"

#include <gtest/gtest.h>

#include "delivery/sender/wire_rate.h"

namespace voxcast {
namespace {

constexpr BaseLayerLoad unlimited_load{.base_layer_size = 4000 * payload_fraction,
                                       .frame_interval = 40ms};  // 100,000 wire bytes per second.

// Offers 100 frames. other_size bytes of audio and repairs are sent with each.
int count_admitted_frames(BaseLayerLoad load, std::uint64_t other_size = 0) {
  FrameRateLimiter limiter(0.5);
  int admitted_count = 0;
  for (int frame_index = 0; frame_index < 100; ++frame_index) {
    const bool is_admitted = limiter.admit_frame(load);
    admitted_count += is_admitted ? 1 : 0;
    load.sent_size += other_size + (is_admitted ? 4000 : 0);
  }
  return admitted_count;
}

BaseLayerLoad make_limited_load(double rate_limit) {
  BaseLayerLoad load = unlimited_load;
  load.rate_limit = rate_limit;
  return load;
}

TEST(FrameRateLimiter, FitsFramesAndOtherBytesIntoTheRateLimit) {
  EXPECT_EQ(count_admitted_frames(unlimited_load), 100);
  EXPECT_EQ(count_admitted_frames(make_limited_load(90'000)), 90);
  EXPECT_EQ(count_admitted_frames(make_limited_load(90'000), 800), 70);
}

TEST(FrameRateLimiter, KeepsTheMinimumFrameRate) {
  EXPECT_EQ(count_admitted_frames(make_limited_load(1000)), 57);
  EXPECT_TRUE(is_below_min_frame_rate(make_limited_load(fixed_overhead_rate + 56'000)));
  EXPECT_FALSE(is_below_min_frame_rate(make_limited_load(fixed_overhead_rate + 58'000)));
}

TEST(FrameRateLimiter, AdmitsTwoFramesInThreeOnASaturatedLinkOrAtARateLimitOfZero) {
  BaseLayerLoad load = unlimited_load;
  load.is_link_saturated = true;
  EXPECT_EQ(count_admitted_frames(load), 67);
  EXPECT_EQ(count_admitted_frames(make_limited_load(0)), 67);
}

TEST(FrameRateLimiter, SkipsDifferentFramesAtDifferentPhases) {
  EXPECT_FALSE(FrameRateLimiter(0.1).admit_frame(make_limited_load(0)));
  EXPECT_TRUE(FrameRateLimiter(0.9).admit_frame(make_limited_load(0)));
}

}  // namespace
}  // namespace voxcast
