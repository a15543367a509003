#include "delivery/sender/reference_tracker.h"

#include <gtest/gtest.h>

#include "delivery/test_media.h"

namespace voxcast {
namespace {

DecodedSlices reduce_first_frame(std::initializer_list<std::uint32_t> delta_layer_masks,
                                 std::uint8_t intact_layer_count) {
  ReferenceTracker tracker;
  int frame_index = 0;
  for (const std::uint32_t mask : delta_layer_masks) {
    tracker.add_frame({{1, get_test_capture_time(frame_index++)}, {1, 1, 1, 1}}, mask);
  }
  tracker.reduce_frame({get_test_capture_time(0), intact_layer_count});
  return tracker.get_reference().slices;
}

TEST(ReferenceTracker, PropagatesALossAlongDeltas) {
  EXPECT_EQ(reduce_first_frame({0, 0b1110, 0b1110}, 2), (DecodedSlices{1, 1}));
  EXPECT_EQ(reduce_first_frame({0, 0b1110}, 0), (DecodedSlices{1}));
}

TEST(ReferenceTracker, StopsPropagatingAtKeyForms) {
  EXPECT_EQ(reduce_first_frame({0, 0b1010, 0b1110}, 2), (DecodedSlices{1, 1, 1}));
  EXPECT_EQ(reduce_first_frame({0, 0b0010, 0b1110}, 2), (DecodedSlices{1, 1, 1, 1}));
}

TEST(ReferenceTracker, CountsEachBreakOfTheChainOnce) {
  ReferenceTracker tracker;
  const auto add_frames = [&](int first_index, std::uint32_t delta_layer_mask) {
    for (int index = first_index; index < first_index + 8; ++index)
      tracker.add_frame({.frame_id = {1, ClusterTime(index * 33ms)}}, delta_layer_mask);
    for (int index = first_index; index < first_index + 8; ++index)
      tracker.reduce_frame({ClusterTime(index * 33ms), 1});
  };
  add_frames(0, 0b10);
  EXPECT_FALSE(tracker.is_chain_unreliable());
  add_frames(8, 0);
  EXPECT_TRUE(tracker.is_chain_unreliable());
}

}  // namespace
}  // namespace voxcast
