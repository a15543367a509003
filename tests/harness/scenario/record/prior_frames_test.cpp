#include "harness/scenario/record/prior_frames.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(PriorFramesTest, APriorFrameMatchesTheCaptureOfItsSceneFrameAndALiveOneItsTimestamp) {
  constexpr Duration interval = 33'333us;
  std::vector<CaptureRecord> captures;
  for (int index = 0; index < 150; ++index) {
    if (index != 7)
      captures.push_back({ClusterTime(5000s + index * interval), index * interval, index});
  }
  const auto find_frame_index = [&](StreamId stream_id, Duration time) {
    const CaptureRecord* capture =
        find_frame_capture(captures, {stream_id, ClusterTime(time)}, interval, interval / 2);
    return capture ? capture->frame_index : -1;
  };
  const Duration repetition_start = 100 * prior_sample_duration;
  EXPECT_EQ(find_frame_index(prior_stream_id, repetition_start), 0);
  EXPECT_EQ(find_frame_index(prior_stream_id, repetition_start + from_seconds(119.0 / 30)), 119);
  EXPECT_EQ(find_frame_index(prior_stream_id, repetition_start + 7 * interval), -1);
  EXPECT_EQ(find_frame_index(1, repetition_start), -1);
  EXPECT_EQ(find_frame_index(1, 5000s + 130 * interval), 130);
}

}  // namespace
}  // namespace voxcast
