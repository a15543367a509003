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

TEST(ReferenceTracker, RemembersALossForTenSeconds) {
  ReferenceTracker tracker;
  tracker.add_frame({.frame_id = {1, ClusterTime(0s)}}, 0);
  EXPECT_FALSE(tracker.has_recent_loss());
  tracker.reduce_frame({ClusterTime(0s), 1});
  tracker.add_frame({.frame_id = {1, ClusterTime(9s)}}, 0);
  EXPECT_TRUE(tracker.has_recent_loss());
  tracker.add_frame({.frame_id = {1, ClusterTime(11s)}}, 0);
  EXPECT_FALSE(tracker.has_recent_loss());
}

}  // namespace
}  // namespace voxcast
