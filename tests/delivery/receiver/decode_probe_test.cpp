#include "delivery/receiver/decode_probe.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

double add_frames(DecodeProbe& probe, int frame_count, double load, bool has_sliced_layer) {
  for (int index = 0; index < frame_count; ++index) probe.add_frame(load, has_sliced_layer);
  return probe.get_rate_factor();
}

TEST(DecodeProbe, ProbesOnlyBelowTheSlicedLayersAndBacksOffAfterAnOverload) {
  DecodeProbe probe;
  EXPECT_EQ(add_frames(probe, 100, 0.5, true), 1);
  EXPECT_GT(add_frames(probe, 20, 0.5, false), 1);
  EXPECT_EQ(add_frames(probe, 1, 1.2, false), 1);
  EXPECT_EQ(add_frames(probe, 200, 0.5, false), 1);
  EXPECT_GT(add_frames(probe, 200, 0.5, false), 1);
}

TEST(DecodeProbe, TheFactorDecaysOnceSlicedLayersArriveAndReturnsAtOnceAfterASuccess) {
  DecodeProbe probe;
  const double factor = add_frames(probe, 5, 0.75, false);
  ASSERT_GT(factor, 1.4);
  EXPECT_NEAR(add_frames(probe, 7, 1.0, true), (1 + factor) / 2, 0.02);
  EXPECT_NEAR(add_frames(probe, 60, 0.75, true), 1, 0.001);
  EXPECT_EQ(add_frames(probe, 5, 0.75, false), factor);
}

TEST(DecodeProbe, WaitsTwiceAsLongEachTimeThatSlicedLayersDoNotLast) {
  DecodeProbe probe;
  add_frames(probe, 5, 0.75, false);
  for (const int frame_count : {300, 600}) {
    add_frames(probe, 10, 1.0, true);
    EXPECT_EQ(add_frames(probe, frame_count - 1, 0.75, false), 1);
    EXPECT_GT(add_frames(probe, 1, 0.75, false), 1);
  }
}

TEST(DecodeProbe, ToleratesAFullDecoderForOneSecond) {
  DecodeProbe probe;
  add_frames(probe, 5, 0.75, false);
  EXPECT_GT(add_frames(probe, 30, 1.0, false), 1);
  EXPECT_EQ(add_frames(probe, 1, 1.0, false), 1);
  EXPECT_EQ(add_frames(probe, 200, 0.75, false), 1);
}

TEST(DecodeProbe, BaseLayersAloneStartNoProbe) {
  DecodeProbe probe;
  EXPECT_EQ(add_frames(probe, 100, 0.05, false), 1);
}

}  // namespace
}  // namespace voxcast
